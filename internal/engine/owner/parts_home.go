package owner

import (
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/lock"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
)

// home is the role of an owner that makes attempts at its shard's writes with parts, and decides them.
type home struct {
	owner *Owner
	// Both of these have every attempt that is under way. The first has them by number.
	attempts map[uint64]*attempt
	byClient map[once.ClientKey][]*attempt
	// byLock has their parts by the locks that those have, or have asked for. No other lock can be committed any more.
	byLock map[lock.Name]*part
	// silent has the shards that have left a prepare unanswered, and stuck the hashes of the keys whose locks wait for a silent home.
	silent map[uint32]bool
	stuck  map[uint64]bool
}

func newHome(o *Owner) home {
	return home{
		owner: o, attempts: map[uint64]*attempt{}, byClient: map[once.ClientKey][]*attempt{},
		byLock: map[lock.Name]*part{}, silent: map[uint32]bool{}, stuck: map[uint64]bool{},
	}
}

// evaluateWithParts is evaluate for a write with parts. The task comes here once to begin an attempt, and again with the votes.
func (o *Owner) evaluateWithParts(t *task) {
	if !o.awaitFollowUps(t) {
		return
	}
	h, brief := &o.needParts().home, t.call.Brief()
	a := h.attemptAt(brief)
	switch {
	case a != nil && a.failure != nil:
		h.decide(t, a, nil, nil)
	case a != nil && !a.isReady():
		h.await(t, a)
	default:
		if h.evaluateOwn(t, a); t.answered() && a != nil {
			h.abandon(a, nil) // The task may have been refused without a decision.
		}
	}
}

func (h *home) attemptAt(write *call.Brief) *attempt {
	for _, a := range h.byClient[write.ClientID] {
		if a.seq == write.Seq && a.fingerprint == write.Fingerprint {
			return a
		}
	}
	return nil
}

// evaluateOwn deals with the write's own record. If a is nil, it begins an attempt, unless the write
// could not apply as that record is now: such a write fails at once, and locks nothing.
func (h *home) evaluateOwn(t *task, a *attempt) {
	o, brief := h.owner, t.call.Brief()
	then := t.call.FollowUps(o.env.then[:0])
	if !o.followUps.source.mayQueue(t, then) {
		return
	}
	if held := o.parts.locks.on(brief.KeyID.Hash); held != nil {
		h.meetOwnLock(t, a, held)
		return
	}
	if o.holdsBackOwn(t, then) {
		return
	}
	own, ok := o.headOf(brief.Key(), brief.KeyID)
	if !ok {
		o.loadHead(own, t)
		return
	}
	if o.eraseIfExpired(own); a == nil {
		if _, err := o.env.evaluator.Evaluate(own.latest, brief.Ops(), o.times(), o.applied.Lineage); err == nil {
			h.begin(t)
			return
		}
	}
	h.decide(t, a, own, then)
}

// meetOwnLock is for a write whose own record is locked. If the write is the older, it does not wait with its attempt.
func (h *home) meetOwnLock(t *task, a *attempt, held *heldLock) {
	locks, brief := &h.owner.parts.locks, t.call.Brief()
	write := lock.Write{Seq: brief.Seq, ClientHash: api.HashOf(string(brief.Client())), Home: h.owner.shard}
	switch {
	case locks.isStuck(held):
		h.owner.answer(t, held.refusal())
	case a != nil:
		h.await(t, a)
		locks.awaitOwn(a, held, write)
	case write.Compare(held.Write) < 0 && !locks.isInDoubt(held):
		h.begin(t)
	default:
		locks.awaitEnd(t, held)
	}
}

func (h *home) await(t *task, a *attempt) {
	if h.owner.setAside(t, len(a.tasks)) {
		a.tasks = append(a.tasks, t)
	}
}

// resumeTasks has the write judged again.
func (h *home) resumeTasks(a *attempt) {
	waiting := a.tasks
	a.tasks = nil
	for _, t := range waiting {
		h.owner.resume(t)
	}
}

// decide logs the write's own effect, its completion record and the ends of its locks, in one entry.
// Own is the head of the write's own record, or nil if a part has failed. Without an attempt, the own condition fails.
func (h *home) decide(t *task, a *attempt, own *head, then [][]byte) {
	o, brief := h.owner, t.call.Brief()
	decided := entry.Write{Client: brief.Client(), Seq: brief.Seq}
	decided.Fingerprint = brief.Fingerprint
	var number uint64
	o.inOneEntry(func() {
		var applies bool
		var emptied *record.Effect
		if own == nil {
			decided.Answer = api.AppendMessage(nil, a.failure)
		} else if applies, emptied = o.takeEffect(brief.Ops(), own, &decided); applies {
			decided.Answer = api.AppendMessage(slices.Clip(decided.Answer), a.results())
		}
		answer := withPartsRefilled(decided.Answer, t.call)
		decided.Answer = once.Label(decided.Answer, brief.Key(), max(o.erasedAt, brief.Seq)-brief.Seq, t.call.Sender != 0)
		number = o.add(&decided)
		if emptied != nil {
			o.erase(own, emptied, nil)
		}
		if applies {
			o.followUps.source.add(brief, then)
			o.parts.ends.commit(a, t, answer, o.followUps.source.queue.Last()+1-uint64(len(then)))
		} else {
			o.answerOnCommit(t, answer)
		}
		if a != nil {
			h.forget(a, applies)
		}
	})
	o.recent.Add(brief.ClientID, brief.Seq, number, decided.Completion, &o.env.Records)
	o.env.Stats.Decided++
	client := brief.ClientID
	if a != nil {
		h.resumeTasks(a)
	}
	h.clientRecorded(client)
	o.releaseHeld(client)
}

// results returns the part of an answer that the votes make.
func (a *attempt) results() *api.Answer {
	answer := &api.Answer{With: make([]*api.PartResults, len(a.parts))}
	for i, p := range a.parts {
		answer.With[i] = p.vote
	}
	return answer
}

// withPartsRefilled returns a recorded answer as a call is to get it.
func withPartsRefilled(encoded []byte, c *call.Call) []byte {
	if c.Brief().Kind != call.WriteWith {
		return encoded
	}
	answer := call.DecodeAnswer(encoded)
	refillParts(answer, c)
	return api.AppendMessage(nil, answer)
}

func refillParts(answer *api.Answer, c *call.Call) {
	if c.Brief().Kind == call.WriteWith {
		answer.RefillParts(c.Request().GetWrite())
	}
}

// clientRecorded follows each completion record. It ends the client's attempts: their ids may now be shut out, and their votes out of date.
func (h *home) clientRecorded(client once.ClientKey) {
	for _, a := range slices.Clone(h.byClient[client]) {
		h.abandon(a, nil)
	}
}

// abandon ends an attempt without a decision, unless it has ended already. Its tasks get the refusal.
// If that is nil they are judged again, and may begin another attempt.
func (h *home) abandon(a *attempt, refusal *api.Response) {
	if a.ended {
		return
	}
	h.forget(a, false)
	if refusal == nil {
		h.resumeTasks(a)
		return
	}
	for _, t := range a.tasks {
		h.owner.reply(t, refusal.CloneVT())
	}
}

// shutOut follows a verdict that keeps a write from applying, and that records nothing. Any other copy of the write is judged again.
func (h *home) shutOut(write *call.Brief) {
	if a := h.attemptAt(write); a != nil {
		h.abandon(a, nil)
	}
}

// forget ends an attempt, and releases its locks unless their commits are queued.
func (h *home) forget(a *attempt, committed bool) {
	for i := range a.parts {
		if p := &a.parts[i]; committed {
			delete(h.byLock, p.name())
		} else {
			h.giveUp(p)
		}
	}
	a.ended = true
	delete(h.attempts, a.number)
	h.byClient[a.client] = slices.DeleteFunc(h.byClient[a.client], func(other *attempt) bool { return other == a })
	if len(h.byClient[a.client]) == 0 {
		delete(h.byClient, a.client)
	}
}

func (h *home) tick() {
	for _, number := range slices.Sorted(maps.Keys(h.attempts)) {
		if a := h.attempts[number]; a != nil {
			h.tend(a)
		}
	}
}
