package owner

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/lock"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/call"
)

// attempt gets the votes for a write. It goes on whether or not a client still waits for it.
type attempt struct {
	number           uint64
	client           once.ClientKey
	seq, fingerprint uint64
	parts            []part
	ended            bool
	// failure is set by the first "no".
	failure *api.Answer
	// tasks has the copies of the write that wait for the votes, or for the lock on the write's own record.
	tasks []*task
	// awaitsOwn is set while the attempt is listed as waiting for that lock.
	awaitsOwn bool
	// setbacks counts the times that it has given locks back for a silent shard.
	setbacks uint8
	// With the encoded request and its sender, the home can make a copy of the write. The last that it has made is copy.
	request []byte
	sender  call.Sender
	copy    *ownCopy
}

type part struct {
	attempt *attempt
	// prepare is also what the part's commit carries. It names the lock that was last asked for.
	prepare *api.QueuedFollowUp
	shard   uint32
	keyHash uint64
	// sent is set from when that lock is asked for until it is given up. Open counts the copies of the prepare without a response.
	sent bool
	open int
	// heard is when the part's shard last answered, or else when it was asked.
	heard time.Duration
	// behind is set while the prepare is known to wait for an older write.
	behind bool
	// yielded is set once the part has given its lock back because another part was behind.
	yielded bool
	// vote is set while the part has its lock.
	vote *api.PartResults
}

func (p *part) name() lock.Name { return lock.NameOf(p.prepare.Lock) }

func (p *part) isAwaited() bool { return p.sent && p.vote == nil }

func (a *attempt) anyPart(is func(*part) bool) (index int) {
	for i := range a.parts {
		if is(&a.parts[i]) {
			return i
		}
	}
	return -1
}

// isReady reports whether the write needs no more votes.
func (a *attempt) isReady() bool {
	return a.failure != nil || a.anyPart(func(p *part) bool { return p.vote == nil }) < 0
}

func (a *attempt) isBehind() bool { return a.anyPart(func(p *part) bool { return p.behind }) >= 0 }

func (h *home) begin(t *task) {
	o, brief, write := h.owner, t.call.Brief(), t.call.Request().GetWrite()
	a := &attempt{
		client: brief.ClientID, seq: brief.Seq, fingerprint: brief.Fingerprint,
		parts: make([]part, len(write.With)), tasks: []*task{t}, request: t.call.AppendRequest(nil), sender: t.call.Sender,
	}
	then := o.hashesOf(t.call.FollowUps(o.env.then[:0]))
	for i, p := range write.With {
		// The request goes back to its maker with the answer, and the prepares may outlast that.
		p, hash := p.CloneVT(), api.HashOf(p.Key)
		a.parts[i] = part{
			attempt: a, shard: api.ShardOfHash(hash, o.env.Shards), keyHash: hash,
			prepare: &api.QueuedFollowUp{Client: strings.Clone(write.Client), Seq: write.Seq, FollowUp: &api.FollowUp{Key: p.Key, Ops: p.Ops}, Then: then},
		}
	}
	// Attempts that wait for silent shards leave half of the places to the others.
	if i := a.anyPart(func(p *part) bool { return h.silent[p.shard] }); i >= 0 && o.env.Limits.Reached(limit.AsideCalls, 2*len(h.attempts)) {
		o.answer(t, noVote(i, a.parts[i].shard, nil))
		return
	}
	// An attempt needs a place even while it has no task.
	if !o.setAside(t, max(0, len(h.attempts)-o.tasks.aside)) {
		return
	}
	a.number = o.env.nextAttempt()
	h.attempts[a.number], h.byClient[a.client] = a, append(h.byClient[a.client], a)
	o.env.Stats.Attempts++
	h.prepare(a)
}

func (env *Env) nextAttempt() uint64 {
	env.lastAttempt = max(env.lastAttempt+1, env.Now.Cluster)
	return env.lastAttempt
}

// doubt ranks a part by the evidence that it will get no vote.
func (h *home) doubt(p *part) int {
	switch {
	case h.silent[p.shard]:
		return 2
	case h.stuck[p.keyHash]:
		return 1
	}
	return 0
}

// prepare asks for the locks that an attempt lacks. The parts that are most in doubt go first and alone,
// so that the retries of a write that can't succeed do not keep locking its other records.
func (h *home) prepare(a *attempt) {
	if a.isReady() {
		return
	}
	o, most, behind := h.owner, 0, a.isBehind()
	for i := range a.parts {
		if p := &a.parts[i]; p.vote == nil {
			most = max(most, h.doubt(p))
		}
	}
	var number uint64
	for i := range a.parts {
		p := &a.parts[i]
		if p.sent || h.doubt(p) < most || p.yielded && behind {
			continue
		}
		// No name is used twice, or a late release of one lock would free the next.
		if number == 0 {
			number = o.env.nextAttempt()
		}
		if old := p.prepare; old.Lock != nil {
			p.prepare = &api.QueuedFollowUp{Client: old.Client, Seq: old.Seq, FollowUp: old.FollowUp, Then: old.Then}
		}
		p.prepare.Lock = lock.Name{Term: o.applied.Term, Attempt: number, KeyHash: p.keyHash}.Message()
		p.sent, p.yielded, p.heard, h.byLock[p.name()] = true, false, o.env.Now.Mono, p
		h.send(p)
	}
}

func (h *home) send(p *part) {
	o := h.owner
	p.open++
	o.env.Deliver(&api.Delivery{Source: o.shard, Target: p.shard, Term: o.applied.Term, Prepare: p.prepare}, o)
}

// giveUp has a part do without the lock that it has, or has asked for. A vote that comes later is answered with a release.
func (h *home) giveUp(p *part) {
	if !p.sent {
		return
	}
	if delete(h.byLock, p.name()); p.vote != nil {
		h.owner.parts.ends.release(p.shard, p.name())
	}
	p.sent, p.open, p.behind, p.vote = false, 0, false, nil
}

// takeVote takes the response to a prepare.
func (h *home) takeVote(d *api.Delivery, response *api.Response) {
	o, done, name := h.owner, response.GetDelivered(), lock.NameOf(d.Prepare.Lock)
	h.learn(d, response)
	if done != nil {
		o.notBefore = max(o.notBefore, done.Time)
	}
	p := h.byLock[name]
	if p == nil {
		if done.GetVote() != nil {
			o.parts.ends.release(d.Target, name)
		}
		return
	}
	a, refusal := p.attempt, response.GetAnswer()
	index, wasReady := a.anyPart(func(other *part) bool { return other == p }), a.isReady()
	p.open, p.heard = p.open-1, o.env.Now.Mono
	switch {
	case p.vote != nil:
	case done.GetVote() != nil:
		p.vote, p.behind = done.Vote, false
	case a.failure != nil:
	case done != nil:
		a.failure = lock.Failure(uint32(index), done.FailedOp, done.Current)
	case refusal.GetCause() == api.Cause_WAITING:
		p.behind = refusal.Position != 0
	case refusal.GetCause() == api.Cause_OVERLOADED && a.anyPart(func(other *part) bool { return other != p && other.shard == p.shard && other.isAwaited() }) >= 0:
		h.giveUp(p) // The attempt's own prepares may have taken the room, so this one goes again after their votes.
		return
	default:
		answer := noVote(index, d.Target, refusal).Response()
		answer.RetryAfterMicros = response.GetRetryAfterMicros()
		h.abandon(a, answer)
		return
	}
	if h.prepare(a); a.isReady() && !wasReady {
		h.conclude(a)
	}
}

// learn keeps what the response to a prepare shows of its shard and its record. A busy record says nothing against either.
func (h *home) learn(d *api.Delivery, response *api.Response) {
	switch refusal := response.GetAnswer(); {
	case response.GetDelivered() != nil, refusal.GetCause() == api.Cause_WAITING:
		delete(h.silent, d.Target)
		delete(h.stuck, d.Prepare.Lock.KeyHash)
	case refusal.GetCause() == api.Cause_LOCKED:
		if delete(h.silent, d.Target); refusal.Stuck {
			if len(h.stuck) >= h.owner.env.Limits.Of(limit.AsideCalls) {
				clear(h.stuck)
			}
			h.stuck[d.Prepare.Lock.KeyHash] = true
		}
	case refusal.GetCause() != api.Cause_OVERLOADED:
		h.silent[d.Target] = true
	}
}

// noVote returns the answer to a write whose prepare was refused. The refusal is nil if there has been no response.
func noVote(index int, shard uint32, refusal *api.Answer) *api.Answer {
	// The client has reached the right node, and any cause such as NO_OWNER would send it to another.
	cause := api.Cause_LOCKED
	if refusal.GetCause() == api.Cause_OVERLOADED {
		cause = api.Cause_OVERLOADED
	}
	reason := cmp.Or(refusal.GetReason(), "the shard does not answer")
	return api.Refusal(cause, fmt.Sprintf("with[%d] could not be locked in shard %d: %s", index, shard, reason))
}

// takeAsk ends a lock at the request of the shard that has it. If no older write needs the lock, an attempt that
// can use it keeps it. The response only says that the home is there, so it waits for no commit.
func (h *home) takeAsk(t *task, d *api.Delivery) {
	o, name, isNeeded := h.owner, lock.NameOf(d.Ask), !d.Ends
	if p := h.byLock[name]; p == nil {
		o.parts.ends.release(d.Source, name)
	} else if isNeeded || p.vote != nil && p.attempt.isBehind() {
		o.env.Stats.AttemptsWounded++
		o.parts.ends.release(d.Source, name)
		h.giveUp(p)
		p.yielded = !isNeeded
		h.prepare(p.attempt)
	}
	o.reply(t, &api.Response{Response: &api.Response_Delivered{Delivered: &api.Delivered{}}})
}

// renew sends the prepares again that have had no response for a while. The copy takes the place of the one before, which is
// then answered. So a prepare can wait for longer than a call lasts, and a shard that is slow or busy can be told from a silent one.
func (h *home) renew(a *attempt) {
	now := h.owner.env.Now.Mono
	for i := range a.parts {
		if p := &a.parts[i]; p.isAwaited() && p.open < 2 && now-p.heard >= timeout.Tick/2 {
			h.send(p)
		}
	}
}

// leaveSilent has an attempt that can't reach a shard hold nothing in the others. The shard may only be
// overloaded, so each time the attempt waits twice as long before it does that again.
func (h *home) leaveSilent(a *attempt) {
	o := h.owner
	index := a.anyPart(func(p *part) bool { return p.isAwaited() && o.env.Now.Mono-p.heard >= o.patience()<<a.setbacks })
	if index < 0 {
		return
	}
	shard := a.parts[index].shard
	h.silent[shard] = true
	if a.anyPart(func(p *part) bool { return p.sent && p.shard != shard }) >= 0 {
		a.setbacks++
	}
	for i := range a.parts {
		if p := &a.parts[i]; p.shard != shard && (p.vote != nil || !h.silent[p.shard]) {
			h.giveUp(p)
		}
	}
	for _, t := range a.tasks {
		o.answer(t, noVote(index, shard, nil))
	}
}

// tend is an attempt's part of a tick.
func (h *home) tend(a *attempt) {
	o := h.owner
	for _, t := range a.tasks {
		if o.isEnding(t) {
			o.answer(t, lockedAnswer("the write is still waiting for its records"))
		}
	}
	a.tasks = slices.DeleteFunc(a.tasks, (*task).answered)
	switch {
	case !a.isReady():
		h.leaveSilent(a)
		h.renew(a)
		h.prepare(a)
	case a.awaitsOwn:
	case a.copy == nil:
		h.conclude(a) // Its task may have timed out while it waited for the disk.
	case a.copy.answered:
		h.abandon(a, nil) // The write was refused without a decision.
	}
}

// ownCopy takes the answer to a copy of a write that its home has made.
type ownCopy struct{ answered bool }

func (c *ownCopy) Reply(*api.Response) { c.answered = true }

// conclude has the write of an attempt that is ready judged again. Its client may be between two tries, and the locks must not wait
// for that. The home then makes a copy of the write, which is judged as one that the network has delayed.
func (h *home) conclude(a *attempt) {
	o := h.owner
	if a.copy = nil; slices.ContainsFunc(a.tasks, func(t *task) bool { return !t.answered() }) {
		h.resumeTasks(a)
		return
	}
	request := new(api.Request)
	_ = request.UnmarshalVT(a.request) // This owner has encoded it.
	a.copy = new(ownCopy)
	c := call.New(request, a.copy)
	c.Sender, c.Forwarded, c.Deadline = a.sender, true, o.env.Now.Mono+timeout.Call
	o.Submit(c)
}
