package sim

func init() { plantedBugs = append(plantedBugs, plantedFollowUpBugs...) }

var plantedFollowUpBugs = []plantedBug{
	{
		name: "follow-up-done-again", breaks: FollowUpsOnce, followUps: true,
		file: "engine/owner/followup_target.go",
		old:  "if number <= marks[d.Source] {", new: "if number < marks[d.Source] {",
	},
	{
		name: "mark-not-logged", breaks: FollowUpsOnce, followUps: true,
		file: "engine/owner/followup_target.go",
		old:  "if marks[d.Source] != before {", new: "if marks[d.Source] < before {",
	},
	{
		name: "mark-not-read", breaks: FollowUpsOnce, followUps: true,
		file: "engine/owner/followup_target.go",
		old:  "known || f.allMarks", new: "known || f.marks != nil",
	},
	{
		name: "mark-read-late-goes-back", breaks: FollowUpsOnce, followUps: true,
		file: "engine/owner/followup_target.go",
		old:  "max(f.marks[source], mark)", new: "mark",
	},
	{
		name: "delivery-acknowledged-before-commit", breaks: FollowUpsOnce, followUps: true,
		file: "engine/owner/followup_target.go",
		old:  "o.replyOnCommit(t, &api.Response{Response: &api.Response_Delivered", new: "o.reply(t, &api.Response{Response: &api.Response_Delivered",
	},
	{
		name: "follow-up-sent-before-commit", breaks: FollowUpsOnce, followUps: true,
		file: "engine/followup/queue.go",
		old:  "n < len(l.items) && l.items[n].Number <= q.committed", new: "n < len(l.items)",
	},
	{
		name: "follow-up-of-a-failed-write", breaks: FollowUpsOnce, followUps: true,
		file: "engine/owner/write.go",
		old:  " || !applies", new: " || !applies && false",
	},
	{
		name: "follow-up-in-a-later-entry", breaks: FollowUpsOnce, followUps: true,
		file: "engine/owner/pending.go",
		old:  "o.pending.joining = true", new: "",
	},
	{
		name: "follow-up-passed-over", breaks: FollowUpOrder, followUps: true,
		file: "engine/owner/followup_target.go",
		old:  "d.FollowUps[i:]) {\n\t\t\t\tbreak", new: "d.FollowUps[i:]) && t.answered() {\n\t\t\t\tbreak",
	},
	{
		name: "queue-in-order-of-slots", breaks: FollowUpOrder, followUps: true,
		file: "engine/followup/queue.go",
		old:  "cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(b.Slot, a.Slot))", new: "cmp.Compare(b.Slot, a.Slot)",
	},
	{
		name: "queue-forgotten-by-a-new-owner", breaks: FollowUpsOnce, followUps: true,
		file: "engine/shard/ownership.go",
		old:  "Private: o.state.Private", new: "Private: false",
	},
	{
		name: "queue-forgotten-in-a-summary", breaks: FollowUpsOnce, followUps: true,
		file: "engine/shard/summary.go",
		old:  "s.Private = r.More() && r.Bool()", new: "",
	},
	{
		name: "new-slot-not-counted", breaks: FollowUpsOnce, followUps: true,
		file: "engine/owner/followup_source.go",
		old:  "if queue.Slots() != slots {", new: "if queue.Slots() < slots {",
	},
	{
		name: "failed-delivery-not-retried", breaks: Liveness, followUps: true,
		file: "engine/owner/followup_source.go",
		old:  "f.queue.Retry()", new: "",
	},
	{
		name: "follow-up-ahead-of-its-write", breaks: WholeCuts, followUps: true,
		file: "engine/owner/followup_target.go",
		old:  "o.notBefore = max(o.notBefore, last)", new: "",
	},
	{
		name: "slot-given-up-ahead-of-the-target", breaks: WholeCuts, followUps: true,
		file: "engine/owner/followup_source.go",
		old:  "o.notBefore = max(o.notBefore, done.Time)", new: "",
	},
	{
		name: "refused-follow-up-dropped", breaks: FollowUpsOnce, followUps: true,
		file: "engine/owner/followup_target.go",
		old:  "return o.refuseFollowUp(t, queued, err)", new: "return true",
	},
	{
		name: "more-cleared-than-was-read", breaks: RefusedKept, followUps: true,
		file: "engine/owner/followup_refused.go",
		old:  "f.cleared < min(through, f.refused); {", new: "f.cleared < f.refused; {",
	},
	{
		name: "follow-ups-left-out-of-the-fingerprint", breaks: AnswersAgree, followUps: true,
		file: "model/call/brief.go",
		old:  "b.text[b.keyAt:])", new: "b.text[b.keyAt:b.opsEnd])",
	},
}
