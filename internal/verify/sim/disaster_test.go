package sim

import "testing"

func TestDisasterSeeds(t *testing.T) {
	checkSeeds(t, DisasterSeeds, *seedCount/3).checkReached(t, seedsToReachAll/3, DisasterMarks...)
}

func init() { plantedBugs = append(plantedBugs, plantedDisasterBugs...) }

var plantedDisasterBugs = []plantedBug{
	{
		name: "restore-without-a-fence", breaks: TrueRefusals, seeds: DisasterSeeds,
		file: "engine/once/table.go",
		old:  "case a.Seq < t.Fence, ", new: "case ",
	},
	{
		name: "fence-without-the-grace", breaks: TrueRefusals, script: "TestFenceByTimeCoversTheGrace",
		file: "engine/once/table.go",
		old:  "now + p.Grace() + uint64(clockError.Microseconds())", new: "now",
	},
	{
		name: "fence-before-the-record", breaks: TrueRefusals, seeds: DisasterSeeds,
		file: "engine/once/table.go",
		old:  "case found.Record != nil:\n\t\treturn Recorded", new: "case found.Record != nil && a.Seq >= t.Fence:\n\t\treturn Recorded",
	},
	{
		name: "fence-not-in-the-summary", breaks: SameEntries, seeds: DisasterSeeds,
		file: "engine/shard/summary.go",
		old:  "s.Times.Read(&r)", new: "s.Times.Read(&r); s.Times.Fence = 0",
	},
	{
		name: "restore-serves-early", breaks: TrueRefusals, seeds: DisasterSeeds,
		file: "engine/owner/owner.go",
		old:  "case !o.Serves():", new: "case o.tooFew:",
	},
	{
		name: "lost-id-called-not-applied", breaks: TrueRefusals, seeds: DisasterSeeds,
		file: "engine/once/origin.go",
		old:  " || a.Origin != Here && a.Seq < t.Lost", new: "",
	},
	{
		name: "lost-id-called-superseded", breaks: TrueRefusals, seeds: DisasterSeeds,
		file: "engine/once/table.go",
		old:  "case a.mayBeLost(t):\n\t\t//", new: "case a.mayBeLost(t) && found.Latest <= seq:\n\t\t//",
	},
	{
		name: "recovery-fences-only-the-survivors-time", breaks: TrueRefusals, seeds: DisasterSeeds,
		file: "engine/core/generation.go",
		old:  "FenceAt(max(latest, times.Time)+lead)", new: "FenceAt(times.Time+lead*0)",
	},
	{
		name: "recovery-drops-the-tail", breaks: NothingLost, seeds: DisasterSeeds,
		file: "engine/shard/remains.go",
		old:  "tail = append(tail, unsure.Rewrite(e.Data))", new: "_ = unsure.Rewrite(e.Data)",
	},
	{
		name: "recovery-keeps-refusals-in-doubt", breaks: TrueRefusals, seeds: RecoveredFollowUpSeeds,
		file: "engine/shard/remains.go",
		old:  "if e.Index > committed {", new: "if false {",
	},
	{
		name: "recovery-keeps-results-in-doubt", breaks: TrueRefusals, seeds: RecoveredFollowUpSeeds,
		file: "engine/shard/remains.go",
		old:  "if isOfClient(w) {\n\t\t\tw.Completion = lost", new: "if isOfClient(w) && isRefusal(w) {\n\t\t\tw.Completion = lost",
	},
	{
		name: "recovery-doubts-nothing-of-an-owners", breaks: TrueRefusals, seeds: DisasterSeeds,
		file: "engine/shard/remains.go",
		old:  "min(led.Index, r.Last.Index)", new: "r.Last.Index",
	},
	{
		name: "recovery-from-any-survivor", breaks: NothingLost, seeds: DisasterSeeds,
		file: "engine/shard/remains.go",
		old:  "(best < 0 || all[best].Last.Before(r.Last))", new: "best < 0",
	},
	{
		name: "recovery-serves-from-one-disk", breaks: SyncedOnMajority, seeds: DisasterSeeds,
		file: "engine/owner/fence.go",
		old:  "!o.tooFew && ", new: "",
	},
}
