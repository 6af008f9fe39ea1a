package store

import (
	"cmp"
	"runtime"
	"time"
)

const (
	// A checkpoint aims to end when the next tape has this share of its own tape's size.
	aimedShare = 0.8
	// If writes are too few for that, it aims at slowestSpeed, in bytes a second, and at longestCheckpoint.
	slowestSpeed      = 32 << 20
	longestCheckpoint = time.Second
	// A checkpoint that is behind never rests. Go would let it hold a processor for 10 ms, along with that processor's
	// timers and ready goroutines. So it yields after longestHold: journal/busy-rounds.md.
	// It then mostly goes on with another processor, whose cache is cold, so a shorter hold would cost more.
	longestHold = stint
	// On a busy node that may leave it too little of a processor. So once it lags by farBehind, it yields only after longestLateHold.
	farBehind, longestLateHold = 0.3, 2 * time.Millisecond
)

// A schedule spreads a checkpoint over the time until the next, so that it takes a level share of the processors and the disk.
// It goes by the writes that have come meanwhile. So the checkpoint rests only while it is ahead of them: journal/long-run.md.
type schedule struct {
	store *Store
	// room is what may be buffered before the checkpoint is late.
	size, room float64
	began      time.Time
}

func (s *Store) newSchedule(frozen *tape, room int64) schedule {
	size := max(frozen.size.Load(), 1)
	return schedule{s, float64(size), float64(min(size, cmp.Or(room, size))), time.Now()}
}

// due returns the share of the work that should be done by now.
func (p schedule) due() float64 {
	byTime := time.Since(p.began).Seconds() / min(p.size/slowestSpeed, longestCheckpoint.Seconds())
	return max(p.dueByWrites(), byTime)
}

func (p schedule) dueByWrites() float64 { return float64(p.store.Buffered()) / (aimedShare * p.room) }

// lag returns the share of the work by which the writes are ahead of a checkpoint.
func (p schedule) lag(done float64) float64 { return p.dueByWrites() - done }

// follower returns the pause for one goroutine. That does not rest while a snapshot waits for the checkpoint to end.
func (p schedule) follower() (pause func(done float64)) {
	pace := pacer{time.Now()}
	held := pace.rested
	return func(done float64) {
		if !pace.due() {
			return
		}
		for done > p.due() && !p.store.slots.anyStaged() {
			pace.rest(0)
			held = pace.rested
		}
		if since := time.Since(held); since >= longestLateHold || since >= longestHold && p.lag(done) < farBehind {
			runtime.Gosched()
			held = time.Now()
		}
	}
}

// restIfEarly comes between the slices of the checkpoint's filters, which are the last of its work.
func (p schedule) restIfEarly() {
	if p.dueByWrites() < 1 {
		time.Sleep(rest)
	} else if p.lag(1) < farBehind {
		runtime.Gosched()
	}
}

// applied returns about how many bytes have gone to tapes since the store was opened.
func (s *Store) applied() int64 { return s.taped.Load() + s.Buffered() }
