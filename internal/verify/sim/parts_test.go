package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

const partSeeds = InNewestFormat + WithParts

func TestSeedsWithParts(t *testing.T) {
	checkSeeds(t, FollowUpSeeds+partSeeds, defaultSeeds).checkReached(t, seedsToReachAll, append(PartMarks, FollowUpDeferred, OrderAcrossHomes)...)
	require.Equal(t, Run(partSeeds, nil).Digest, Run(partSeeds, nil).Digest)
}

func TestDisastersWithParts(t *testing.T) {
	checkSeeds(t, RestoredFollowUpSeeds+partSeeds, defaultSeeds/3).checkReached(t, seedsToReachAll/3, PartRestored, LockRestored)
	checkSeeds(t, RecoveredFollowUpSeeds+partSeeds, defaultSeeds*2/3)
}

func TestSeedsWithPartsInFormat9(t *testing.T) {
	for _, plan := range []uint64{InNewestFormat, Upgrading} {
		seeds := plan + WithParts + InFormat9
		checkSeeds(t, FollowUpSeeds+seeds, defaultSeeds/2)
		checkSeeds(t, RestoredFollowUpSeeds+seeds, defaultSeeds/6)
		checkSeeds(t, RecoveredFollowUpSeeds+seeds, defaultSeeds/6)
	}
}

func TestEveryFamilyWithParts(t *testing.T) {
	for _, family := range familiesInEveryFormat {
		checkSeeds(t, family+partSeeds, defaultSeeds/15)
		checkSeeds(t, family+Upgrading+WithParts, defaultSeeds/30)
	}
}

// A sync takes up to 2 s, so many votes come after the usual time of an attempt.
func TestAWriteWithPartsEndsOnSlowDisks(t *testing.T) {
	shape := calmShape(3)
	shape.shards, shape.format, shape.window = 2, newestFormat, 2*time.Minute
	tellOn(t, shape, func(s script) {
		s.shape.diskLatency, s.partChance = 2*time.Second, 1
		s.runFor(5 * time.Second)
		for range 12 {
			wr := s.addParts(s.stamped(s.machine(1)))
			for len(wr.request.With) == 0 {
				wr = s.addParts(s.stamped(s.machine(1)))
			}
			for tries := 0; wr.final == nil; tries++ {
				s.Less(tries, 15, "%v has no outcome", wr)
				s.NotContains(s.ask(s.machine(1), wr.copy(), wr).Reason, "could not be locked")
			}
			s.runFor(10 * time.Second) // Its releases, if it has any, are on their way.
		}
		s.shape.diskLatency = time.Millisecond
	})
}

// The write is decided, but its commit can't reach the part's shard until the record's deadline has passed. A consumer starts meanwhile.
func TestACopyHasARecordThatIsLockedPastItsDeadline(t *testing.T) {
	shape := calmShape(7)
	shape.shards, shape.format = 2, newestFormat
	tellOn(t, shape, func(s script) {
		s.place(0, 1, 2, 3)
		s.place(1, 4, 5, 6)
		s.rest()
		target, c := s.owner(1), s.newClient()
		c.offset = int64(target.process.clusterTime()) - s.now.Microseconds()
		dying := c.draft(s.keys[1])
		dying.request.Ops = append(dying.request.Ops[:2], expireOp(2))
		dying.request.Ops[1].GetAdd().Max = nil
		s.Equal(api.Outcome_APPLIED, s.ask(target, dying.copy(), dying).Outcome)

		s.partChance = 1
		wr := s.addParts(s.stamped(s.owner(0)))
		for len(wr.request.With) != 1 || wr.request.With[0].Key != s.keys[1] || len(wr.request.With[0].Ops) > 2 {
			wr = s.addParts(s.stamped(s.owner(0)))
		}
		wr.request.With[0].Ops[1].GetAdd().Max = nil
		s.submitWrite(s.owner(0), wr)
		s.until("the part has its lock", func() bool { return s.ledgers[1].lockOn(s.keys[1]) != nil })
		for _, home := range s.machines[:3] {
			for _, other := range s.machines[3:] {
				s.cut(home, other, 10*time.Second)
			}
		}
		s.runFor(4 * time.Second)
		c.offset = int64(target.process.clusterTime()) - s.now.Microseconds()
		bystander := c.draft(s.keys[1])
		s.ask(target, bystander.cancel(), bystander) // The shard logs the time.
		s.runFor(time.Second)
		s.NotNil(s.ledgers[1].lockOn(s.keys[1]))

		consumer := &subscriber{dice: s.dice, shares: make([]*share, 2), request: api.ChangesRequest{From: api.ChangesRequest_RECORDS, Parts: 2, Part: 1}}
		take := func() {
			for range 10 {
				if page := s.askForChanges(consumer, target, 1<<20); page != nil {
					s.takePage(consumer, page)
				}
			}
		}
		take()
		s.Equal(1, consumer.shares[1].had[s.keys[1]], "the record")
		s.until("the record has its part and its expiry", func() bool { return len(s.ledgers[1].happened[s.keys[1]]) == 3 })
		s.runFor(time.Second)
		take()
		s.Equal(3, consumer.shares[1].had[s.keys[1]])
	})
}
