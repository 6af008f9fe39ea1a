package client

import (
	"errors"
	"fmt"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/session"
)

// The ways in which a write can fail. An error from a write matches exactly one.
var (
	// ErrNotApplied means that no copy of the write has applied, and none ever will.
	ErrNotApplied = errors.New("waybill: not applied")
	// ErrExpired means that the id is too old to retry, or that a forced recovery has lost it. The write may have applied.
	ErrExpired = errors.New("waybill: expired")
	// ErrInvalid means that the request is malformed or not allowed, and did nothing.
	ErrInvalid = errors.New("waybill: invalid")
	// ErrUnknown means that the write may have applied, or may yet.
	ErrUnknown = errors.New("waybill: outcome unknown")
	// ErrNotSent means that the request never left this process.
	ErrNotSent = errors.New("waybill: not sent")
)

// Reasons that come wrapped in ErrNotSent or ErrUnknown, as a context's error does.
var (
	ErrQueueFull = session.ErrQueueFull
	ErrClosed    = session.ErrClosed
	// ErrEarlierNotSent keeps a write from overtaking one to its key that ended in ErrNotSent.
	ErrEarlierNotSent = session.ErrEarlierNotSent
	// ErrClockAhead ends the writes that got their ids before cluster time stepped back, and
	// later ones to their shards, until it has caught up. To go on without their order, Dial again.
	ErrClockAhead = session.ErrClockAhead
)

// ErrNotFound answers a read of a key that was never written.
var ErrNotFound = errors.New("waybill: no such record")

// ErrLostPlace answers a read that would skip events, or take new ones for those already seen. It
// comes as a [*RefusedError] with the cause TRIMMED, REPLACED or REWOUND, and matches ErrInvalid too.
var ErrLostPlace = errors.New("waybill: the place in the history is gone")

// RefusedError is an answer other than APPLIED. It matches ErrNotApplied,
// ErrExpired, ErrInvalid or ErrUnknown, by its Outcome.
type RefusedError struct {
	Outcome api.Outcome
	Cause   api.Cause
	Reason  string
	// Position is the first that is kept, with TRIMMED, or the last that is sure to be what it was, with REWOUND.
	// With REPLACED it is where the history ended, or 0 if that is not known.
	// With LOST, from a look-up, it is the seq of a later write of that client which the shard has, or 0.
	Position uint64
	// FailedKey is that of the record whose condition failed, if the write has parts.
	FailedKey string
	// FailedOp is the index of the operation whose condition failed, among those for its record. It is nil if the cluster does not say.
	FailedOp *uint32
	// Current is what that operation's field held when the write was decided, before any of the write's operations:
	// a counter's total, a state, or a history's length as a position. It is nil where the cluster may not tell the value.
	Current *api.Result
}

func refused(a *api.Answer) *RefusedError {
	e := &RefusedError{Outcome: a.GetOutcome(), Cause: a.GetCause(), Reason: a.GetReason(), Position: a.GetPosition()}
	if a != nil {
		e.FailedKey, e.FailedOp, e.Current = a.FailedKey, a.FailedOp, a.Current
	}
	return e
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("%v: %s", e.Unwrap(), e.Reason)
}

// Unwrap returns the error that stands for e's outcome.
func (e *RefusedError) Unwrap() error {
	switch e.Outcome {
	case api.Outcome_NOT_APPLIED:
		return ErrNotApplied
	case api.Outcome_EXPIRED:
		return ErrExpired
	case api.Outcome_INVALID:
		return ErrInvalid
	default:
		return ErrUnknown
	}
}

// Is tells ErrLostPlace by the cause.
func (e *RefusedError) Is(target error) bool {
	return target == ErrLostPlace && (e.Cause == api.Cause_TRIMMED || e.Cause == api.Cause_REPLACED || e.Cause == api.Cause_REWOUND)
}

// text returns an error that reads like e, but claims no outcome.
func (e *RefusedError) text() error {
	return fmt.Errorf("refused as %v: %s", e.Cause, e.Reason)
}

// UnknownError reports a write that was sent and has no final answer. It
// matches ErrUnknown. Issuing the write again could apply it twice: save Write
// and retry that.
type UnknownError struct {
	// Write has no operations if the call was Cancel or Outcome.
	Write SavedWrite
	// Err says why the library stopped trying.
	Err error
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("%v for client %q, seq %d: %v", ErrUnknown, e.Write.ID.Client, e.Write.ID.Seq, e.Err)
}

// Unwrap returns ErrUnknown and e.Err.
func (e *UnknownError) Unwrap() []error { return []error{ErrUnknown, e.Err} }

func notSent(why error) error {
	return fmt.Errorf("%w: %w", ErrNotSent, why)
}

func unansweredRead(why error) error {
	return fmt.Errorf("waybill: no answer: %w", why)
}
