package sim

func init() { plantedBugs = append(plantedBugs, plantedListBugs...) }

var plantedListBugs = []plantedBug{
	{
		name: "list-takes-an-old-proof", breaks: StrongReads, script: "TestAReplicaThatIsCutOffServesNoList",
		file: "engine/stale/since.go",
		old:  "return p.provenAt >= moment", new: "return p.provenAt >= moment-leastGap",
	},
	{
		name: "list-outlasts-its-replica", breaks: StrongReads, script: "TestAListNoticesThatItsReplicaHasLeft",
		file: "engine/core/list.go",
		old:  "c.slots[was.shard].replica != was.replica", new: "was.replica == nil",
	},
	{
		name: "list-misses-a-skip", breaks: StrongReads, script: "TestAListNoticesThatItsShardHasSkippedTime",
		file: "engine/core/list.go",
		old:  "Skipped != p.Times", new: "Skipped < p.Times",
	},
}
