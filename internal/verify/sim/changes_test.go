package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/changes"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// pageAt also asks nodes that are paused: a real one may answer a query before it reads its peers' news.
func (s script) pageAt(m *machine, request *api.ChangesRequest) *api.ChangePage {
	layout, now := m.process.core.Map(), m.process.clusterTime()
	reader, _ := changes.Open(request, layout, now)
	for range 10 { // The simulated log gives short runs.
		s.Nil(reader.Pass(layout, make(changes.Owners, layout.Shards), now, 1<<20, func(exchanges []*changes.Exchange) {
			for _, e := range exchanges {
				e.Reply, _ = changes.Serve(e.Query, layout, changeSource{s.machine(e.Node).process, s.dice})
			}
		}))
	}
	page, runs := reader.Page(now)
	s.NoError(page.UnmarshalVT(slices.Concat(runs...)))
	return page
}

func TestAReplacedOwnerTakesThroughPastNoChange(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, asked, _ := s.cast()
		s.apply(owner)
		owner.process.pause(4 * time.Second)
		missed := s.apply(asked).request
		acknowledged := asked.process.clusterTime()
		s.runFor(owner.process.pausedUntil - s.now - time.Microsecond)
		page := s.pageAt(asked, &api.ChangesRequest{})
		given := slices.ContainsFunc(page.Changes, func(c *api.Change) bool { return c.Client == missed.Client })
		s.True(given || page.Through <= acknowledged, "through is past a write that is yet to come, by %d µs", page.Through-acknowledged)
	})
}

func TestThroughFollowsTheTimeInAnIdleShard(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, asked, _ := s.cast()
		s.apply(owner)
		s.runFor(10 * time.Second)
		for range 10 {
			s.runFor(700 * time.Millisecond)
			page := s.pageAt(asked, &api.ChangesRequest{})
			s.Less(micros(page.Now-page.Through), 5*time.Second)
		}
	})
}

func TestOnlyANewProofMakesATipCurrent(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, other, _ := s.cast()
		s.apply(owner)
		tip := func(p *core.Proving) changes.Tip { return owner.process.core.Tips([]uint32{s.listedShard()}, 0, p)[0] }
		p, _ := s.proveForList(owner)
		s.True(tip(p).Current)
		s.False(tip(new(core.Proving)).Current)

		s.runFor(10 * time.Millisecond)
		p = &core.Proving{Waiting: []uint32{s.listedShard()}, Times: p.Times}
		owner.process.between(func() { owner.process.core.Prove(p) })
		owner.process.pause(4 * time.Second)
		s.apply(other)
		s.True(tip(p).Owned)
		s.False(tip(p).Current)
	})
}

func TestAStartFromTheRecordsLeavesOutThoseThatHaveExpired(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		writeOther := func() {
			wr := s.stamped(owner)
			wr.request.Key = s.keys[1]
			s.Equal(api.Outcome_APPLIED, s.ask(owner, wr.copy(), wr).Outcome)
		}
		s.applyFor(owner, time.Second)
		s.runFor(3 * time.Second)
		writeOther() // The log's time is now past the deadline.
		s.cutPower()
		s.runFor(3 * time.Second)
		s.startAll()
		s.rest()
		writeOther()
		var keys []string
		for _, change := range s.pageAt(owner, &api.ChangesRequest{From: api.ChangesRequest_RECORDS}).Changes {
			keys = append(keys, change.Key)
		}
		s.Equal([]string{s.keys[1]}, keys)
	})
}

func TestAStoppedReplicaIsAwaitedForAWhile(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, stopped := s.cast()
		s.apply(owner)
		keepers := func(silence time.Duration) int {
			return len(owner.process.core.Tips([]uint32{s.listedShard()}, 0, new(core.Proving))[0].Keepers(silence))
		}
		s.Equal(2, keepers(0))
		stopped.process.pause(20 * time.Second)
		s.runFor(10 * time.Second)
		s.Equal(1, keepers(0))
		s.Equal(1, keepers(5*time.Second))
		s.Equal(2, keepers(time.Minute))
	})
}

func TestEmptyLogsLeaveNoShardStuck(t *testing.T) {
	pages := effort.Of(2000, 20_000)
	shape := calmShape(3)
	shape.window, shape.keepOutcomes = 4*time.Second, 30*time.Second
	shape.shards, shape.checkpointSize, shape.retainedLog = 19, 128, 0
	tellOn(t, shape, func(s script) {
		owner, _, _ := s.cast()
		s.calm = true // No query between nodes is lost.
		s.startSubscribers()
		consumer := s.subscribers[0]
		for _, key := range s.keys {
			s.probe(key)
		}
		stuck, behind, start := 0, 0, s.now
		for range pages {
			if page := s.askForChanges(consumer, owner, 1<<20); page != nil {
				s.takePage(consumer, page)
				stuck += min(len(page.Stuck), 1)
			}
			if s.now-max(consumer.caughtUp, start) >= 10*time.Millisecond {
				behind++
			}
			s.runFor(time.Millisecond)
		}
		s.Zero(stuck, "shards are stuck in %d of %d pages, though all nodes are well", stuck, pages)
		s.Zero(behind, "shards are stuck without being listed: %d times, ten requests in a row did not catch up", behind)
	})
}
