package sim

func init() { plantedBugs = append(plantedBugs, plantedStaleBugs...) }

var plantedStaleBugs = []plantedBug{
	{
		name: "proof-dated-by-its-answer", breaks: StaleReads,
		file: "engine/shard/proof.go",
		old:  "r.proofs.Told(told.AskedAt,", new: "r.proofs.Told(r.roster.env.ProofTime,",
	},
	{
		name: "proof-by-a-lease", breaks: StaleReads,
		file: "engine/shard/proof.go",
		old:  "q.number > c.confirmed || !q.Urgent", new: "!q.Urgent",
	},
	{
		name: "proof-not-applied", breaks: StaleReads,
		file: "engine/stale/proof.go",
		old:  "if a.index > applied {", new: "if a.index > applied+1 {",
	},
	{
		name: "proof-of-an-earlier-run", breaks: StaleReads,
		file: "engine/shard/proof.go",
		old:  "told.Run == r.roster.env.Nonce && ", new: "",
	},
	{
		name: "proof-outlasts-a-suspension", breaks: StaleReads, script: "TestStaleReadAfterAnAbsence",
		file: "engine/core/round.go",
		old:  "c.proofClock.Tick(in.Mono, in.Boot,", new: "c.proofClock.Tick(in.Mono, in.Mono,",
	},
	{
		name: "proof-outlasts-its-generation", breaks: OneOwner, seeds: DisasterSeeds,
		file: "engine/shard/proof.go",
		old:  "return !r.Superseded() && ", new: "return ",
	},
	{
		name: "stale-read-ignores-deadlines", breaks: OnTime, seeds: ExpiringSeeds,
		file: "engine/stale/query.go",
		old:  "record.Expired(head, q.odometer)", new: "record.Expired(head, 0)",
	},
}
