package sim

func init() { plantedBugs = append(plantedBugs, plantedPartBugs...) }

var plantedPartBugs = []plantedBug{
	{
		name: "answer-before-the-commits", breaks: AllOrNothing, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/parts_ends.go",
		old:  "e.owner.tasks.setAside(t)", new: "write.decider = nil\n\te.owner.answerOnCommit(t, answer)",
	},
	{
		name: "retry-answered-before-the-commits", breaks: AllOrNothing, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/write.go",
		old:  " || found.Record != nil && o.awaitsCommits(t)", new: "",
	},
	{
		name: "look-up-answered-before-the-commits", breaks: AllOrNothing, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/read.go",
		old:  "!o.awaitsCommits(t)", new: "true",
	},
	{
		name: "new-owner-forgets-open-commits", breaks: AllOrNothing, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/followup.go",
		old:  "o.parts.ends.start(found)", new: "",
	},
	{
		name: "vote-without-its-time", breaks: WholeCuts, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/parts_attempt.go",
		old:  "o.notBefore = max(o.notBefore, done.Time)", new: "",
	},
	{
		name: "vote-before-its-commit", breaks: AllOrNothing, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/parts_vote.go",
		old:  "held.entry <= o.pending.applied", new: "true",
	},
	{
		name: "ask-keeps-the-attempt", breaks: AllOrNothing, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/parts_attempt.go",
		old:  "h.byLock[name]; p == nil {", new: "h.byLock[name]; p == nil || isNeeded {",
	},
	{
		name: "release-frees-any-lock", breaks: AllOrNothing, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/parts_vote.go",
		old:  "held.is(followup.ShardOf(line), end.Lock)", new: "held != nil && held.Home == followup.ShardOf(line)",
	},
	{
		name: "read-ignores-a-lock", breaks: AllOrNothing, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/read.go",
		old:  " || o.mayBeLocked(brief.KeyID)", new: "",
	},
	{
		name: "read-passes-a-pending-end", breaks: AllOrNothing, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/parts_waiters.go",
		old:  "o.parts.locks.records[key.Hash] != nil ||", new: "o.parts.locks.on(key.Hash) != nil ||",
	},
	{
		name: "write-ignores-a-lock", breaks: LocksHold, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/evaluate.go",
		old:  "o.parts != nil && o.meetsLock(t, brief.KeyID)", new: "false",
	},
	{
		name: "follow-up-ignores-a-lock", breaks: LocksHold, seeds: FollowUpSeeds + partSeeds + InFormat9,
		file: "engine/owner/followup_target.go",
		old:  "o.meetsLock(t, head.id)", new: "false",
	},
	{
		name: "home-ignores-a-lock", breaks: LocksHold, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/parts_home.go",
		old:  "on(brief.KeyID.Hash); held != nil", new: "on(brief.KeyID.Hash); held != nil && a == nil",
	},
	{
		name: "erasure-ignores-a-lock", breaks: LocksHold, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/expiry.go",
		old:  " && !o.isLocked(h.id)", new: "",
	},
	{
		name: "locks-forgotten-in-a-summary", breaks: LocksHold, seeds: FollowUpSeeds + partSeeds,
		file: "engine/shard/summary.go",
		old:  "private == privateWithLocks", new: "false",
	},
	{
		name: "old-lock-never-asked-about", breaks: Liveness, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/parts_asks.go",
		old:  "if o.isOverdue(held.askedAt) {", new: "if false {",
	},
	{
		name: "commit-leaves-no-trail", breaks: RecordOrder, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/parts_vote.go",
		old:  "o.parts.trails.leave(end, held.Home)", new: "",
	},
	{
		name: "prepare-passes-the-shards-own-queue", breaks: RecordOrder, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/parts_trails.go",
		old:  "} else if home == o.shard {", new: "} else {",
	},
	{
		name: "new-owner-forgets-the-deferred", breaks: Liveness, seeds: FollowUpSeeds + partSeeds,
		file: "engine/owner/parts.go",
		old:  "p.deferred.start(deferred)", new: "p.deferred.slots = slotsOf(deferred)",
	},
	{
		name: "lockless-commit-not-listed", breaks: LossesListed, seeds: RecoveredFollowUpSeeds + partSeeds,
		file: "engine/owner/parts_vote.go",
		old:  "return tg.refuseNoted(t, line, encoded, []byte(end.Client), end.Seq, errLockLost)", new: "return true",
	},
}
