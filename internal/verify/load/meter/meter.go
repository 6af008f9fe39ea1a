// Package meter keeps the waits of a load's requests, second by second.
package meter

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

// Group is a set of requests that are reported together.
type Group uint8

const (
	Writes       Group = iota // on clean links: the ones that are judged
	BadWrites                 // on bad links
	Reads                     // on clean links
	BadReads                  // on bad links
	HotWrites                 // to the hot counter or shard, on clean links
	BadHotWrites              // the same, on bad links
	Retries                   // of old ids
	Landings                  // of a sample of follow-ups, from when their writes were due
	Lateness                  // how late the generator itself took up each arrival
	Histories                 // reads of whole histories, on clean links
	groups
)

// Never is the wait of a request with no final answer.
const Never = time.Duration(math.MaxInt64)

// idleSeconds is how long a second's histogram stays unpacked after its last sample.
const idleSeconds = 3

// Meter takes samples from many goroutines at little cost: they go into one of
// many buffers, which Collect empties into histograms. Times are offsets from
// the start of the measurement, and negative in the warm-up.
type Meter struct {
	buffers [64]buffer

	// The rest belongs to the goroutine that calls Collect.
	first  int
	series Series
	open   map[cell]*openTally
	spare  []sample
	live   *live
}

// Live is what is known of the followed group while the run goes on.
type Live struct {
	// Waits covers the waits that ended since the last view, whenever they were due.
	Waits Waits
	// Slow counts the slow waits since the warm-up.
	Slow int64
}

type live struct {
	group  Group
	limit  time.Duration
	recent *tally
	slow   int64
}

type buffer struct {
	mu      sync.Mutex
	samples []sample
	_       [32]byte // Fills the cache line.
}

type sample struct {
	due, wait time.Duration
	group     Group
	applied   bool
}

// cell names a group's waits in the second with the given index in the series.
type cell struct {
	index int32
	group int32
}

type openTally struct {
	*tally
	touched time.Duration
}

// New returns a meter for a run with the given warm-up.
func New(warmup time.Duration) *Meter {
	return &Meter{first: secondOf(-warmup), open: map[cell]*openTally{}}
}

func secondOf(t time.Duration) int { return int(math.Floor(t.Seconds())) }

// Record notes the wait of a request that was due at the given time. If it is
// a write that applied, it also counts toward the goodput when its wait ended.
func (m *Meter) Record(group Group, due, wait time.Duration, applied bool) {
	b := &m.buffers[rand.N(len(m.buffers))]
	b.mu.Lock()
	b.samples = append(b.samples, sample{due: due, wait: wait, group: group, applied: applied})
	b.mu.Unlock()
}

// Collect takes in the samples recorded so far. Call it several times a second.
func (m *Meter) Collect(now time.Duration) {
	for i := range m.buffers {
		b := &m.buffers[i]
		b.mu.Lock()
		m.spare, b.samples = b.samples, m.spare[:0]
		b.mu.Unlock()
		for _, s := range m.spare {
			m.add(s, now)
		}
	}
	for c, t := range m.open {
		if now-t.touched > idleSeconds*time.Second {
			m.pack(c)
			delete(m.open, c)
		}
	}
}

func (m *Meter) add(s sample, now time.Duration) {
	c := cell{index: int32(m.index(s.due)), group: int32(s.group)}
	t := m.open[c]
	if t == nil {
		t = &openTally{tally: newTally()}
		if err := t.merge(*m.series[c.index].of(s.group)); err != nil {
			panic(err) // This meter packed it.
		}
		m.open[c] = t
	}
	t.add(s.wait)
	t.touched = now

	if l := m.live; l != nil && s.group == l.group {
		l.recent.add(s.wait)
		if s.wait > l.limit && s.due >= 0 {
			l.slow++
		}
	}

	if s.applied {
		index := m.index(s.due + s.wait)
		m.series[index].Applied++
		if s.group == HotWrites || s.group == BadHotWrites {
			m.series[index].HotApplied++
		}
	}
}

// index returns the place in the series of the second that holds t, and makes room for it.
func (m *Meter) index(t time.Duration) int {
	index := secondOf(t) - m.first
	for len(m.series) <= index {
		m.series = append(m.series, Second{Second: m.first + len(m.series)})
	}
	return index
}

func (m *Meter) pack(c cell) {
	*m.series[c.index].of(Group(c.group)) = m.open[c].waits()
}

// Follow starts a live view of one group, in which a wait over limit is slow.
func (m *Meter) Follow(group Group, limit time.Duration) {
	m.live = &live{group: group, limit: limit, recent: newTally()}
}

// Live returns the view, and starts its Waits afresh.
func (m *Meter) Live() Live {
	view := Live{Waits: m.live.recent.waits(), Slow: m.live.slow}
	m.live.recent = newTally()
	return view
}

// Applied returns the writes that were acknowledged in the second that holds t.
func (m *Meter) Applied(t time.Duration) int64 {
	index := m.index(t)
	return m.series[index].Applied
}

// Series returns every second that has been collected.
func (m *Meter) Series() Series {
	for c := range m.open {
		m.pack(c)
	}
	return m.series
}
