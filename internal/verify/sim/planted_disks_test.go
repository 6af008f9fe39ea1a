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
		old:  "ours(m) && !q.env.Identity.Suspect()", new: "ours(m)",
	},
	{
		name: "reboot-excuses-a-tombstone", breaks: OneOwner, script: "TestDiskGoesBackToAShardThatHasLeft",
		file: "engine/shard/inquiry.go",
		old:  "return w.Holds && w.Replica == m.ID", new: "return w.Replica == m.ID",
	},
	{
		name: "reboot-excuses-nobody", breaks: Liveness, script: "TestAllRebootAndOneDiskIsEmpty",
		file: "engine/shard/inquiry.go",
		old:  "case q.forgot(m):\n\t\t\tgone = ", new: "case false:\n\t\t\tgone = ",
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
		file: "engine/shard/lost.go",
		old:  "ownerless && !r.doubt.silences()", new: "ownerless && r.isWhole()",
	},
	{
		name: "mending-needs-the-long-log", breaks: Liveness, script: "TestOneLostReplicaIsMendedWithoutALongLog",
		file: "engine/shard/doubt.go",
		old:  "if w.Lost {", new: "if false {",
	},
	{
		name: "reboot-passes-over-a-lost-replicas-log", breaks: SameEntries, script: "TestALostReplicasLogOutweighsADiskThatWentBack",
		file: "engine/shard/inquiry.go",
		old:  "case m.Votes():\n\t\treturn w.Last", new: "case m.Votes() && !w.Lost:\n\t\treturn w.Last",
	},
	{
		name: "reboot-waits-on-for-the-longest-log", breaks: Liveness, script: "TestLongestLogAnswersAndDies",
		file: "engine/shard/inquiry.go",
		old:  "case q.waived(node) && (w.Lost || !q.isLive(m)):", new: "case false:",
	},
	{
		name: "reboot-waits-in-silence", breaks: Liveness, script: "TestLongestLogAnswersAndIsLost",
		file: "engine/shard/doubt.go",
		old:  "q.outOfTheRace(last), v.awaited,", new: "q.outOfTheRace(last),",
	},
	{
		name: "reboot-ignores-the-operator", breaks: Liveness, script: "TestOperatorEndsTheWait",
		file: "engine/core/doubt.go",
		old:  "l.shards.Waived = nodes", new: "_ = l",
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
		name: "fork-given-way-to", breaks: SameEntries, seeds: ForkSeeds,
		file: "storage/identity/judge.go",
		old:  "return Forked\n}", new: "return Behind\n}",
	},
	{
		name: "fork-heeded", breaks: Liveness, script: "TestCopyOfAStoppedNodeStopsNobody", maskedByPast: true,
		file: "storage/identity/judge.go",
		old:  "return Forked\n}", new: "return Sound\n}",
	},
	{
		name: "fork-taken-for-an-old-disk", breaks: Liveness, script: "TestCopyOfAStoppedNodeStopsNobody",
		file: "storage/identity/judge.go",
		old:  "case id.tookPartOnlyIn(e.marks()):", new: "case true:",
	},
	{
		name: "fork-of-a-running-volume-unseen", breaks: Liveness, script: "TestCopyOfAStoppedNodeStopsNobody",
		file: "storage/identity/judge.go",
		old:  "i+1 < len(id.Runs) && t.has(id.end(i))", new: "t.has(Mark{Disk: id.Disk, Boot: id.Runs[i].Boot})",
	},
	{
		name: "fork-feared-of-an-old-disk", breaks: NoPanic, script: "TestOldDiskIsSeenOnlyByANewOne", maskedByWords: true,
		file: "storage/identity/judge.go",
		old:  "case id.tookPartOnlyIn(e.marks()):", new: "case false:",
	},
	{
		name: "fork-feared-of-an-empty-node", breaks: NoPanic, script: "TestEmptyNodeGoesBackAndItsWitnessRestarts", maskedByWords: true,
		file: "storage/identity/judge.go",
		old:  "e.Passed && e.Empty", new: "false",
	},
	{
		name: "fork-feared-of-an-idle-run", breaks: Liveness, script: "TestCopyThatNeverServedNeedsNoOperator",
		file: "storage/identity/judge.go",
		old:  "!slices.ContainsFunc(e.Trail, lack):", new: "false:",
	},
	{
		name: "fork-feared-of-a-later-mark", breaks: NoPanic, script: "TestStrangerSawFurtherThanTheVoters", maskedByWords: true,
		file: "storage/identity/judge.go",
		old:  "e.Passed && !skipped &&", new: "false &&",
	},
	{
		name: "fork-skipped-node-heeded", breaks: RightResults, script: "TestCopyThatDidWithoutOverrulesNobody", maskedByPast: true,
		file: "storage/identity/judge.go",
		old:  "case !lacks && !skipped:", new: "case !lacks:",
	},
	{
		name: "fork-given-up-witness-heeded", breaks: SameEntries, script: "TestOperatorChoosesTheOriginalsThatHadNotServed", maskedByPast: true,
		file: "storage/identity/judge.go",
		old:  "case slices.Contains(id.GivenUp, e.From):", new: "case false:",
	},
	{
		name: "fork-of-an-empty-original-unseen", breaks: SameEntries, script: "TestCopyMeetsAMemberThatIsNewer", maskedByPast: true,
		file: "storage/identity/judge.go",
		old:  " && !id.provenSince(e.marks())", new: "",
	},
	{
		name: "fork-run-not-noted", breaks: SameEntries, seeds: ForkSeeds,
		file: "engine/shard/doubt.go",
		old:  "len(unmet) > 0 || !d.env.Identity.TakesPart()", new: "false",
	},
	{
		name: "fork-chosen-by-a-third-node", breaks: SameEntries, script: "TestLaggingNodeDoesNotChoose",
		file: "engine/shard/inquiry.go",
		old:  "case len(early) > 0:", new: "case false:",
	},
	{
		name: "fork-follows-a-new-member", breaks: SameEntries, script: "TestCopyMeetsAMemberThatIsNewer", maskedByPast: true,
		file: "engine/shard/vouch.go",
		old:  "d.vouched || d.active ||", new: "true ||",
	},
	{
		name: "fork-vouched-for-by-an-empty-disk", breaks: SameEntries, script: "TestCopyMeetsAMemberThatIsNewerAndAnEmptyDisk", maskedByPast: true,
		file: "engine/shard/vouch.go",
		old:  " && d.env.Peers.Mark(m.ID.Node()).Disk == m.Disk", new: "",
	},
	{
		name: "fork-fits-a-new-members-log", breaks: SyncedOnMajority, script: "TestCopyWithALongerLogAcknowledgesNothingToNewMembers",
		file: "engine/shard/stranger.go", maskedByComparison: true,
		old: "return m.Type == pb.MsgApp &&", new: "return m.Type == pb.MsgApp && false &&",
	},
	{
		name: "missed-move-waits-for-a-drained-node", breaks: Liveness, script: "TestReplicaThatMissedAMoveWaitsForNoDrainedNode",
		file: "engine/shard/roster.go",
		old:  "off := n.Draining &&", new: "off := false &&",
	},
	{
		name: "fork-overwritten-by-a-snapshot", breaks: SameEntries, script: "TestCopyMeetsAMemberThatIsNewer", maskedByPast: true,
		file: "engine/core/replace.go",
		old:  "case s.replica != nil && s.replica.MayHaveForked(id), id", new: "case id",
	},
	{
		name: "fork-overwritten-by-a-new-replica", breaks: SameEntries, script: "TestCopiesThatHadAnEmptyDiskLeaveTheRealOneAlone", maskedByPast: true,
		file: "engine/shard/vouch.go",
		old:  " || next != r.state.Replica", new: "",
	},
	{
		name: "fork-asks-while-a-third-is-down", breaks: Liveness, script: "TestReturnOfASkippedNodeStopsNoShardThatServes",
		file: "engine/core/doubt.go",
		old:  "c.Trusted() && stopsShards", new: "stopsShards && false",
	},
	{
		name: "fork-cleared-before-a-skipped-node", breaks: SameEntries, script: "TestCopyOwnsUpToNoNodeThatItDidWithout", maskedByPast: true,
		file: "engine/liveness/table.go",
		old:  "t.identity.Fails(h.Witnessed)", new: "t.identity.Lacks(h.Witnessed)",
	},
	{
		name: "fork-feared-of-a-lost-idle-run", breaks: NoPanic, script: "TestOldDiskOwnsUpToTheIdleRunsThatItLost", maskedByWords: true,
		file: "storage/identity/trail.go",
		old:  "maxIdle = 8", new: "maxIdle = 0",
	},
	{
		name: "fork-fits-a-member-on-another-disk", breaks: SyncedOnMajority, script: "TestCopyThatMovedItsShardAcknowledgesNothingToNewMembers",
		file: "engine/shard/stranger.go", maskedByComparison: true,
		old: "if !r.isStranger(from) {", new: "if _, is := r.state.Group.Member(from); is || !r.isStranger(from) {",
	},
	{
		name: "fork-fits-a-member-that-seems-removed", breaks: SyncedOnMajority, script: "TestCopyThatMovedItsShardAcknowledgesNothingToNewMembers",
		file: "engine/shard/stranger.go", maskedByComparison: true,
		old: "if !r.isStranger(from) {", new: "if !r.isStranger(from) || r.state.Group.Removed(from) {",
	},
	{
		name: "fork-of-a-stranger-overwrites-a-real-replica", breaks: SameEntries, script: "TestMemberThatACopyAddedOverrulesNobody", maskedByPast: true,
		file: "engine/shard/stranger.go",
		old:  "r.askReferees(from) ||", new: "",
	},
	{
		name: "fork-of-a-stranger-takes-the-fast-path", breaks: SameEntries, script: "TestMemberThatACopyAddedLeadsTheSameTerm",
		file: "engine/shard/replica.go",
		old:  "m.From == uint64(r.raft.Leader()) ||", new: "true ||",
	},
	{
		name: "fork-forgotten-with-its-witness", breaks: SameEntries, script: "TestCopyWaitsForAWitnessThatHasLeftItsShard", maskedByPast: true,
		file: "engine/shard/inquiry.go",
		old:  "q.asking && q.estranged(m)", new: "false",
	},
	{
		name: "leave-outlasts-the-absence", breaks: Liveness, script: "TestLeaveToDoWithoutANodeEndsWithItsReturn",
		file: "engine/core/doubt.go",
		old:  "if slices.ContainsFunc(d.waived, c.peers.Live)", new: "if false",
	},
	{
		name: "fork-of-new-disks-overwrites", breaks: SameEntries, script: "TestLastRealReplicaWithstandsACopysNewMembers",
		file: "engine/core/replace.go", maskedByComparison: true,
		old: "s.replica != nil && s.replica.Withstands(", new: "false && s.replica.Withstands(",
	},
	{
		name: "fork-of-new-disks-deletes", breaks: SameEntries, script: "TestCopyThatMeetsOnlyNewDisksKeepsItsHistory",
		file: "engine/core/receive.go",
		old:  "!s.replica.Withstands(owner, from)", new: "(true || !s.replica.Withstands(owner, from))",
	},
	{
		name: "fork-of-a-common-member-unseen", breaks: SameEntries, script: "TestMemberThatBothHistoriesAddedStaysApart",
		file: "engine/shard/compare.go",
		old:  "return len(r.state.terms) > 0", new: "return false",
	},
	{
		name: "fork-vouched-for-by-a-skipped-voter", breaks: SameEntries, script: "TestOutrunCopyFollowsNoVoterThatItDidWithout", maskedByWait: true,
		file: "engine/shard/archive.go",
		old:  "r.state.archived == 0 ||", new: "true ||",
	},
	{
		name: "fork-leaves-a-false-goal", breaks: Liveness, script: "TestLastRealReplicaWithstandsACopysNewMembers",
		file: "engine/shard/replica.go", maskedByComparison: true,
		old: "r.forgetFalseGoal()", new: "",
	},
}
