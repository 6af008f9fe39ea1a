// Package once holds the rules that make a write apply exactly once.
//
// A request id is (client, seq), and seq is the time of the first send. So an
// id carries its own age, which no retry can refresh. A shard's horizon rejects
// the ids below it, and only their completion records are ever dropped. Both
// compare the same two replicated numbers, so no clock can cause a second application.
package once

import (
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// clockError is more than the clocks of two clusters, or of two parts of one, are taken to differ.
const clockError = time.Second

// FenceAt returns a seq above any that an owner with this policy could have decided by a cluster time.
func (p Policy) FenceAt(now uint64) uint64 {
	return now + p.Grace() + uint64(clockError.Microseconds())
}

func minus(a, b uint64) uint64 {
	return a - min(a, b)
}

// Attempt is one copy of a write or of its cancel.
type Attempt struct {
	Seq uint64
	// After is 0 for a cancel, which waits for no predecessor.
	After  uint64
	Origin Origin
}

// Since returns the seq from which the client's records must be known to judge a.
func (a Attempt) Since(t entry.Times) uint64 {
	if a.hasPredecessor(t) {
		return a.After
	}
	return a.Seq
}

// hasPredecessor is false once the predecessor has expired or is fenced, as it can then never apply.
func (a Attempt) hasPredecessor(t entry.Times) bool {
	return a.After != 0 && a.After >= max(t.Horizon, t.Fence)
}

// Verdict is a row of the table by which an owner decides an attempt.
type Verdict int

// The first row that fits decides.
const (
	// Expired: the seq is below the horizon. It is so for good.
	Expired Verdict = iota + 1
	// Recorded: the id has a completion record, which holds its answer.
	Recorded
	// Elsewhere: its lineage is a stranger's or has a recovery that this node lacks, so only others may know of it.
	Elsewhere
	// Lost: it may have applied in entries that a forced recovery gave up. A later write's record proves nothing then.
	Lost
	// Superseded: a later write of the client went first, so this one never can.
	Superseded
	// Fenced: it is from before a restore, which may have dropped its refusal. So it must never apply.
	Fenced
	// ClockAhead: the seq lies in the future.
	ClockAhead
	// Waiting: the predecessor has not been decided.
	Waiting
	// Fresh: evaluate it, and log its effect and its record in one entry.
	Fresh
)

// Judge returns the row for a, given the answer to its query. An answer
// that is final must wait until what it rests on has committed.
func (p Policy) Judge(a Attempt, t entry.Times, found state.Found) Verdict {
	switch {
	case a.Seq < t.Horizon:
		return Expired
	case found.Record != nil:
		return Recorded
	case a.Origin.isUnknown(), a.Origin == ComingRecovery:
		return Elsewhere
	case a.mayBeLost(t):
		return Lost
	case found.Latest > a.Seq:
		return Superseded
	case a.Seq < t.Fence, a.Origin == OtherCluster:
		return Fenced
	case a.Seq > t.Time+p.Grace():
		return ClockAhead
	case a.hasPredecessor(t) && found.Latest < a.After:
		return Waiting
	default:
		return Fresh
	}
}

// Answer returns the answer for a row that needs nothing more to give one.
func (v Verdict) Answer() *api.Answer {
	switch v {
	case Expired:
		return &api.Answer{
			Outcome: api.Outcome_EXPIRED,
			Reason:  "the id is older than the window; the original may have applied, so look its outcome up",
		}
	case Superseded:
		return api.Refusal(api.Cause_SUPERSEDED, "superseded: a later write of this client reached the shard first")
	case Elsewhere:
		return api.Refusal(api.Cause_RESTORING, "the id's lineage is that of another cluster, which this one was not "+
			"restored from, or has a recovery that this node does not know of: check the addresses, and retry it")
	case Lost:
		return api.Refusal(api.Cause_LOST, "the shard was recovered with a loss of writes, and this one may be among them")
	case Fenced:
		return api.Refusal(api.Cause_NEVER_ARRIVED, "the id is from before the shard was opened after a restore or a recovery, and its data does not have it")
	case ClockAhead:
		return api.Refusal(api.Cause_CLOCK_AHEAD, "seq is ahead of cluster time: take new seqs from `now`")
	case Waiting:
		return api.Refusal(api.Cause_WAITING, "waiting for the write named in `after`: send that again, or cancel it")
	}
	panic("once: this row's answer depends on the write")
}

// LookUp says what became of an id, from applied state alone. The times must
// be from before found was read, and keptFrom from after.
func LookUp(a Attempt, found state.Found, t entry.Times, keptFrom uint64) *api.Answer {
	switch seq := a.Seq; {
	case seq < keptFrom:
		return &api.Answer{Outcome: api.Outcome_EXPIRED, Reason: "the outcome of this id is no longer kept"}
	case found.Record != nil:
		return call.DecodeAnswer(found.Record.Answer)
	case a.Origin.isUnknown() && seq >= t.Horizon, a.Origin == ComingRecovery:
		return Elsewhere.Answer()
	case a.Origin == Stranger:
		return api.Refusal(api.Cause_LOST, "the id is of another cluster, and may have applied there: look it up there")
	case a.mayBeLost(t):
		// An outbox whose files went back in time must learn of a later record, which SUPERSEDED would tell it of.
		answer := Lost.Answer()
		if found.Latest > seq {
			answer.Position = found.Latest
		}
		return answer
	case found.Latest > seq:
		return Superseded.Answer()
	case seq < t.Fence, a.Origin == OtherCluster:
		return Fenced.Answer()
	case seq < t.Horizon:
		return api.Refusal(api.Cause_NEVER_ARRIVED, "no copy of this write arrived within the window")
	default:
		return api.Refusal(api.Cause_STILL_OPEN, "the write has not applied, but a copy still could: retry it or cancel it")
	}
}

// InDoubt is recorded for a write whose effect a recovery has kept, though it may never have committed.
func InDoubt() *api.Answer {
	return api.Refusal(api.Cause_LOST, "the shard was recovered with this write in doubt: a survivor's effect was kept, but the lost replicas may have given another answer")
}
