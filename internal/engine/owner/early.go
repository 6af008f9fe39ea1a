package owner

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/once"
)

// A backup cuts all shards at one time, and nodes' times differ a little. So that no cut has a write without
// one that its client had seen acknowledged, the client's order is carried from shard to shard by its ids:
//
//  1. An answer's `now` is no earlier than the time that its write was logged with.
//  2. The client's next seq is no earlier than that.
//  3. No write is logged with a time before its seq, unless no log had a later time when it came.
//
// For the third, a write waits for this node's time. Were it logged ahead, any client could move cluster time.
// A seq that is far ahead is as a rule from the client's own clock, and then waits only for a word from the other nodes.
// A write also waits while a clock that leapt has left the shard's time far ahead, or the first would hand that to every client.

// recheck is how often, in µs, a write asks whether the other nodes have been heard. All ask together, which keeps their order.
const recheck = 50_000

// An earlyWrite is held until cluster time reaches seq, which as a rule is its own. It may have been answered or released meanwhile.
type earlyWrite struct {
	seq   uint64
	owner *Owner
	task  *task
}

// answerTime is the `now` of an answer. The log's time may be a little ahead, from another node. Only an outcome passes on a leap.
func (o *Owner) answerTime(isOutcome bool) uint64 {
	logged, now := o.applied.Times.Time, o.env.Now.Cluster
	if logged > now && (logged-now <= near || isOutcome && logged-now <= near+o.maxLeap()) {
		return logged
	}
	return now
}

// isEarly reports whether a write's seq may be from an answer whose time this node has not reached.
func (o *Owner) isEarly(t *task) bool {
	now := o.env.Now
	return t.call.Brief().Seq > now.Cluster && (now.Logged > now.Cluster || now.Unheard > o.waited(t))
}

func (o *Owner) waited(t *task) time.Duration {
	return o.env.Now.Mono - (t.call.Deadline - timeout.Call)
}

// near is timeout.Early in µs.
const near = uint64(timeout.Early / time.Microsecond)

// maxStray is the most that one wrong clock puts a shard's time ahead. A few that were paused together may add half the window's grace.
const maxStray = 3 * time.Second

func (o *Owner) maxLeap() uint64 { return uint64((maxStray + o.env.Policy.Window/30).Microseconds()) }

// caughtUpAt returns when cluster time will be near the shard's, or 0 if it is. It is also 0 if the shard's is further ahead than a leap can put it, as that wait could be minutes.
func (o *Owner) caughtUpAt() uint64 {
	logged, now := o.times().Time, o.env.Now.Cluster
	if logged <= now+near || logged > now+near+o.maxLeap() {
		return 0
	}
	return logged - near
}

// awaitsTime reports whether a write must be held for either reason.
func (o *Owner) awaitsTime(t *task) bool { return o.isEarly(t) || o.caughtUpAt() != 0 }

// closeEntryBefore keeps a write from joining an entry that has been open since before its seq.
func (o *Owner) closeEntryBefore(seq uint64) {
	if open := o.pending.open(); open != nil && open.times.Time < min(seq, o.env.Now.Cluster) {
		open.closed = true
	}
}

func (o *Owner) holdEarly(t *task) {
	seq := o.caughtUpAt()
	if own, now := t.call.Brief().Seq, o.env.Now.Cluster; o.isEarly(t) {
		if own > now+near && o.waited(t) > maxStray+timeout.Early {
			o.answer(t, once.ClockAhead.Answer())
			return
		}
		seq = max(seq, min(own, now-now%recheck+recheck))
	}
	if !o.hold(t, once.ClockAhead) {
		return
	}
	i, _ := slices.BinarySearchFunc(o.env.early, seq+1, func(e earlyWrite, seq uint64) int { return cmp.Compare(e.seq, seq) })
	o.env.early = slices.Insert(o.env.early, i, earlyWrite{seq, o, t})
}

// EarlyUntil returns when ReleaseEarly next has work, if ever.
func (env *Env) EarlyUntil() (mono time.Duration, waits bool) {
	if len(env.early) == 0 || env.Now.Stale {
		return 0, false
	}
	now := env.Now
	seq := max(env.early[0].seq, now.Cluster)
	return now.Mono + time.Duration(seq-now.Cluster)*time.Microsecond, true
}

// ReleaseEarly decides the writes whose time has come, and names the shards that must be flushed.
// Called before new calls are submitted, it keeps those from overtaking.
func (env *Env) ReleaseEarly(released func(shard uint32)) {
	for len(env.early) > 0 && env.early[0].seq <= env.Now.Cluster {
		e := env.early[0]
		env.early[0], env.early = earlyWrite{}, env.early[1:]
		if o := e.owner; !o.resigned && e.task.heldUntil != 0 {
			o.unhold(e.task)
			o.decide(e.task)
			released(o.shard)
		}
	}
}
