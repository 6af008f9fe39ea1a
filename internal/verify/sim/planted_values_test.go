package sim

func init() { plantedBugs = append(plantedBugs, plantedValueBugs...) }

// These concern a failed condition's value, and histories that are read backwards.
var plantedValueBugs = []plantedBug{
	{
		name: "failed-value-lacks-pending-writes", breaks: RightResults, seeds: InNewestFormat,
		file: "engine/owner/evaluate.go",
		old:  "Failure(h.latest, ops)", new: "Failure(o.appliedHead(h), ops)",
	},
	{
		name: "vote-without-the-failed-value", breaks: AllOrNothing, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/parts_vote.go",
		old:  "Failure(head.latest, o.env.packedOps)", new: "Failure(nil, o.env.packedOps)",
	},
	{
		name: "backward-page-leads-below-the-trim", breaks: StrongReads, seeds: FeedSeeds + InNewestFormat,
		file: "model/record/page.go",
		old:  "end > h.First", new: "end > 1",
	},
}
