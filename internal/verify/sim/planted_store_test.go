package sim

// These are in the real store, so only RealStoreSeeds can catch them.
var plantedStoreBugs = []plantedBug{
	{
		name: "store-loses-a-checkpoints-buffer-early", breaks: TrueStore,
		file: "storage/store/checkpoint.go",
		old:  "s.frozen = frozen\n", new: "",
	},
	{
		name: "store-keeps-a-replaced-shards-buffer", breaks: TrueStore,
		file: "storage/store/checkpoint.go",
		old:  "s.active.Load().drop(shard)", new: "_ = shard",
	},
	{
		name: "store-forgets-its-last-slot", breaks: TrueStore,
		file: "storage/store/manifest.go",
		old:  "s.slots.loose = slot(r.Uint()), nil", new: "s.slots.loose = slot(r.Uint())/2, nil",
	},
	{
		name: "store-merges-the-older-head", breaks: TrueStore,
		file: "storage/store/merge.go",
		old:  "uint64(c.age)", new: "uint64(1000-c.age)",
	},
	{
		name: "store-drops-an-erasure-above-older-heads", breaks: TrueStore,
		file: "storage/store/rewrite.go",
		old:  " && !r.mayHaveOlder(sum.point)", new: "",
	},
	{
		name: "store-drops-records-early", breaks: TrueStore,
		file: "storage/store/live.go",
		old:  "live.keptFrom[t.slot] = t.keptFrom", new: "live.keptFrom[t.slot] = t.keptFrom + 500_000",
	},
	{
		name: "store-tidies-a-staged-snapshot-away", breaks: TrueStore,
		file: "storage/store/live.go",
		old:  "live.keptFrom[slot] = 0", new: "_ = slot",
	},
	{
		name: "store-merge-overtakes-what-came-meanwhile", breaks: TrueStore,
		file: "storage/store/tidy.go",
		old:  "out.rank = newest.rank", new: "",
	},
	{
		name: "store-merge-passes-a-level", breaks: TrueStore,
		file: "storage/store/chores.go",
		old:  " || len(v.levels[level].within(c.span)) > 0", new: "",
	},
	{
		name: "store-keeps-an-old-deadline", breaks: TrueStore,
		file: "storage/store/agenda.go",
		old:  "delete(a.present, hashBytes(key))", new: "",
	},
	{
		name: "store-cuts-a-later-history", breaks: TrueStore,
		file: "storage/store/histories.go",
		old:  "\t\t\tc.next()\n\t\t}\n\t\tif c.passHidden", new: "\t\t\tc.next()\n\t\t}\n\t\tif c.hidden = h.cuts; c.passHidden",
	},
	{
		name: "store-keeps-a-replaced-shards-agenda", breaks: TrueStore,
		file: "storage/store/checkpoint.go",
		old:  "s.agendas.drop(shard)", new: "",
	},
	{
		name: "store-snapshot-lacks-the-buffer", breaks: TrueStore,
		file: "storage/store/export.go",
		old:  "pinned.buffered = b.gather(pinned.buffered)", new: "_ = b",
	},
	{
		name: "store-manifest-not-synced", breaks: HealthyDisks,
		file: "storage/store/manifest.go",
		old:  "return m.file.Sync()", new: "return nil",
	},
	{
		name: "store-stops-looking-at-a-later-record", breaks: TrueStore,
		file: "storage/store/find.go",
		old:  "ok = ok || w.Seq < query.Seq;", new: "ok = true;",
	},
	{
		name: "store-marks-an-epoch-before-its-commit", breaks: HealthyDisks,
		file: "storage/store/commit.go",
		old:  "\tif err := s.commit(e); err != nil {", new: "\t_ = s.mark.advance(s.view.epoch + 1)\n\tif err := s.commit(e); err != nil {",
	},
	{
		name: "store-names-a-table-before-it-exists", breaks: HealthyDisks,
		file: "storage/store/commit.go",
		old:  "if len(e.added) > 0 {", new: "if false {",
	},
	{
		name: "store-snapshot-loses-its-first-rows", breaks: TrueStore,
		file: "storage/store/stage.go",
		old:  "range frames[first:]", new: "range frames[len(frames)-1:]",
	},
	{
		name: "store-checkpoint-forgets-an-erasure", breaks: TrueStore,
		file: "storage/store/batch.go",
		old:  "!b.view.mayHaveBelow(h.point, topLevel, nil)", new: "len(b.view.mayHave(nil, h.point)) <= 1",
	},
	{
		name: "store-salvages-and-tells-nobody", breaks: Liveness,
		file: "storage/store/salvage.go",
		old:  "t.lost = true", new: "",
	},
	{
		name: "store-lost-replica-serves", breaks: TrueStore,
		file: "engine/core/open.go",
		old:  "if stored.Lost {", new: "if false {",
	},
	{
		name: "store-lost-replica-never-mended", breaks: Liveness,
		file: "engine/shard/replica.go",
		old:  "r.askForSnapshot()", new: "",
	},
	{
		name: "store-trusts-a-short-manifest", breaks: TrueStore,
		file: "storage/store/store.go",
		old:  "v.epoch < s.mark.epoch", new: "false",
	},
}

func init() {
	for _, bug := range plantedStoreBugs {
		bug.seeds = RealStoreSeeds
		plantedBugs = append(plantedBugs, bug)
	}
}
