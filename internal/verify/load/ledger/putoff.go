package ledger

import (
	"sync"
	"time"
)

// A pause or a heavy overload puts deadlines off, by no more than it lasts: docs/clients/retention.md.
// A client sees such a time as stalled, in that a call on a clean link is open for a second or more.
// Some of those calls end after the read that shows the loss, so it is judged at the end of the run.

const (
	leastStall = time.Second
	// carriedOver is the second that an earlier stall may have cost unseen, and one for rounding.
	carriedOver = 2
)

// A putOff is a deadline that was shown later than it was acknowledged. Its times are seconds since 1970.
type putOff struct{ set, shown, by int64 }

type delays struct {
	mu      sync.Mutex
	stalled map[int64]bool
	// from and to are the seconds that were last added to those.
	from, to int64
	putOffs  map[putOff][]Target
}

// Took must be told of each call on a clean link, as it ends.
func (l *Ledger) Took(wait time.Duration) {
	if wait < leastStall || !l.hasDeadlines() {
		return
	}
	d, now := &l.delays, time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	if from, to := now.Add(-wait).Unix(), now.Unix(); from < d.from || to > d.to {
		for d.from, d.to = from, to; from <= to; from++ {
			d.stalled[from] = true
		}
	}
}

func (d *delays) add(t Target, p putOff) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.putOffs[p] = append(d.putOffs[p], t)
}

// excused returns by how many seconds stalls may have put a deadline off.
func (d *delays) excused(p putOff) int64 {
	var carried, since int64
	for second := range d.stalled {
		if second > p.shown {
			continue
		}
		if carried = carriedOver; second >= p.set {
			since++
		}
	}
	return carried + since
}

// CheckPutOffs reports the deadlines that were put off by more than stalls explain. All calls must have ended.
func (l *Ledger) CheckPutOffs() {
	for p, targets := range l.delays.putOffs {
		if excused := l.delays.excused(p); p.by > excused {
			for _, t := range targets {
				l.findings.Add(WrongRead, "%s: its deadline was put off by %d s, of which stalls explain %d", l.Key(t), p.by, excused)
			}
		}
	}
	clear(l.delays.putOffs)
}
