package sim

func init() { plantedBugs = append(plantedBugs, plantedFollowUpBugs...) }

var plantedFollowUpBugs = []plantedBug{
	{
		name: "follow-up-done-again", breaks: FollowUpsOnce, seeds: FollowUpSeeds,
		file: "engine/owner/followup_target.go",
		old:  "isNext := theirs == mark", new: "isNext := theirs == mark || number == mark.Number",
	},
	{
		name: "mark-not-logged", breaks: FollowUpsOnce, seeds: FollowUpSeeds,
		file: "engine/owner/followup_target.go",
		old:  "o.logPrivate(followup.MarkKey(line), mark.Append(o.env.privateHead))", new: "",
	},
	{
		name: "mark-not-read", breaks: FollowUpsOnce, seeds: FollowUpSeeds,
		file: "engine/owner/followup_target.go",
		old:  "known || tg.allMarks", new: "known || tg.marks != nil",
	},
	{
		name: "mark-read-late-goes-back", breaks: FollowUpsOnce, seeds: FollowUpSeeds,
		file: "engine/owner/followup_target.go",
		old:  "known := tg.marks[source]; !known {", new: "known := tg.marks[source]; !known || true {",
	},
	{
		name: "delivery-acknowledged-before-commit", breaks: FollowUpsOnce, seeds: FollowUpSeeds,
		file: "engine/owner/followup_target.go",
		old:  "o.replyOnCommit(t, delivered(", new: "o.reply(t, delivered(",
	},
	{
		name: "follow-up-sent-before-commit", breaks: FollowUpsOnce, seeds: FollowUpSeeds,
		file: "engine/followup/delivery.go",
		old:  "i < len(l.items) && l.items[i].Number <= q.committed", new: "i < len(l.items) && l.items[0].Number <= q.committed",
	},
	{
		name: "follow-up-of-a-failed-write", breaks: FollowUpsOnce, seeds: FollowUpSeeds,
		file: "engine/owner/evaluate.go",
		old:  " || !applies", new: " || !applies && false",
	},
	{
		name: "follow-up-in-a-later-entry", breaks: FollowUpsOnce, seeds: FollowUpSeeds,
		file: "engine/owner/pending.go",
		old:  "o.pending.joining = true", new: "",
	},
	{
		name: "follow-up-passed-over", breaks: FollowUpOrder, seeds: FollowUpSeeds,
		file: "engine/owner/followup_target.go",
		old:  "d.FollowUps[i:]) {", new: "d.FollowUps[i:]) && t.answered() {",
	},
	{
		name: "queue-in-order-of-slots", breaks: FollowUpOrder, seeds: FollowUpSeeds,
		file: "engine/followup/queue.go",
		old:  "cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(b.Slot, a.Slot))", new: "cmp.Compare(b.Slot, a.Slot)",
	},
	{
		name: "queue-forgotten-by-a-new-owner", breaks: FollowUpsOnce, seeds: FollowUpSeeds,
		file: "engine/shard/ownership.go",
		old:  "Private: o.state.Private", new: "Private: false",
	},
	{
		name: "queue-forgotten-in-a-summary", breaks: FollowUpsOnce, seeds: FollowUpSeeds,
		file: "engine/shard/summary.go",
		old:  "codec.AppendBool(buf, s.Private)", new: "codec.AppendBool(buf, false)",
	},
	{
		name: "new-slot-not-counted", breaks: FollowUpsOnce, seeds: FollowUpSeeds,
		file: "engine/owner/followup_source.go",
		old:  "if s.queue.Slots() != slots {", new: "if s.queue.Slots() < slots {",
	},
	{
		name: "failed-delivery-not-retried", breaks: Liveness, seeds: FollowUpSeeds,
		file: "engine/owner/followup_source.go",
		old:  "s.queue.Retry()", new: "",
	},
	{
		name: "follow-up-ahead-of-its-write", breaks: WholeCuts, seeds: FollowUpSeeds,
		file: "engine/owner/followup_target.go",
		old:  "o.notBefore = max(o.notBefore, d.Numbers[n-1])", new: "",
	},
	{
		name: "slot-given-up-ahead-of-the-target", breaks: WholeCuts, seeds: FollowUpSeeds,
		file: "engine/owner/followup_source.go",
		old:  "o.notBefore = max(o.notBefore, done.GetTime())", new: "",
	},
	{
		name: "refused-follow-up-dropped", breaks: FollowUpsOnce, seeds: FollowUpSeeds,
		file: "engine/owner/followup_target.go",
		old:  "done = tg.refuse(t, encoded, err);", new: "done = true;",
	},
	{
		name: "follow-up-not-noted", breaks: TrueRefusals, seeds: FollowUpSeeds,
		file: "engine/owner/notes.go",
		old:  "o.note(once.FollowUpOf(client, seq), seq)", new: "",
	},
	{
		name: "refused-follow-up-not-noted", breaks: TrueRefusals, seeds: FollowUpSeeds,
		file: "engine/owner/followup_target.go",
		old:  "err); done {", new: "err); false {",
	},
	{
		name: "more-cleared-than-was-read", breaks: RefusedKept, seeds: FollowUpSeeds,
		file: "engine/owner/followup_refused.go",
		old:  "for through = min(through, l.last);", new: "for through = l.last;",
	},
	{
		name: "follow-ups-left-out-of-the-fingerprint", breaks: AnswersAgree, seeds: FollowUpSeeds,
		file: "model/call/brief.go",
		old:  "b.text[b.keyAt:])", new: "b.text[b.keyAt:b.opsEnd])",
	},
	{
		name: "receipt-not-logged", breaks: LossesListed, seeds: FollowUpSeeds,
		file: "engine/followup/delivery.go",
		old:  "needsReceipt: i == n-1", new: "needsReceipt: i == n",
	},
	{
		name: "spent-slots-sent-again", breaks: FollowUpsOnce, seeds: FollowUpSeeds,
		file: "engine/followup/delivery.go",
		old:  "l.items[0].Number <= receipt.Through {", new: "l.items[0].Number == receipt.Through {",
	},
	{
		name: "marks-compared-by-number", breaks: FollowUpsOnce, seeds: RecoveredFollowUpSeeds,
		file: "engine/followup/delivery.go",
		old:  "if ours != mark {", new: "if ours != mark && n == 0 {",
	},
	{
		name: "doubtful-follow-up-sent", breaks: FollowUpsOnce, seeds: RecoveredFollowUpSeeds,
		file: "engine/followup/reconcile.go",
		old:  "item.Term < firstTerm && item.Term != foreign.Term", new: "item.Term < firstTerm && item.Term > foreign.Term",
	},
	{
		name: "new-follow-up-doubted", breaks: LossesListed, seeds: RecoveredFollowUpSeeds,
		file: "engine/followup/reconcile.go",
		old:  "item.Term < firstTerm && item.Term != foreign.Term", new: "item.Term != foreign.Term",
	},
	{
		name: "done-follow-up-sent-after-a-recovery", breaks: FollowUpsOnce, seeds: RecoveredFollowUpSeeds,
		file: "engine/followup/reconcile.go",
		old:  "l.items[0].Term == foreign.Term &&", new: "l.items[0].Term > foreign.Term &&",
	},
	{
		name: "missing-follow-ups-not-listed", breaks: LossesListed, seeds: RecoveredFollowUpSeeds,
		file: "engine/owner/followup_target.go",
		old:  "if !tg.listMissing(t, mark.Gap(theirs, d)) {", new: "if false {",
	},
	{
		name: "orphans-not-listed", breaks: LossesListed, seeds: RecoveredFollowUpSeeds,
		file: "engine/owner/followup_reconcile.go",
		old:  "s.refused.add(&api.RefusedFollowUp{Gap: gap, Reason: \"these", new: "_ = (&api.RefusedFollowUp{Gap: gap, Reason: \"these",
	},
	{
		name: "idle-pairs-not-reconciled", breaks: LossesListed, seeds: RecoveredFollowUpSeeds,
		file: "engine/owner/followup_reconcile.go",
		old:  "for _, target := range targets {\n\t\ts.reconcileWith(target)\n\t}", new: "defer s.answerReconciled()",
	},
	{
		name: "doubtful-follow-up-stays-queued", breaks: Liveness, seeds: RecoveredFollowUpSeeds,
		file: "engine/owner/followup_reconcile.go",
		old:  "s.owner.logBlank(followup.SlotKey(s.queue.Withdraw(target)))", new: "s.queue.Withdraw(target)",
	},
	{
		name: "delivery-not-relayed", breaks: Liveness, script: "TestFollowUpsGoRoundACutToAStranger",
		file: "engine/route/search.go",
		old:  "r.relay = from", new: "",
	},
}
