package sim

func init() { plantedBugs = append(plantedBugs, plantedFeedBugs...) }

var plantedFeedBugs = []plantedBug{
	{
		name: "cursor-outlives-its-history", breaks: StrongReads, seeds: FeedSeeds,
		file: "engine/owner/history.go",
		old:  "start.Incarnation != 0 && start.Incarnation != history.Incarnation {", new: "start.Incarnation != 0 && history.Length == 0 {",
	},
	{
		name: "cursor-without-an-incarnation", breaks: StrongReads, seeds: FeedSeeds,
		file: "engine/owner/history.go",
		old:  "request.Cursor != \"\" && history.Length > 0 &&", new: "request.Cursor == api.NewCursor && history.Length > 0 &&",
	},
	{
		name: "incarnation-given-twice", breaks: TrueCursors, seeds: FeedSeeds,
		file: "engine/owner/history.go",
		old:  "latest.Length > 0 && latest.Incarnation == 0", new: "latest.Length > 0",
	},
	{
		name: "incarnation-survives-a-delete", breaks: StrongReads, seeds: FeedSeeds,
		file: "model/record/evaluate.go",
		old:  "*f = field{name: f.name}", new: "*f = field{name: f.name, notes: notes{incarnation: f.notes.incarnation, lineage: f.notes.lineage}}",
	},
	{
		name: "trimmed-events-skipped", breaks: StrongReads, seeds: FeedSeeds,
		file: "engine/owner/history.go",
		old:  "\tstart, _ := request.Start()\n", new: "\tstart, _ := request.Start()\n\tstart.Position = max(start.Position, history.First)\n",
	},
	{
		name: "trim-races-a-page", breaks: StrongReads, seeds: FeedSeeds,
		file: "engine/owner/history.go",
		old:  "loss == replaced || loss == trimmed && gap != nil", new: "loss == replaced",
	},
	{
		name: "delete-races-a-page", breaks: StrongReads, seeds: FeedSeeds,
		file: "engine/owner/history.go",
		old:  "loss == replaced || loss == trimmed && gap != nil", new: "loss != intact && gap != nil",
	},
	{
		name: "trim-beyond-the-end", breaks: RightResults, seeds: FeedSeeds,
		file: "model/record/evaluate.go",
		old:  "min(op.Before, uint64(f.number)+1)", new: "op.Before",
	},
	{
		name: "trim-frees-nothing", breaks: OnTime, seeds: FeedSeeds,
		file: "model/record/evaluate.go",
		old:  "e.events = append(e.events, entry.Drop(f.name, before))", new: "",
	},
	{
		name: "emptied-record-not-erased", breaks: RightResults, seeds: FeedSeeds,
		file: "engine/owner/evaluate.go",
		old:  "o.erase(written, emptied, nil)", new: "_ = written",
	},
	{
		name: "reader-not-woken", breaks: ReadersWoken, seeds: FeedSeeds,
		file: "engine/owner/readers.go",
		old:  "event.Position >= a.first", new: "event.Position > a.first",
	},
	{
		name: "reader-lost-in-a-failover", breaks: OneReply, seeds: FeedSeeds,
		file: "engine/owner/owner.go",
		old:  "t.call)\n\t}\n\treturn append(calls, o.takeReaders()...)", new: "t.call)\n\t}\n\treturn calls",
	},
	{
		name: "reader-never-timed-out", breaks: OneReply, seeds: FeedSeeds,
		file: "engine/shard/leader.go",
		old:  " || l.ownership.hasReaders()", new: "",
	},
	{
		name: "trim-left-out-of-the-fingerprint", breaks: AnswersAgree, seeds: FeedSeeds,
		file: "model/operation/operation.go",
		old:  "buf = codec.AppendUint(buf, op.Trim.Before)", new: "",
	},
	{
		name: "store-drops-a-stretch-too-many", breaks: TrueStore, seeds: FeedSeeds,
		file: "storage/store/histories.go",
		old:  "if position > c.last() {", new: "if position > c.first {",
	},
	{
		name: "end-of-a-history-not-noted", breaks: TrueCursors, seeds: FeedSeeds,
		file: "engine/owner/history_end.go",
		old:  "o.logPrivate(followup.EndKey(ended.Incarnation), noted)", new: "_ = noted",
	},
	{
		name: "first-cursor-skips-a-history", breaks: StrongReads, seeds: FeedSeeds,
		file: "engine/owner/history.go",
		old:  " && !o.noneEnded(t, start) {", new: " && false {",
	},
	{
		name: "first-cursor-trusts-memory", breaks: StrongReads, seeds: FeedSeeds,
		file: "engine/owner/history_empty.go",
		old:  "!inMemory && o.recent.Covers(since+1)", new: "!inMemory",
	},
	{
		name: "first-cursor-refused-for-an-earlier-end", breaks: StrongReads, seeds: FeedSeeds,
		file: "engine/owner/notes.go",
		old:  "max(o.applied.Times.Time, o.applied.Highest)", new: "o.applied.Times.Time",
	},
	{
		name: "tail-taken-for-what-readers-saw", breaks: TrueCursors, seeds: RecoveredFollowUpSeeds,
		file: "model/record/tail.go",
		old:  "f.notes.inherited = sure", new: "_ = sure",
	},
	{
		name: "cursor-outlives-a-recovery", breaks: TrueCursors, seeds: RecoveredFollowUpSeeds,
		file: "engine/shard/generation.go",
		old:  "(clusterID) + generation", new: "(clusterID)",
	},
	{
		name: "rewound-cursor-served", breaks: StrongReads, seeds: RecoveredFollowUpSeeds,
		file: "engine/owner/history.go",
		old:  "start.Incarnation != 0 && start.Lineage != o.applied.Lineage:", new: "start.Incarnation != 0 && start.Lineage != o.applied.Lineage && start.Position > history.Length+1:",
	},
}
