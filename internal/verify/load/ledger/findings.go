package ledger

import (
	"fmt"
	"maps"
	"slices"
	"sync"
)

// Check names a way in which an answer can be wrong.
type Check string

const (
	WrongResult  Check = "result"  // a total, position or state that cannot be
	WrongRead    Check = "read"    // a read that is stale, or shows what nobody wrote
	WrongOrder   Check = "order"   // one client's writes applied out of issue order
	WrongRefusal Check = "refusal" // NOT_APPLIED, EXPIRED or INVALID for no reason
	WrongCopy    Check = "copy"    // two final answers to one id that differ
	WrongRetry   Check = "retry"   // an old id with another result, or expiring early or late
	WrongStored  Check = "stored"  // a record that differs from the acknowledged writes in the end
)

const maxExamples = 20

// Wrong counts wrong answers, and describes the first few.
type Wrong struct {
	Count    int           `json:"count"`
	ByCheck  map[Check]int `json:"by_check,omitempty"`
	Examples []string      `json:"examples,omitempty"`
}

// Findings gathers wrong answers. It is safe for concurrent use.
type Findings struct {
	mu    sync.Mutex
	wrong Wrong
}

// Add notes one wrong answer.
func (f *Findings) Add(check Check, format string, args ...any) {
	example := string(check) + ": " + fmt.Sprintf(format, args...)
	f.Merge(Wrong{Count: 1, ByCheck: map[Check]int{check: 1}, Examples: []string{example}})
}

// Merge notes wrong answers that were found elsewhere.
func (f *Findings) Merge(more Wrong) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.wrong.ByCheck == nil {
		f.wrong.ByCheck = map[Check]int{}
	}
	f.wrong.Count += more.Count
	for check, count := range more.ByCheck {
		f.wrong.ByCheck[check] += count
	}
	room := maxExamples - len(f.wrong.Examples)
	f.wrong.Examples = append(f.wrong.Examples, more.Examples[:min(room, len(more.Examples))]...)
}

// Wrong returns what has been found so far.
func (f *Findings) Wrong() Wrong {
	f.mu.Lock()
	defer f.mu.Unlock()
	return Wrong{Count: f.wrong.Count, ByCheck: maps.Clone(f.wrong.ByCheck), Examples: slices.Clone(f.wrong.Examples)}
}
