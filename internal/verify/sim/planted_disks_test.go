package sim

func init() { plantedBugs = append(plantedBugs, plantedDiskBugs...) }

var plantedDiskBugs = []plantedBug{
	{
		name: "reboot-trusted", breaks: SameEntries,
		file: "storage/identity/kept.go",
		old:  "case kept.Disk != id.Disk:\n\t\tid.Unproven = true", new: "case kept.Disk != id.Disk:",
	},
	{
		name: "reboot-short-of-its-mark", breaks: SameEntries, script: "TestDiskGoesBackWhileItsMachineStaysUp",
		file: "storage/identity/kept.go",
		old:  "case kept.Position > logEnd:", new: "case false:",
	},
	{
		name: "reboot-before-the-first-run", breaks: SameEntries, script: "TestDiskGoesBackToBeforeItsFirstRun",
		file: "engine/core/doubt.go",
		old:  "if config.Reopened {", new: "if len(id.Runs) > 0 {",
	},
	{
		name: "reboot-feared-at-every-start", breaks: Liveness, script: "TestCrashedProcessNeedsNoDeadPeer",
		file: "engine/core/doubt.go",
		old:  "id.Weigh(kept, end);", new: "id.Unproven = true;",
	},
	{
		name: "reboot-needs-all-but-one", breaks: SameEntries, script: "TestDiskGoesBackAtAReboot",
		file: "engine/shard/inquiry.go",
		old:  "case len(absent) > 0:", new: "case len(absent) > 1:",
	},
	{
		name: "reboot-asks-its-old-members", breaks: SameEntries, script: "TestDiskGoesBackToOtherMembers",
		file: "engine/shard/inquiry.go",
		old:  "q.group, at = w.Group, w.Applied", new: "",
	},
	{
		name: "reboot-votes-for-a-shorter-log", breaks: SameEntries, script: "TestHolderAnswersAndIsGone",
		file: "engine/shard/doubt.go",
		old:  "return d.active && last.Before(d.last)", new: "return false",
	},
	{
		name: "reboot-votes-twice", breaks: OneOwner, script: "TestDiskGoesBackOnAVote",
		file: "engine/shard/inquiry.go",
		old:  "if term = max(term, w.Term); last", new: "if _ = w; last",
	},
	{
		name: "reboot-follows-an-older-leader", breaks: SameEntries, script: "TestDiskGoesBackToAnOwnerThatWasPaused",
		file: "engine/shard/doubt.go",
		old:  "d.raft.MoveToTerm(term)", new: "",
	},
	{
		name: "reboot-excuses-a-second-bad-disk", breaks: SameEntries, script: "TestEmptyDiskDoesNotSpeakForTheLostOne",
		file: "engine/shard/inquiry.go",
		old:  "ours(m) && !q.env.Suspect", new: "ours(m)",
	},
	{
		name: "reboot-excuses-a-tombstone", breaks: OneOwner, script: "TestDiskGoesBackToAShardThatHasLeft",
		file: "engine/shard/inquiry.go",
		old:  "return w.Holds && w.Replica == m.ID", new: "return w.Replica == m.ID",
	},
	{
		name: "reboot-excuses-nobody", breaks: Liveness, script: "TestAllRebootAndOneDiskIsEmpty",
		file: "engine/shard/inquiry.go",
		old:  "case q.forgot(m):", new: "case false:",
	},
	{
		name: "reboot-of-a-learner-waits-for-all", breaks: Liveness, script: "TestRebootedLearnerReplacesADeadVoter",
		file: "engine/shard/inquiry.go",
		old:  "if !self.Votes() && q.group", new: "if false && !self.Votes() && q.group",
	},
	{
		name: "reboot-forgets-its-words-with-a-snapshot", breaks: Liveness, script: "TestWordsOutlastASnapshot",
		file: "engine/shard/doubt.go",
		old:  "{ r.doubt.Doubt = d }", new: "{}",
	},
	{
		name: "reboot-asks-no-caller", breaks: Liveness, script: "TestRebootedReplicaIsFoundByAMemberThatItNeverKnew",
		file: "engine/shard/doubt.go",
		old:  "d.peerNodes(), d.callers,", new: "d.peerNodes(),",
	},
	{
		name: "reboot-waits-for-a-bad-block", breaks: Liveness, script: "TestAllRebootAndTheLongestLogHasABadBlock",
		file: "engine/shard/inquiry.go",
		old:  " && (!w.Lost || q.env.Suspect)", new: "",
	},
	{
		name: "reboot-waits-on-for-the-longest-log", breaks: Liveness, script: "TestLongestLogAnswersAndDies",
		file: "engine/shard/inquiry.go",
		old:  "case q.waived(node) && q.cannotWin(node):", new: "case false:",
	},
	{
		name: "reboot-ignores-the-operator", breaks: Liveness, script: "TestOperatorEndsTheWait",
		file: "engine/core/doubt.go",
		old:  "l.shards.Waived = c.doubt.waived", new: "_ = l",
	},
	{
		name: "reboot-answered-before-it-is-logged", breaks: SameEntries, script: "TestOldMachineMeetsAPeerThatHadNoTimeToLog",
		file: "engine/core/receive.go",
		old:  "!l.core.peers.Recorded(to)", new: "false",
	},
	{
		name: "empty-start-erases-marks", breaks: SameEntries, script: "TestOldMachineAfterARunOnAnEmptyDisk",
		file: "engine/liveness/witness.go",
		old:  "const maxFormerDisks = 4", new: "const maxFormerDisks = 0",
	},
	{
		name: "any-witness-believed", breaks: HealthyDisks, script: "TestRehearsedCopyCondemnsNobody",
		file: "engine/liveness/witness.go",
		old:  "case t.outvoted():", new: "case true:",
	},
	{
		name: "witness-that-passes-believed", breaks: HealthyDisks, script: "TestCopyOfAStoppedNodeCondemnsNobody",
		file: "engine/liveness/witness.go",
		old:  "h.Mark.Boot.Count <= p.against(h.Mark).Boot.Count+1", new: "true",
	},
	{
		name: "moved-witness-ignored", breaks: Liveness, script: "TestDiskGoesBackAndItsWitnessIsACopy",
		file: "engine/liveness/witness.go",
		old:  "heed = id.InDoubt || passed && genuine", new: "heed = id.InDoubt",
	},
	{
		name: "reboot-trusts-its-old-placement", breaks: SameEntries, script: "TestDiskGoesBackAndAFormerMemberIsEmpty",
		file: "engine/shard/inquiry.go",
		old:  "range q.env.Map.Nodes {", new: "range q.env.Map.Nodes[:0] {",
	},
	{
		name: "reboot-takes-a-new-node-for-removed", breaks: SameEntries, script: "TestDiskGoesBackToAMapThatLacksTheHolder",
		file: "engine/shard/inquiry.go",
		old:  " && !q.newerThanMap(node)", new: "",
	},
	{
		name: "mended-disk-given-up", breaks: HealthyDisks, script: "TestWitnessReturnsAfterTheDiskIsMended",
		file: "engine/liveness/witness.go",
		old:  "h.Witnessed.Boot.Count < id.Mended", new: "false",
	},
}
