package admission

import (
	"container/heap"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
)

// Shard is one shard's part of the queue.
type Shard struct {
	ID uint32

	// lines has those in which calls wait.
	lines   lines
	named   map[call.Sender]*line
	unnamed line
	// work is that of the calls that wait.
	work     int
	arrivals uint64
	// came has when the calls in the named lines did, oldest first. Whichever leaves takes the oldest with it.
	came []uint64
	// place orders it among the shards that are ready.
	place uint64
	// listed is set while the queue knows that the shard may have calls waiting.
	listed bool

	// granted has the calls that the queue has admitted, until their owner takes them.
	granted    []*call.Call
	inProgress call.Charge
	// movedAt is when the shard last finished a call, or began one with none in progress.
	movedAt time.Duration
}

// lineOf returns the line of a sender that has calls waiting, or nil.
func (s *Shard) lineOf(sender call.Sender) *line {
	if sender == 0 && len(s.unnamed.waiting) > 0 {
		return &s.unnamed
	}
	return s.named[sender]
}

// push adds a call to its sender's line. If that is new, it starts at floor.
func (s *Shard) push(w waiter, sender call.Sender, floor uint64) {
	w.arrival = s.arrivals
	s.arrivals++
	s.work += w.charge.Work
	if l := s.lineOf(sender); l != nil {
		l.push(w)
		heap.Fix(&s.lines, l.index)
		return
	}
	l := &s.unnamed
	if sender != 0 {
		if s.named == nil {
			s.named = map[call.Sender]*line{}
		}
		l = &line{sender: sender, floor: floor}
		s.named[sender] = l
	}
	l.turn = w.arrival
	l.push(w)
	heap.Push(&s.lines, l)
}

// take removes the oldest call of a line. Then the line must be settled.
func (s *Shard) take(l *line) waiter {
	w := l.waiting.pop()
	s.left(l, w)
	return w
}

func (s *Shard) left(l *line, w waiter) {
	s.work, l.work = s.work-w.charge.Work, l.work-w.charge.Work
	if l.sender != 0 {
		s.came = s.came[1:]
	}
}

// rank is that of the line whose turn it is.
func (s *Shard) rank() uint64 { return s.lines[0].rank() }

// since is the rank, unless calls have in fact waited for longer.
func (s *Shard) since() uint64 {
	if len(s.came) == 0 {
		return s.rank()
	}
	return min(s.came[0], s.rank())
}

// settle finds a line its place again, behind those of the same rank.
func (s *Shard) settle(l *line) {
	if len(l.waiting) > 0 {
		l.turn = s.arrivals
		s.arrivals++
		heap.Fix(&s.lines, l.index)
		return
	}
	heap.Remove(&s.lines, l.index)
	delete(s.named, l.sender)
	if len(s.lines) == 0 && cap(s.lines) > batch {
		s.lines, s.named = nil, nil
	}
}

// pop removes the call whose turn it is.
func (s *Shard) pop() waiter {
	l := s.lines[0]
	defer s.settle(l)
	return s.take(l)
}

// takeOverdue removes the calls that are no longer worth admitting, and returns them.
func (s *Shard) takeOverdue(now time.Duration) (overdue []waiter) {
	for _, l := range slices.Clone(s.lines) {
		before := len(overdue)
		l.waiting = slices.DeleteFunc(l.waiting, func(w waiter) bool {
			if now < w.until {
				return false
			}
			overdue = append(overdue, w)
			s.left(l, w)
			return true
		})
		if len(overdue) > before {
			l.waiting.restore()
			s.settle(l)
		}
	}
	return overdue
}

// Holds reports whether the shard has calls that its owner has not been given.
func (s *Shard) Holds() bool { return len(s.lines)+len(s.granted) > 0 }

// TakeGranted returns the calls that the queue has admitted. The list is good until the next round.
func (s *Shard) TakeGranted() []*call.Call {
	granted := s.granted
	s.granted = granted[:0]
	return granted
}

func (s *Shard) begin(charge call.Charge, now time.Duration) {
	if s.inProgress.Work == 0 {
		s.movedAt = now
	}
	s.inProgress = s.inProgress.Plus(charge)
}

// stalled reports whether the shard has long finished nothing. It has probably lost its majority.
func (s *Shard) stalled(now time.Duration) bool {
	return s.inProgress.Work > 0 && now-s.movedAt > timeout.InProgress
}

// oldestFirst is a heap of shards, by their places.
type oldestFirst []*Shard

func (ss oldestFirst) Len() int           { return len(ss) }
func (ss oldestFirst) Swap(i, j int)      { ss[i], ss[j] = ss[j], ss[i] }
func (ss oldestFirst) Less(i, j int) bool { return ss[i].place < ss[j].place }
func (ss *oldestFirst) Push(s any)        { *ss = append(*ss, s.(*Shard)) }

func (ss *oldestFirst) Pop() any {
	last := (*ss)[len(*ss)-1]
	*ss = (*ss)[:len(*ss)-1]
	return last
}
