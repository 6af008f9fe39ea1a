package owner

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// maxOpenTime bounds how old the times may be that a write is decided by, in an entry that waits for a link.
const maxOpenTime = 500 * time.Millisecond

// times returns the times that a write decided now is logged with. They are good until the next call, at any owner.
func (o *Owner) times() *entry.Times {
	now := o.env.Now
	if open := o.pending.open(); open != nil {
		// One that was opened just now has an old time all the same, if the node had lost the time then.
		stale := open.times.Time+uint64(2*maxOpenTime.Microseconds()) < now.Cluster
		open.closed = stale || now.Mono-open.opened > maxOpenTime || open.times.Time < o.notBefore
		if !open.closed {
			return &open.times
		}
	}
	o.leaveOutStandstill()
	next := &o.env.times
	if last := o.pending.last; last != nil {
		*next = last.times
	} else {
		*next = o.applied.Times
	}
	o.env.Policy.Advance(next, &once.Step{
		Now: max(now.Cluster, o.notBefore), Ran: now.Since(o.counted), Jumped: now.Jumped - o.jumped,
		Reached: o.env.Legacy.Reached, Owed: o.env.Legacy.Owed,
	})
	return next
}

// unloggedJumps returns the jumps of the time that this node has seen, and that the shard's last entry lacks.
// No owner has logged those, so a new one must, or the horizon would take them for an outage.
func unloggedJumps(now *clock.Now, applied *Applied) uint64 {
	expected := applied.Times.Time + now.Since(applied.Got)
	// This node may have jumped before the entry's owner did, and then got the entry.
	since := applied.Got - clock.Moment(timeout.Longest.Microseconds())
	return now.Jumps.Lacked(since, now.Cluster-min(now.Cluster, expected))
}

// Counted returns the moment from which the odometer counts. That is no earlier than the last entry.
func (o *Owner) Counted() clock.Moment { return o.counted }

// LogTime makes sure that an entry is proposed, if only to carry the time.
func (o *Owner) LogTime() { o.open() }

// The time since a shard's last entry is known only to its replicas' processes, so a restart of them all may cost the odometer all of that.
// An idle shard therefore logs the time, but only if it has something to end, and the more rarely the longer that has waited.
const (
	leastIdle, mostIdle = 5 * time.Second, 5 * time.Minute
	// Between those, a restart puts a deadline off by one part in so many of the time since it was set.
	idleParts = 16
	// Outcomes can wait for longer, as none are added meanwhile.
	outcomeParts, mostOutcomeIdle = 8, time.Hour
	// In format 9 every shard logs the time so often, because a consumer can start at a time only if the log still has an earlier entry.
	mostSilence = time.Hour
)

func (o *Owner) owesTime() bool {
	now, last, policy := o.env.Now, &o.applied.Times, o.env.Policy
	if !o.pending.empty() || !now.Sure() {
		return false
	}
	// The next owner could not tell a jump from an outage, nor has every node a word on the time before the upgrade.
	if now.Jumped != o.jumped || last.Unmetered || last.Time == 0 {
		return true
	}
	idle := time.Duration(now.Since(o.counted)) * time.Microsecond
	if idle >= mostSilence && o.env.Formats.Uses(cluster.Format9) {
		return true
	}
	if o.applied.Highest >= last.KeptFrom && (idle >= min(max(policy.Window, policy.KeepOutcomes)/outcomeParts, mostOutcomeIdle) || o.keepsOtherwise()) {
		return true
	}
	// Reads show deadlines by what the log has skipped.
	return o.applied.Expiring && (idle >= min(max((now.Mono-o.deadlineSet)/idleParts, leastIdle), mostIdle) ||
		o.times().Skipped >= last.Skipped+uint64(time.Second.Microseconds()))
}

// keepsOtherwise reports whether the log lacks a change of KeepOutcomes. The next change would be weighed as if that one had never been.
func (o *Owner) keepsOtherwise() bool {
	last, next := &o.applied.Times.Keeping, &o.times().Keeping
	return next.Shorter.Span != last.Shorter.Span || next.Longer != last.Longer
}
