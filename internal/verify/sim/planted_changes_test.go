package sim

func init() { plantedBugs = append(plantedBugs, plantedChangeBugs...) }

var plantedChangeBugs = []plantedBug{
	{
		name: "expiry-is-no-change", breaks: ChangesOnce, seeds: ChangeSeeds,
		file: "engine/owner/expiry.go",
		old:  "record.ExpiryChange)", new: "nil)",
	},
	{
		name: "follow-up-is-no-change", breaks: ChangesOnce, seeds: ChangeSeeds,
		file: "engine/owner/followup_target.go",
		old:  "o.env.evaluator.LogChange(&w, head.key, o.env.packedOps)", new: "",
	},
	{
		name: "change-forgets-its-bound", breaks: ChangesOnce, seeds: ChangeSeeds,
		file: "model/record/change.go",
		old:  " && !op.HasMax {", new: " {",
	},
	{
		name: "change-given-before-its-record", breaks: ChangesOnce, seeds: ChangeSeeds,
		file: "engine/changes/encode.go",
		old:  "at.mode == copying && ", new: "false && ",
	},
	{
		name: "last-copied-key-gets-no-changes", breaks: ChangesOnce, seeds: ChangeSeeds,
		file: "engine/changes/encode.go",
		old:  "codec.View(at.after)) > 0", new: "codec.View(at.after)) >= 0",
	},
	{
		name: "records-copied-ahead-of-the-log", breaks: ChangesOnce, seeds: ChangeSeeds,
		file: "engine/changes/serve.go",
		old:  "r.next != records.Index+1 ||", new: "r.next > records.Index+1 ||",
	},
	{
		name: "record-with-a-deadline-is-not-copied", breaks: ChangesOnce, seeds: ChangeSeeds,
		file: "engine/changes/serve.go",
		old:  "record.Lapsed(head, &records.Times)", new: "record.Expired(head, 1<<63)",
	},
	{
		name: "gap-passed-in-silence", breaks: ChangesOnce, seeds: ChangeSeeds,
		file: "engine/changes/serve.go",
		old:  "r.status, r.next = gone, log.First", new: "r.next = log.First",
	},
	{
		name: "through-passes-a-stuck-shard", breaks: ChangesOnce, seeds: ChangeSeeds,
		file: "engine/changes/pass.go",
		old:  "p.searches[i].found, uint64(0)", new: "p.searches[i].found, now",
	},
	{
		name: "gap-accepted-unasked", breaks: LossesTold, seeds: ChangeSeeds,
		file: "engine/changes/pass.go",
		old:  "case !p.request.AcceptLoss:", new: "case false:",
	},
	{
		name: "lagging-replica-rewinds-a-cursor", breaks: LossesTold, seeds: ChangeSeeds,
		file: "engine/changes/serve.go",
		old:  "short && tip.Time > s.latest:", new: "short && tip.Time > 0:",
	},
	{
		name: "changes-outlive-a-recovery", breaks: LossesTold, seeds: DisasterSeeds,
		file: "engine/changes/reader.go",
		old:  "case old.lineage != c.lineage && ", new: "case !sameCluster && ",
	},
	{
		name: "rehearsed-disk-gives-changes", breaks: ChangesOnce, seeds: RehearsalSeeds,
		file: "engine/core/changes.go",
		old:  "leader == 0 || replica.InDoubt()", new: "false",
	},
}
