package sim

func init() { plantedBugs = append(plantedBugs, plantedStatementBugs...) }

var plantedStatementBugs = []plantedBug{
	{
		name: "statement-has-no-position", breaks: SameEntries, script: "TestStatementOfALostWriteHoldsTheShardUp",
		file: "engine/shard/doubt.go",
		old:  "v.withStatements(q.furthest())", new: "q.furthest()",
	},
	{
		name: "statement-not-withdrawn", breaks: SameEntries, script: "TestWithdrawnStatementIsNeverUsed",
		file: "engine/statement/link.go",
		old:  "*l = link{state: opening, disk: disk,", new: "*l = link{state: open, disk: disk,",
	},
	{
		name: "statement-ignored-by-its-author", breaks: SameEntries, script: "TestWithdrawnStatementIsNeverUsed",
		file: "engine/statement/link.go",
		old:  "return l.state == open && l.disk == disk", new: "return true",
	},
	{
		name: "statement-needs-one-holder-fewer", breaks: SameEntries, script: "TestWithdrawnStatementIsNeverUsed",
		file: "engine/statement/search.go",
		old:  "2*len(holders) >", new: "2*len(holders)+2 >",
	},
	{
		name: "statement-needs-one-withdrawal-fewer", breaks: SameEntries, script: "TestWithdrawnStatementIsNeverUsed",
		file: "base/cluster/keepers.go",
		old:  "return 2*passed >= len(l)", new: "return 2*passed+2 >= len(l)",
	},
	{
		name: "statement-needs-no-ticket", breaks: SameEntries, script: "TestLateDepositIsRefused",
		file: "engine/statement/keeper.go",
		old:  " && m.ticket == t.ticket(from)", new: "",
	},
	{
		name: "statement-link-starts-open", breaks: SameEntries, script: "TestRestartedNodeWithdrawsBeforeItListens",
		file: "engine/statement/table.go",
		old:  "nil, !t.hasKeepers(),", new: "nil, true,",
	},
	{
		name: "statement-keeper-goes-by-name", breaks: SameEntries, script: "TestKeeperIsADisk",
		file: "engine/core/statements.go",
		old:  "Disk: h.Mark.Disk}", new: "Disk: cluster.DiskID(from)}", // A founder's disk has its number.
	},
	{
		name: "statement-used-beside-a-doubt", breaks: SameEntries, script: "TestVoterInDoubtVouchesForNoStatement",
		file: "engine/shard/statement.go",
		old:  "if changing = changing || w.Changing; !w.Whole {", new: "if changing = changing || w.Changing; false {",
	},
	{
		name: "statement-used-beside-a-change", breaks: OneOwner, script: "TestChangeOfMembersNeedsTheLearnersWord",
		file: "engine/shard/statement.go",
		old:  "changing = changing || w.Changing;", new: "",
	},
	{
		name: "statement-made-amid-a-change", breaks: NothingLost, script: "TestReplicaAmidAChangeStatesNothing",
		file: "engine/shard/statement.go",
		old:  " || r.doubt.changing()", new: "",
	},
	{
		name: "statement-made-in-doubt", breaks: SameEntries, script: "TestReplicaInDoubtStatesNothing",
		file: "engine/shard/statement.go",
		old:  "if !r.isWhole() || r.Superseded()", new: "if r.Superseded()",
	},
	{
		name: "statement-keepers-change-at-once", breaks: SameEntries, script: "TestKeepersChangeInTwoSteps",
		file: "base/cluster/keepers.go",
		old:  "next.Changing, next.Next = true, wanted", new: "next.List = wanted",
	},
	{
		name: "statement-unknown-to-an-old-map", breaks: SameEntries, script: "TestDiskFromBeforeTheUpgradeWaitsForItsMap",
		file: "engine/core/receive.go",
		old:  " && !c.awaitsKeepers(&packet.Heartbeat)", new: "",
	},
	{
		name: "statement-unknown-to-an-unsaved-map", breaks: SameEntries, script: "TestProvenStartOnAnOldMapWaitsForTheNewOne",
		file: "engine/core/statements.go",
		old:  "c.statements.greeted = h.Keepers", new: "",
	},
	{
		name: "statement-vouches-for-a-copy", breaks: SameEntries, script: "TestStatementHelpsNoCopyToAMajority",
		file: "engine/statement/keeper.go",
		old:  "t.heeded(run.Node) != run.Nonce", new: "false",
	},
	{
		name: "statement-leaves-every-disk-heard", breaks: SameEntries, script: "TestReplacedDiskIsHeardOnlyOnceItsStatementIsWithdrawn",
		file: "engine/statement/link.go",
		old:  "*l = link{state: opening, disk: disk,", new: "was := *l\nif l.disk = disk; was.state == open {\nbreak\n}\n*l = link{state: opening, disk: disk,",
	},
	{
		name: "statement-outlives-its-disks-return", breaks: SameEntries, script: "TestReplacedDiskIsHeardOnlyOnceItsStatementIsWithdrawn",
		file: "engine/statement/keeper.go",
		old:  "delete(t.kept.partial, link)", new: "",
	},
	{
		name: "statement-holds-for-the-disk-that-it-leaves-out", breaks: SameEntries, script: "TestPartialStatementIsNotAboutTheNewDisk",
		file: "engine/statement/keeper.go",
		old:  "disk != 0 && h.except != disk", new: "disk != 0",
	},
	{
		name: "statement-skips-its-voter", breaks: NoPanic, script: "TestDiskIsPutBackBesideADeadMachine",
		file: "engine/shard/doubt.go",
		old:  "q.lessStated(v, q.unmet())", new: "q.unmet()",
	},
}
