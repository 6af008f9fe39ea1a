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
		file: "storage/store/view.go",
		old:  "s.slots.last = slot(value.Uint())", new: "s.slots.last = slot(value.Uint()) / 2",
	},
	{
		name: "store-merges-the-older-head", breaks: TrueStore,
		file: "storage/store/merge.go",
		old:  "c.key, ^c.epoch", new: "c.key, c.epoch",
	},
	{
		name: "store-drops-an-erasure-above-older-heads", breaks: TrueStore,
		file: "storage/store/rewrite.go",
		old:  "nothingOlder := inputs[0] == r.heads[0]", new: "nothingOlder := true",
	},
	{
		name: "store-drops-records-early", breaks: TrueStore,
		file: "storage/store/slots.go",
		old:  "live[t.slot] = t.keptFrom", new: "live[t.slot] = t.keptFrom + 500_000",
	},
	{
		name: "store-tidies-a-staged-snapshot-away", breaks: TrueStore,
		file: "storage/store/slots.go",
		old:  "live[slot] = 0", new: "_ = slot",
	},
	{
		name: "store-merge-forgets-what-came-meanwhile", breaks: TrueStore,
		file: "storage/store/tidy.go",
		old:  "slices.Replace(*segments, at, at+len(inputs), output...)", new: "append((*segments)[:at], output...)",
	},
	{
		name: "store-purges-one-event-too-many", breaks: TrueStore,
		file: "storage/store/purge.go",
		old:  "clear(rest[:len(rest)-events.Len()])", new: "clear(rest)",
	},
	{
		name: "store-keeps-an-old-deadline", breaks: TrueStore,
		file: "storage/store/expiry.go",
		old:  "b.deadlines.add(deadlineKey(b.slot, was, key), nil)", new: "",
	},
	{
		name: "store-cuts-a-later-history", breaks: TrueStore,
		file: "storage/store/cut.go",
		old:  "s.pack < c.pack && ", new: "",
	},
	{
		name: "store-settles-over-a-later-write", breaks: TrueStore,
		file: "storage/store/settle.go",
		old:  "heads.last > v.epoch", new: "false",
	},
	{
		name: "store-snapshot-lacks-the-buffer", breaks: TrueStore,
		file: "storage/store/export.go",
		old:  "pinned.buffered = b.gather(pinned.buffered)", new: "_ = b",
	},
	{
		name: "store-tables-not-synced", breaks: HealthyDisks,
		file: "storage/store/disk.go",
		old:  "return f.File.SyncData()", new: "return nil",
	},
	{
		name: "store-stops-looking-at-a-later-record", breaks: TrueStore,
		file: "storage/store/find.go",
		old:  "ok = ok || w.Seq < query.Seq;", new: "ok = true;",
	},
	{
		name: "store-marks-an-epoch-before-its-commit", breaks: HealthyDisks,
		file: "storage/store/checkpoint.go",
		old:  "	s.addTape(b, frozen, shards, next)\n", new: "	s.addTape(b, frozen, shards, next)\n	_ = s.mark.advance(s.epoch)\n",
	},
	{
		name: "store-names-a-manifest-before-it-exists", breaks: HealthyDisks, script: "TestPowerFailsAtEachStepOfAStoresStart",
		file: "storage/store/disk.go",
		old:  `strings.HasPrefix(d.PathBase(name), "marker.")`, new: "false",
	},
	{
		name: "store-snapshot-keeps-the-senders-epochs", breaks: HealthyDisks,
		file: "storage/store/piece.go",
		old:  "s.epoch = homes[after-1].epoch", new: "_ = after",
	},
	{
		name: "store-numbers-packs-below-a-snapshots", breaks: NoPanic,
		file: "storage/store/piece.go",
		old:  "b.packNumber = max(b.packNumber, number+1)", new: "",
	},
	{
		name: "store-salvages-and-tells-nobody", breaks: TrueStore,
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
		old:  "s.epoch < s.mark.epoch", new: "false",
	},
}

func init() {
	for _, bug := range plantedStoreBugs {
		bug.seeds = RealStoreSeeds
		plantedBugs = append(plantedBugs, bug)
	}
}
