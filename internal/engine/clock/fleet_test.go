package clock

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

const (
	epoch = 1_800_000_000 * time.Second
	round = timeout.Heartbeat
)

// A fleet plays real clocks on a fake network, as a rule in rounds of a heartbeat. Node i is in region i%3.
type fleet struct {
	t      *testing.T
	random *rand.Rand
	layout *cluster.Map
	nodes  []*machine
	now    time.Duration
	// step is the time from one round to the next.
	step time.Duration
	// way returns how long a packet takes, or less than 0 if it is lost. It may be nil.
	way     func(from, to int) time.Duration
	contact time.Duration
	// jitter is the most that chance adds to each half of a round trip.
	jitter time.Duration
	// tables counts those that have been sent.
	tables int
}

type machine struct {
	*Clock
	mono, wallOff time.Duration
	// gain is added to the monotonic clock in each round.
	gain  time.Duration
	inbox []letter
}

type letter struct {
	from      cluster.NodeID
	note      Note
	due, trip time.Duration
}

func newFleet(t *testing.T, size int) *fleet {
	f := &fleet{t: t, random: rand.New(rand.NewPCG(uint64(size), 1)), layout: new(cluster.Map), contact: timeout.Contact, step: round}
	f.layout.Window, f.layout.Replicas = 15*time.Minute, 3
	for i := range size {
		f.layout.Nodes, f.nodes = append(f.layout.Nodes, cluster.Node{ID: cluster.NodeID(i + 1)}), append(f.nodes, new(machine))
	}
	for i := range size {
		f.start(i, 0)
	}
	return f
}

// start runs a node anew, on a wall clock that is off by so much.
func (f *fleet) start(i int, wallOff time.Duration) {
	m, saved := f.nodes[i], Saved{}
	if m.Clock != nil {
		saved = m.Save()
	}
	*m = machine{Clock: New(cluster.NodeID(i+1), f.random.Uint64(), f.layout, saved), wallOff: wallOff}
}

func (f *fleet) stop(i int) { f.nodes[i].Clock = nil }

// run calls check, unless it is nil, after each round of each node.
func (f *fleet) run(span time.Duration, check func(*machine)) {
	for end := f.now + span; f.now < end; {
		f.now += f.step
		// Packets that take no time come later in the same round, so all read their clocks first.
		f.each(func(_ int, m *machine) {
			m.mono += f.step + m.gain
			m.Tick(m.mono, uint64((epoch + f.now + m.wallOff).Microseconds()))
		})
		f.each(func(i int, m *machine) {
			m.inbox = slices.DeleteFunc(m.inbox, func(l letter) bool {
				if l.due <= f.now {
					m.Hear(l.from, l.note, l.trip+f.now-l.due)
				}
				return l.due <= f.now
			})
			m.Settle(f.now%(round/4) == 0, f.contact)
			m.Logged(m.Now().Cluster)
			f.send(i)
			if check != nil {
				check(m)
			}
		})
	}
}

func (f *fleet) each(do func(int, *machine)) {
	for i, m := range f.nodes {
		if m.Clock != nil {
			do(i, m)
		}
	}
}

func (f *fleet) send(from int) {
	m := f.nodes[from]
	for _, to := range m.Due(nil) {
		var took time.Duration
		if f.way != nil {
			took = f.way(from, int(to-1))
		}
		if peer, note := f.nodes[to-1], m.NoteFor(to); took >= 0 && peer.Clock != nil {
			note.Table, f.tables = slices.Clone(note.Table), f.tables+min(len(note.Table), 1)
			back := took
			if f.jitter > 0 {
				took, back = took+time.Duration(f.random.Int64N(int64(f.jitter))), back+time.Duration(f.random.Int64N(int64(f.jitter)))
			}
			peer.inbox = append(peer.inbox, letter{m.own.node, note, f.now + took, took + back})
		}
	}
}

func (f *fleet) ahead(m *machine) time.Duration {
	return time.Duration(m.Now().Cluster)*time.Microsecond - epoch - f.now
}

// tells demands of every node a time that is so near true time plus off.
func (f *fleet) tells(off, within time.Duration) func(*machine) {
	return func(m *machine) {
		if wrong := f.ahead(m) - off; !m.Now().Sure() || wrong.Abs() > within {
			require.Failf(f.t, "wrong time", "at %v, node %d is off by %v, and sure is %v", f.now, m.own.node, wrong, m.Now().Sure())
		}
	}
}

// counted returns how far the first node's stopwatch runs meanwhile.
func (f *fleet) counted(meanwhile func()) time.Duration {
	before := f.nodes[0].Now().Stopwatch
	meanwhile()
	return time.Duration(f.nodes[0].Now().Stopwatch-before) * time.Microsecond
}

func regions(apart time.Duration) func(from, to int) time.Duration {
	return func(from, to int) time.Duration {
		if from%3 == to%3 {
			return 0
		}
		return apart
	}
}
