package ledger

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
)

// A pause of most nodes or a heavy overload puts deadlines off, by no more than it lasts: docs/clients/retention.md.
// A client sees such a time as a stall: a call to that shard on a clean link is open for a second or more, or one to
// any shard is while no other ends. Some of those calls end after the read that shows the loss, so it is judged at the end of the run.

// Times are in tenths of a second here.
const (
	tenth = 100 * time.Millisecond
	// A shard holds back so much of earlier losses. A change of owner adds a message's time.
	leastStall, heldBack, message = 10, 10, 1
	allShards                     = -1
)

func tenths(t time.Time) int64 { return t.UnixNano() / int64(tenth) }

// A putOff is a deadline that was shown later than it was acknowledged, by at least so much.
type putOff struct{ set, shown, by int64 }

// A stall has both its ends.
type stall struct{ from, to int64 }

type delays struct {
	// ended is when the last call did.
	ended atomic.Int64

	mu sync.Mutex
	// silence is the last long time in which none ended.
	silence stall
	stalls  map[int][]stall
	putOffs map[putOff][]Target
}

// Took must be told of each call on a clean link that needs a majority, as it ends.
func (l *Ledger) Took(t Target, wait time.Duration) {
	if !l.hasDeadlines() {
		return
	}
	d, now := &l.delays, time.Now()
	s, before := stall{tenths(now.Add(-wait)), tenths(now)}, d.ended.Load()
	if before < s.to {
		d.mu.Lock()
		if before = d.ended.Swap(s.to); s.to-before >= leastStall {
			d.silence = stall{before, s.to}
		}
		d.mu.Unlock()
	}
	if wait < leastStall*tenth {
		return
	}
	shard := l.shardOf(t)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stalls[shard] = join(d.stalls[shard], s)
	if s = (stall{max(s.from, d.silence.from), min(s.to, d.silence.to)}); s.to-s.from >= leastStall {
		d.stalls[allShards] = join(d.stalls[allShards], s)
	}
}

func (l *Ledger) shardOf(t Target) int { return int(api.ShardOf(l.Key(t), l.config.Shards)) }

// join adds a stall to others, none of which overlap.
func join(stalls []stall, s stall) []stall {
	stalls = slices.DeleteFunc(stalls, func(other stall) bool {
		overlaps := other.from <= s.to && s.from <= other.to
		if overlaps {
			s = stall{min(s.from, other.from), max(s.to, other.to)}
		}
		return overlaps
	})
	return append(stalls, s)
}

// add takes a deadline that was acknowledged within one second, and is shown after that.
func (d *delays) add(t Target, second int64, life time.Duration, shownAs time.Time) {
	p := putOff{tenths(time.Unix(second, 0).Add(-life)), tenths(time.Now()), tenths(shownAs) - tenths(time.Unix(second+1, 0))}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.putOffs[p] = append(d.putOffs[p], t)
}

// excused returns by how much stalls may have put a deadline off.
func excused(p putOff, stalls []stall) int64 {
	var earlier, since int64
	for _, s := range stalls {
		earlier += max(min(s.to+1, p.set)-s.from, 0)
		since += max(min(s.to, p.shown)+1-max(s.from, p.set), 0)
	}
	if earlier+since == 0 {
		return 0
	}
	return min(earlier, heldBack) + since + message
}

// CheckPutOffs reports the deadlines that were put off by more than stalls explain. All calls must have ended.
func (l *Ledger) CheckPutOffs() {
	d := &l.delays
	for shard := range l.config.Shards {
		for _, s := range d.stalls[allShards] {
			d.stalls[shard] = join(d.stalls[shard], s)
		}
	}
	for p, targets := range d.putOffs {
		for _, t := range targets {
			if most := excused(p, d.stalls[l.shardOf(t)]); p.by >= most {
				l.findings.Add(WrongRead, "%s: its deadline was put off by over %v, and stalls explain %v", l.Key(t), time.Duration(p.by)*tenth, time.Duration(most)*tenth)
			}
		}
	}
	clear(d.putOffs)
}
