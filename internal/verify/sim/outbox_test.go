package sim

import "testing"

const streamSeeds = StrictSeeds + InNewestFormat

func TestStreamSeeds(t *testing.T) {
	checkSeeds(t, streamSeeds, defaultSeeds/10).checkReached(t, seedsToReachAll/10, StreamRemembered)
	for _, family := range []uint64{RealStoreSeeds, TightSeeds, FollowUpSeeds, DisasterSeeds, RecoveredFollowUpSeeds, ClockSeeds} {
		checkSeeds(t, family+streamSeeds, defaultSeeds/30)
	}
	checkSeeds(t, StrictSeeds+Upgrading, defaultSeeds/10)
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
			name: "table-ignores-a-recovery", breaks: TrueRefusals, seeds: RecoveredFollowUpSeeds + streamSeeds,
			file: "engine/owner/signs.go", old: " && o.attemptOf(t.call.Brief()).Origin == once.Here", new: "",
		},
	}...)
}
