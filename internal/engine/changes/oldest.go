package changes

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/storage/longlog"
)

// This file decides where a shard's changes begin. See journal/oldest-and-trimmed.md.

const (
	// No log has an entry before this index.
	firstEntry = 2
	// A replica that has been silent for less may be restarting, so its word is awaited before a place is called gone.
	restartTime = timeout.Outage
	// A pass finds so many oldest places for each node, as each takes a search on a disk. All must be found within startTime.
	settledAtOnce, startTime = 512, time.Minute
	// The shared log has long forgotten what a follower lacks, if that has been behind for so long.
	strandedAfter = time.Minute
)

// settle makes exact the oldest places that the query has chosen. To ask a log for an entry that never was gives its first.
func (s *serving) settle() {
	var chosen []int
	var sought []longlog.Cursor
	for i := range s.runs {
		if r := &s.runs[i]; r.mode == oldest && r.status == crowdedOut && s.asks[i].settles {
			at := s.cursor(i)
			at.Next, at.Lasting = firstEntry-1, true
			chosen, sought = append(chosen, i), append(sought, at)
		}
	}
	for n, log := range s.source.Read(sought, 1) {
		r := &s.runs[chosen[n]]
		if log.First == 0 {
			r.status = elsewhere
			continue
		}
		r.first, r.lasts = min(log.First, r.next), uint64(log.Lasts.Microseconds())
		if tip := &s.tips[chosen[n]]; !tip.Owned {
			r.last, r.lastAt = tip.Index+uint64(tip.Unapplied), max(tip.Time, tip.Through)
		}
		if r.next, r.mode = r.first, exact; r.first > firstEntry && !log.Aging {
			r.keepers = s.tips[chosen[n]].Keepers(0)
		}
	}
}

// chooseStarts takes the places that this pass makes exact, whether or not it is their turn.
func (p *pass) chooseStarts() {
	left, first := settledAtOnce*len(p.layout.Nodes), 0
	if p.cursor.since != 0 {
		left, first = soughtAtOnce*len(p.layout.Nodes), p.cursor.turn
	}
	for n := range p.cursor.places {
		if i := (first + n) % len(p.cursor.places); p.cursor.places[i].mode == oldest && left > 0 {
			p.searches[i].settles, left = true, left-1
		}
	}
}

// judgeStarts drops the oldest places that may skip changes: another replica may keep earlier ones, or some may have gone since the consumer began.
func (p *pass) judgeStarts(now uint64) {
	if p.cursor.since != 0 {
		return // The replica that found such a place has shown that it skips nothing.
	}
	stride := firstStride(p.layout.KeepLog)
	for i := range p.searches {
		s := &p.searches[i]
		switch s.passOverStranded(now); {
		case !s.settles || s.found == nil || s.found.first == firstEntry:
		case !s.heardAll():
			s.found = nil
		case p.cursor.places[i].next != 0 && now > p.cursor.began+uint64(startTime.Microseconds()):
			s.first, s.found = s.found.first, nil
		default:
			stride = s.found.shorten(stride)
			p.cursor.stride = stride
		}
	}
}

// passOverStranded finds the earliest start that leads on to the present. A follower that returns after long has older entries than
// any other, and then a gap that nobody can fill. The snapshot that it needs will soon replace them.
func (s *search) passOverStranded(now uint64) {
	slices.SortStableFunc(s.starts, func(a, b *run) int { return cmp.Compare(b.first, a.first) })
	for n, r := range s.starts {
		stranded := !r.owned && r.last+1 < s.found.first && r.lastAt+uint64(strandedAfter.Microseconds()) < now
		if n == 0 || !stranded && r.beats(s.found) {
			s.found = r
		}
	}
}

// heardAll reports whether each replica that may keep what another lacks has said what it has.
func (s *search) heardAll() bool {
	return !slices.ContainsFunc(s.keepers, func(node cluster.NodeID) bool { return !slices.Contains(s.heard, node) })
}
