package admission

import (
	"time"

	"github.com/parcelwise/waybill/internal/model/call"
)

// A client chooses its seqs, and how many calls it makes. So each sender's calls wait in a line of their own,
// which counts as no older than its floor, and each call that is admitted from it raises that.
// Calls without a sender have no floor: they are deliveries, or their clients could as well choose their names.

const (
	// maxHeadStart is how long a sender that has had a turn may still count as having waited.
	maxHeadStart = time.Second
	// turnCost is how much of that a unit of work uses up. It comes back as time passes.
	turnCost = time.Millisecond
	// bytesPerTurn of a charge use up as much. A whole page is little work while it waits, but takes long to read.
	bytesPerTurn = 32 << 10
	// floorPlaces is how many floors are kept. Senders that share one lose at most their head start.
	floorPlaces = 1 << 16
)

// line has one sender's calls for one shard.
type line struct {
	sender  call.Sender
	waiting waiters
	work    int
	// floor is a cluster time. Turn breaks ties, and index is the line's place in its heap.
	floor, turn uint64
	index       int
}

func (l *line) rank() uint64 { return max(l.waiting[0].rank, l.floor) }

func (l *line) push(w waiter) {
	l.waiting, l.work = append(l.waiting, w), l.work+w.charge.Work
	l.waiting.rise(len(l.waiting)-1, w)
}

// floors outlast the lines. Otherwise a sender with one call at a time for each shard would always be new.
type floors []uint64

func (fs floors) of(sender call.Sender) uint64 {
	if fs == nil || sender == 0 {
		return 0
	}
	return fs[sender%floorPlaces]
}

// raise makes a line pay for what was admitted from it.
func (fs *floors) raise(l *line, admitted call.Charge, now uint64) {
	if l.sender == 0 {
		return
	}
	if *fs == nil {
		*fs = make(floors, floorPlaces)
	}
	floor := &(*fs)[l.sender%floorPlaces]
	*floor = min(now, max(*floor, now-uint64(maxHeadStart.Microseconds()))+uint64(admitted.Work+admitted.Bytes/bytesPerTurn)*uint64(turnCost.Microseconds()))
	l.floor = *floor
}

// lines is a heap, with the one whose turn it is on top.
type lines []*line

// oldestWrite is that of waiters, for the lines near the top.
func (ls lines) oldestWrite() (oldest uint64) {
	for _, l := range ls[:min(len(ls), batch-1)] {
		if rank := l.waiting.oldestWrite(0); rank != 0 {
			oldest = older(oldest, max(rank, l.floor))
		}
	}
	return oldest
}

func (ls lines) Len() int { return len(ls) }

func (ls lines) Less(i, j int) bool {
	a, b := ls[i].rank(), ls[j].rank()
	return a < b || a == b && ls[i].turn < ls[j].turn
}

func (ls lines) Swap(i, j int) {
	ls[i], ls[j] = ls[j], ls[i]
	ls[i].index, ls[j].index = i, j
}

func (ls *lines) Push(l any) {
	l.(*line).index = len(*ls)
	*ls = append(*ls, l.(*line))
}

func (ls *lines) Pop() any {
	end := len(*ls) - 1
	last := (*ls)[end]
	(*ls)[end], *ls = nil, (*ls)[:end]
	return last
}
