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
//  3. No write is logged with a time before its seq.
//
// For the third, a write waits for the shard's time. Were it logged ahead, any client could move cluster time.
// An id without a lineage may be stamped by its client's own clock, which can be far ahead. So it waits only until no log
// had a later time when it came. If a node is away and can't say, maxEarly is taken to be enough.

const (
	// maxEarly is more than nodes' times differ, unless a clock leaps in an overload.
	maxEarly = 2 * time.Second
	// recheck is how often, in µs, a write asks whether it has waited enough. All ask together, which keeps their order.
	recheck = 50_000
)

// An earlyWrite is held until cluster time reaches seq, which as a rule is its own. It may have been answered or released meanwhile.
type earlyWrite struct {
	seq   uint64
	owner *Owner
	task  *task
}

// answerTime is the `now` of an answer. The log's time may be a little ahead, from another node, and so may that of a part's commit.
func (o *Owner) answerTime() uint64 {
	// An id from a late time has its whole window only while the grace covers that.
	now := o.env.Now
	beyondGrace := now.Behind - min(now.Behind, o.env.Policy.Grace())
	return max(o.applied.Times.Time, now.Cluster+beyondGrace, o.endedAt)
}

// isEarly reports whether a write's seq may be from an answer whose time this shard has not reached.
func (o *Owner) isEarly(t *task) bool {
	brief, now := t.call.Brief(), o.env.Now
	if brief.Seq <= now.Cluster || brief.Seq <= o.times().Time {
		return false
	}
	came := t.call.Deadline - timeout.Call
	return !brief.Lineage.IsZero() || came > now.Covered && now.Mono-max(came, now.Leapt) < maxEarly
}

// closeEntryBefore keeps a write from joining an entry that has been open since before its seq.
func (o *Owner) closeEntryBefore(seq uint64) {
	if open := o.pending.open(); open != nil && open.times.Time < min(seq, o.env.Now.Cluster) {
		open.closed = true
	}
}

func (o *Owner) holdEarly(t *task) {
	brief, now := t.call.Brief(), o.env.Now
	seq := brief.Seq
	if brief.Lineage.IsZero() {
		seq = min(seq, now.Cluster-now.Cluster%recheck+recheck)
	} else if time.Duration(seq-now.Cluster)*time.Microsecond > timeout.Call-timeout.ToFinish {
		o.answer(t, once.ClockAhead.Answer())
		return
	}
	if !o.hold(t, once.ClockAhead, t.call.Deadline) {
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
