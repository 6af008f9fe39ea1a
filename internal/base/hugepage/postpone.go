package hugepage

import (
	"sync"
	"time"
)

const (
	// A huge page that takes slowPage of processor time shows that the system, or a virtual
	// machine's host, is short of them. The next may take half a second, and meanwhile
	// the kernel holds a lock that soon stops every thread. Small pages stay cheap.
	slowPage = 20 * time.Millisecond
	// shortageTime is how long the process then does without.
	shortageTime = 10 * time.Minute
)

// Postpone gives the process only small pages for a while, unless it has only those already.
// The kernel later merges them, a few each second.
//
// It is for a process that must get going at once. A virtual machine may hand its free
// huge pages back to its host, and then they cost ten times as much as its scattered small ones.
func Postpone(d time.Duration) { process.postpone(d) }

// Restore ends all postponing, for good. A program that replaces this one would take it for the operator's choice.
func Restore() { process.restore() }

// Refused reports whether the process gets only small pages at present.
func Refused() bool { return isRefused() }

// refusal is the kernel's switch for the whole process.
type refusal struct {
	mu       sync.Mutex
	timer    *time.Timer
	restored bool
}

var process refusal

func (r *refusal) postpone(d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.restored || isRefused() {
		return
	}
	refuse(true)
	r.timer = time.AfterFunc(d, func() { refuse(false) })
}

func (r *refusal) restore() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.restored = true
	if r.timer != nil && r.timer.Stop() {
		refuse(false)
	}
}

// notePage takes the processor time that one page cost.
func (r *refusal) notePage(cost time.Duration) {
	if cost >= slowPage {
		r.postpone(shortageTime)
	}
}
