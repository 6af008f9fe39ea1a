package cluster

import (
	"math"
	"slices"
	"time"
)

// An id without a lineage is fenced by time, so a restore or a recovery must know how far the lost time had got. Wall clocks
// can't say, as they may have been set since. Unless a clock that nobody sets has measured the gap, such ids wait for an operator's word.

// Unmeasured is a restore or a recovery whose gap no such clock has measured.
type Unmeasured struct {
	// Generation is the first that it gave. Later ones may be founded from those.
	Generation uint64 `json:"generation"`
	// Fence is as the wall clocks had it, plus what the operator has added.
	Fence   uint64 `json:"fence"`
	Vouched bool   `json:"vouched,omitempty"`
}

// Unvouched is the fence of a shard that awaits the word.
const Unvouched = math.MaxUint64

// AskToVouch tells clients and operators of that.
const AskToVouch = "ids without a lineage wait, as only wall clocks say that they are from after the restore or recovery. " +
	"`waybill shard fence --was-ahead 0s` lets them in, if all clocks are and were right"

// AddUnmeasured is for a map that is not yet shared.
func (m *Map) AddUnmeasured(generation, fence uint64) {
	m.Unmeasured = append(slices.Clone(m.Unmeasured), Unmeasured{Generation: generation, Fence: fence})
}

// Vouch takes an operator's word for how far the lost time was ahead. It changes no fence that has had one.
func (m *Map) Vouch(wasAhead time.Duration) {
	// If that is nothing, the shards' own fences are enough.
	m.Unmeasured = slices.DeleteFunc(slices.Clone(m.Unmeasured), func(u Unmeasured) bool { return !u.Vouched && wasAhead == 0 })
	for i := range m.Unmeasured {
		if u := &m.Unmeasured[i]; !u.Vouched {
			u.Fence, u.Vouched = u.Fence+uint64(wasAhead.Microseconds()), true
		}
	}
}

// AwaitsVouching reports whether any shard does.
func (m *Map) AwaitsVouching() bool {
	return slices.ContainsFunc(m.Unmeasured, func(u Unmeasured) bool { return !u.Vouched })
}

// VouchedFence returns the seq below which an id without a lineage may be from a shard's lost history, beyond its own fence. It is 0 as a rule.
func (m *Map) VouchedFence(shard uint32) (fence uint64) {
	for _, u := range m.Unmeasured {
		switch {
		case m.Generation(shard) < u.Generation:
		case !u.Vouched:
			return Unvouched
		default:
			fence = max(fence, u.Fence)
		}
	}
	return fence
}
