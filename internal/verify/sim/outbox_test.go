package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

const streamSeeds = StrictSeeds + InNewestFormat

func TestStreamSeeds(t *testing.T) {
	checkSeeds(t, streamSeeds, defaultSeeds/10).checkReached(t, seedsToReachAll/10, StreamRemembered)
	for _, family := range []uint64{RealStoreSeeds, TightSeeds, FollowUpSeeds, DisasterSeeds, RecoveredFollowUpSeeds, ClockSeeds} {
		checkSeeds(t, family+streamSeeds, defaultSeeds/30)
	}
	checkSeeds(t, StrictSeeds+Upgrading, defaultSeeds/10)
}

// The survivor's table of streams lacks the write. Its follow-ups may live on in other shards, which have forgotten its id by now.
func TestARecoveredShardNeverSaysThatAForgottenIdDidNotArrive(t *testing.T) {
	shape := inNewestFormat(3)
	shape.strict = true
	shape.useStreams()
	tellOn(t, shape, func(s script) {
		owner, survivor, _ := s.cast()
		s.apply(owner)
		survivor.stop(killed)
		lost := s.stamped(owner)
		lost.request.Lineage, lost.request.Strict = s.layout().LineageName().String(), true
		s.Equal(api.Outcome_APPLIED, s.ask(owner, lost.copy(), lost).Outcome)
		s.recoverFrom(survivor)
		s.rest()
		for s.ledgers[0].last.times.KeptFrom <= lost.request.Seq {
			s.Less(s.now, 10*time.Minute, "the outcomes never go")
			s.runFor(5 * time.Second)
			s.apply(survivor)
		}
		s.runFor(5 * time.Second)
		answer := s.ask(survivor, lost.lookUp(), lost)
		if answer.Outcome == api.Outcome_NOT_APPLIED {
			s.violate(TrueRefusals, "%v had applied, and gets %v", lost, answer)
		}
		s.Equal(api.Outcome_EXPIRED, answer.Outcome, "%v", answer)
	})
}

func init() {
	const streams = "engine/owner/streams.go"
	plantedBugs = append(plantedBugs, []plantedBug{
		{
			name: "sweep-ends-early", breaks: TrueRefusals, seeds: streamSeeds,
			file: streams, old: "s.lastRecord <= w.applied", new: "true",
		},
		{
			name: "late-sweep-trusted", breaks: TrueRefusals, seeds: streamSeeds,
			file: streams, old: "w.keptFrom > s.coverage.Unswept", new: "false",
		},
		{
			name: "table-older-than-the-upgrade", breaks: TrueRefusals, seeds: StrictSeeds + Upgrading,
			file: streams, old: "s.coverage.From = 1; s.untracked", new: "s.coverage.From = 1; false",
		},
		{
			name: "stream-passes-the-coverage", breaks: TrueRefusals, seeds: streamSeeds,
			file: "engine/owner/write.go", old: "case !o.awaitStreams(t):", new: "",
		},
		{
			name: "table-ignores-a-recovery", breaks: TrueRefusals, script: "TestARecoveredShardNeverSaysThatAForgottenIdDidNotArrive",
			file: "engine/owner/signs.go", old: " && o.attemptOf(t.call.Brief()).Origin == once.Here", new: "",
		},
	}...)
}
