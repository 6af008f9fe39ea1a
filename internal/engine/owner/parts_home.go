package owner

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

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
	// failing has the shards whose last prepare got no vote. An attempt prepares there first and alone,
	// so that the retries of a write that can't succeed do not keep locking its other records.
	failing map[uint32]bool
}

// attempt is one try at getting the votes for a write.
type attempt struct {
	number           uint64
	began            time.Duration
	client           once.ClientKey
	seq, fingerprint uint64
	parts            []part
	// awaited counts the prepares that are on their way.
	awaited int
	// failure is set by the first "no".
	failure *api.Answer
	// tasks has the copies of the write that wait for the votes.
	tasks []*task
}

type part struct {
	// prepare is also what the part's commit carries.
	prepare *api.QueuedFollowUp
	shard   uint32
	sent    bool
	// vote is set once the part has its lock.
	vote *api.PartResults
}

func newHome(o *Owner) home {
	return home{owner: o, attempts: map[uint64]*attempt{}, byClient: map[once.ClientKey][]*attempt{}, failing: map[uint32]bool{}}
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
	case a != nil && a.awaited > 0:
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
		if a != nil {
			o.parts.locks.contest(held, lock.Wanted(a.parts[0].prepare, o.shard))
		}
		o.parts.locks.awaitEnd(t, held)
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

func (h *home) begin(t *task) {
	o, brief, write := h.owner, t.call.Brief(), t.call.Request().GetWrite()
	if !o.setAside(t) {
		return
	}
	o.env.lastAttempt = max(o.env.lastAttempt+1, o.env.Now.Cluster)
	a := &attempt{
		number: o.env.lastAttempt, began: o.env.Now.Mono, client: brief.ClientID, seq: brief.Seq, fingerprint: brief.Fingerprint,
		parts: make([]part, len(write.With)), tasks: []*task{t},
	}
	for i, p := range write.With {
		// The request goes back to its maker with the answer, and the prepares may outlast that.
		p, hash := p.CloneVT(), api.HashOf(p.Key)
		a.parts[i].shard = api.ShardOfHash(hash, o.env.Shards)
		a.parts[i].prepare = &api.QueuedFollowUp{
			Client: strings.Clone(write.Client), Seq: write.Seq, FollowUp: &api.FollowUp{Key: p.Key, Ops: p.Ops},
			Lock: lock.Name{Term: o.applied.Term, Attempt: a.number, KeyHash: hash}.Message(),
		}
	}
	h.attempts[a.number], h.byClient[a.client] = a, append(h.byClient[a.client], a)
	o.env.Stats.Attempts++
	h.prepare(a)
}

// prepare sends an attempt's prepares to the failing shards. If there are none left to send there, it sends the rest.
func (h *home) prepare(a *attempt) {
	o := h.owner
	cautious := slices.ContainsFunc(a.parts, func(p part) bool { return !p.sent && h.failing[p.shard] })
	for i := range a.parts {
		if p := &a.parts[i]; !p.sent && (!cautious || h.failing[p.shard]) {
			p.sent, a.awaited = true, a.awaited+1
			o.env.Deliver(&api.Delivery{Source: o.shard, Target: p.shard, Term: o.applied.Term, Prepare: p.prepare}, o)
		}
	}
}

func (h *home) await(t *task, a *attempt) {
	if h.owner.setAside(t) {
		a.tasks = append(a.tasks, t)
	}
}

// takeVote takes the response to a prepare.
func (h *home) takeVote(d *api.Delivery, response *api.Response) {
	o, done := h.owner, response.GetDelivered()
	if done != nil {
		o.notBefore = max(o.notBefore, done.Time)
		delete(h.failing, d.Target)
	}
	a := h.attempts[d.Prepare.Lock.Attempt]
	if a == nil {
		if done.GetVote() != nil {
			o.parts.ends.release(d.Target, lock.NameOf(d.Prepare.Lock))
		}
		return
	}
	index := slices.IndexFunc(a.parts, func(p part) bool { return p.prepare == d.Prepare })
	switch a.awaited--; {
	case done != nil && done.Vote != nil:
		a.parts[index].vote = done.Vote
	case a.failure != nil:
	case done != nil:
		a.failure = lock.Failure(uint32(index), done.FailedOp, done.Current)
	default:
		h.failing[d.Target] = true
		h.abandon(a, noVote(index, d.Target, response.GetAnswer()))
		return
	}
	if a.failure == nil && a.awaited == 0 {
		h.prepare(a)
	}
	if a.failure != nil || a.awaited == 0 {
		h.resumeTasks(a)
	}
}

// noVote returns the answer to a write whose prepare was refused. The refusal is nil if there was no response in time.
func noVote(index int, shard uint32, refusal *api.Answer) *api.Answer {
	// The client has reached the right node, and any cause such as NO_OWNER would send it to another.
	cause := api.Cause_LOCKED
	if refusal.GetCause() == api.Cause_OVERLOADED {
		cause = api.Cause_OVERLOADED
	}
	reason := cmp.Or(refusal.GetReason(), "the record is busy, or the shard has no owner")
	return api.Refusal(cause, fmt.Sprintf("with[%d] could not be locked in shard %d: %s", index, shard, reason))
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
			o.parts.ends.commit(a, t, answer)
		} else {
			o.answerOnCommit(t, answer)
			h.releaseLocks(a)
		}
	})
	o.recent.Add(brief.ClientID, brief.Seq, number, decided.Completion, &o.env.Records)
	o.env.Stats.Decided++
	client := brief.ClientID
	if a != nil {
		h.forget(a)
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
func (h *home) abandon(a *attempt, refusal *api.Answer) {
	if h.attempts[a.number] == nil {
		return
	}
	h.forget(a)
	h.releaseLocks(a)
	if refusal == nil {
		h.resumeTasks(a)
		return
	}
	for _, t := range a.tasks {
		h.owner.answer(t, refusal.CloneVT())
	}
}

func (h *home) forget(a *attempt) {
	delete(h.attempts, a.number)
	h.byClient[a.client] = slices.DeleteFunc(h.byClient[a.client], func(other *attempt) bool { return other == a })
	if len(h.byClient[a.client]) == 0 {
		delete(h.byClient, a.client)
	}
}

// releaseLocks queues a release for each lock that an attempt is known to have. The attempt may be nil.
func (h *home) releaseLocks(a *attempt) {
	if a == nil {
		return
	}
	for _, p := range a.parts {
		if p.vote != nil {
			h.owner.parts.ends.release(p.shard, lock.NameOf(p.prepare.Lock))
		}
	}
}

// takeAsk ends a lock at the request of the shard that has it.
func (h *home) takeAsk(t *task, d *api.Delivery) {
	o, name := h.owner, lock.NameOf(d.Ask)
	// The release comes first, and so is in the log before any end of an attempt that begins here.
	o.parts.ends.release(d.Source, name)
	o.replyOnCommit(t, &api.Response{Response: &api.Response_Delivered{Delivered: &api.Delivered{}}})
	if a := h.attempts[name.Attempt]; a != nil && name.Term == o.applied.Term && !h.dropIfLate(a) {
		o.env.Stats.AttemptsWounded++
		h.abandon(a, nil)
	}
}

// dropIfLate abandons an attempt that has lasted too long.
func (h *home) dropIfLate(a *attempt) (dropped bool) {
	if !h.owner.isOverdue(a.began) {
		return false
	}
	var refusal *api.Answer
	for i, p := range a.parts {
		if p.sent && p.vote == nil && a.failure == nil {
			h.failing[p.shard], refusal = true, noVote(i, p.shard, nil)
		}
	}
	h.abandon(a, refusal)
	return true
}

func (h *home) tick() {
	for _, number := range slices.Sorted(maps.Keys(h.attempts)) {
		if a := h.attempts[number]; a != nil {
			h.dropIfLate(a)
		}
	}
}
