package catalog

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// world is a cluster with no processes and no time, whose nodes go by the choices of choice.go. Each change of map is held to these rules:
//
//  1. No real disk takes the map of a rehearsal, and no real machine enrols with one.
//  2. No node takes back a recovery or a retirement.
//  3. A node gives up its place only to a recovery or a retirement.
//  4. A node gives up an edit only to a recovery, to a retirement, or because an operator has accepted the loss.
//
// An operator who decides a dispute knows which recoveries were rehearsed.
type world struct {
	t        *testing.T
	machines []*machine
	// latest is what each charter's etcd holds, and rehearsed has the charters that copies made.
	latest    map[string]*State
	rehearsed map[string]bool
	story     []string
	// drawn counts the ids of runs and recoveries, and inLab has the recoveries that copies made.
	drawn uint64
	inLab map[uint64]bool
}

type machine struct {
	name, addr string
	hints      []string
	up, lab    bool
	// replaced is the note of replaced.go.
	replaced bool
	disk
}

type disk struct {
	state *State
	lives []cluster.RunID
	// member is the charter whose etcd has files here.
	member string
	// A disk of a rehearsal is refuted by the real ones, and refutes them, if it was copied from one.
	rehearsal, copied bool
	// A restored disk was put back from a copy. It is refuted by those that have missed its recovery.
	restored bool
	dispute
}

func newWorld(t *testing.T, count int) *world {
	w := &world{t: t, latest: map[string]*State{}, rehearsed: map[string]bool{}, inLab: map[uint64]bool{}}
	s := &State{Seats: []cluster.NodeID{1, 2, 3}, Charter: Charter{ID: "first", Revision: 1}}
	s.Revision, s.Shards, s.Placements = 1, 1, []cluster.Placement{{}}
	var hints []string
	for range count {
		s.LastNode++
		name := fmt.Sprint("n", s.LastNode)
		s.Nodes = append(s.Nodes, cluster.Node{ID: s.LastNode, Name: name, ClientAddr: name})
		s.Placements[0].Nodes = append(s.Placements[0].Nodes, s.LastNode)
		hints = append(hints, name)
	}
	for i, n := range s.Nodes {
		w.add(n.Name, n.ClientAddr, hints, s)
		if s.Seated(n.ID) {
			w.machines[i].member = s.Charter.ID
		}
	}
	w.latest[s.Charter.ID] = s
	return w
}

func (w *world) add(name, addr string, hints []string, s *State) *machine {
	m := &machine{name: name, addr: addr, hints: hints, up: true, disk: disk{state: s}}
	w.machines = append(w.machines, m)
	w.beginRun(m)
	return m
}

func (w *world) beginRun(m *machine) {
	w.drawn++
	m.lives = append(slices.Clone(m.lives), cluster.RunID(w.drawn))
}

func (w *world) note(format string, args ...any) {
	w.story = append(w.story, fmt.Sprintf(format, args...))
}

func (w *world) require(holds bool, what string) {
	if !holds {
		for _, m := range w.machines {
			w.note("%s: up %v, on %s at %d", m, m.up, m.charter(), m.state.Revision)
		}
		require.FailNow(w.t, what, "%q", w.story)
	}
}

func (m *machine) String() string  { return m.name + "@" + m.addr }
func (m *machine) charter() string { return m.state.Charter.ID }

func (m *machine) placedIn(s *State) bool {
	me, _ := s.NodeNamed(m.name)
	return me.ClientAddr == m.addr
}

func (m *machine) runs() bool { return m.up && m.placedIn(m.state) }

func (m *machine) disputes() bool { return m.Rival != nil && m.state.lacksRecoveryOf(m.Rival) }

func (w *world) at(addr string) *machine {
	if i := slices.IndexFunc(w.machines, func(m *machine) bool { return m.up && m.addr == addr }); i >= 0 {
		return w.machines[i]
	}
	return nil
}

func (w *world) stop(machines ...*machine) {
	for _, m := range machines {
		w.note("stop %s", m)
		m.up = false
	}
}

func (w *world) start(machines ...*machine) {
	for _, m := range machines {
		if w.at(m.addr) == nil && !m.replaced {
			w.note("start %s", m)
			m.up = true
			w.beginRun(m)
		}
	}
}

func (w *world) works(s *State) bool {
	s, votes := w.latest[s.Charter.ID], 0
	for _, id := range s.Seats {
		node, _ := s.Node(id)
		if m := w.at(node.ClientAddr); m != nil && m.runs() && m.charter() == s.Charter.ID && m.member == s.Charter.ID {
			votes++
		}
	}
	return 2*votes > len(s.Seats)
}

// worksFor reports whether a node's catalog works, and holds a map of its lineage.
func (w *world) worksFor(m *machine) bool {
	return w.works(m.state) && w.latest[m.charter()].isKinOf(m.state)
}

func (w *world) edit(m *machine, what string, change func(*State)) bool {
	if !m.up || !w.worksFor(m) {
		return false
	}
	w.note("%s at %s", what, m)
	s := w.latest[m.charter()].draft()
	change(s)
	s.Revision++
	w.latest[m.charter()] = s
	w.take(m, s)
	return true
}

func (w *world) touch(m *machine)  { w.edit(m, "edit", func(*State) {}) }
func (w *world) retire(m *machine) { w.edit(m, "retire", func(s *State) { s.Retired = true }) }

// seat has a node's member rejoin, or gives it a free seat.
func (w *world) seat(m *machine) {
	if !m.runs() || !w.worksFor(m) || m.member == m.charter() {
		return
	}
	s := w.latest[m.charter()]
	me, _ := s.NodeNamed(m.name)
	if !s.Seated(me.ID) && len(s.Seats) < 3 {
		w.edit(m, "seat", func(s *State) { s.Seats = append(s.Seats, me.ID) })
	}
	m.member = m.charter()
}

func (w *world) join(via *machine) (joiner *machine) {
	name := fmt.Sprint("j", len(w.machines))
	if w.edit(via, "join", func(s *State) {
		s.LastNode++
		s.Nodes = append(s.Nodes, cluster.Node{ID: s.LastNode, Name: name, ClientAddr: name})
	}) {
		joiner = w.add(name, name, []string{via.addr}, w.latest[via.charter()])
	}
	return joiner
}

func (w *world) rebuild(m *machine) bool {
	var offers []offer
	for _, other := range w.machines {
		if w.meet(m, other); w.hears(m, other) && !m.refutes(other) && m.knows(other) {
			offers = append(offers, offer{State: other.state})
		}
	}
	if !m.up || w.worksFor(m) || checkBasis(m.state, offers) != nil || w.poll(m, m.state).checkRebuild() != nil {
		return false
	}
	w.recharter(m, m)
	w.tell(m)
	return true
}

// tell has a node tell those of its map to follow its catalog.
func (w *world) tell(teller *machine) {
	for _, n := range teller.state.Nodes {
		if m := w.at(n.ClientAddr); m != nil {
			w.meetAsTold(m, teller, teller.addr)
		}
	}
}

// gather is a rebuild on a node whose catalog works. It reports whether the command went on to tell the nodes.
func (w *world) gather(m *machine, acceptLoss bool) bool {
	w.settle()
	if !m.up || !w.worksFor(m) {
		return false
	}
	var rivals []*State
	for _, n := range m.state.Nodes {
		if o := w.at(n.ClientAddr); o != nil && o.name == n.Name && o.state.isKinOf(m.state) && !m.state.includes(o.state) {
			rivals = append(rivals, o.state)
		}
	}
	if len(rivals) > 0 {
		if !acceptLoss || m.state.draft().supersede(rivals) != nil {
			return false
		}
		w.edit(m, "accept the loss", func(s *State) { _ = s.supersede(rivals) })
	}
	w.tell(m)
	return true
}

func (w *world) recharter(m *machine, moved ...*machine) {
	s := m.state.draft()
	for _, to := range moved {
		s.Nodes[slices.IndexFunc(s.Nodes, func(n cluster.Node) bool { return n.Name == to.name })].ClientAddr = to.addr
	}
	earlier := map[string]uint64{s.Charter.ID: s.Revision}
	maps.Copy(earlier, s.Charter.Earlier)
	me, _ := s.NodeNamed(m.name)
	s.Revision, s.LastNode, s.Seats = s.Revision+revisionLeap, s.LastNode+nodeLeap, []cluster.NodeID{me.ID}
	s.Charter = Charter{ID: fmt.Sprint("charter", len(w.latest)), Revision: s.Revision, Earlier: earlier}
	w.note("rebuild %s at %s", s.Charter.ID, m)
	w.latest[s.Charter.ID], w.rehearsed[s.Charter.ID] = s, m.rehearsal
	m.state, m.member = s, s.Charter.ID
}

// recover gives some machines up, and returns their successors, whose addresses have the suffix.
func (w *world) recover(survivor *machine, suffix string, lost ...*machine) (successors []*machine) {
	w.stop(lost...)
	if !w.works(survivor.state) {
		w.recharter(survivor)
		w.tell(survivor)
	}
	for _, m := range lost {
		next := w.add(m.name, m.addr+suffix, []string{survivor.addr}, nil)
		next.lab, next.rehearsal = m.lab, m.rehearsal
		next.state, successors = survivor.state, append(successors, next)
	}
	w.edit(survivor, "enrol", func(s *State) {
		for _, m := range successors {
			s.Nodes[slices.IndexFunc(s.Nodes, func(n cluster.Node) bool { return n.Name == m.name })].ClientAddr = m.addr
		}
	})
	w.extend(survivor)
	for _, next := range successors {
		next.state = survivor.state
		w.seat(next)
	}
	return successors
}

// extend has a node's catalog record a recovery. For a node that does not run on that side, a machine that the story leaves out answers.
func (w *world) extend(by *machine) {
	w.edit(by, "recover", func(s *State) {
		answered := map[cluster.NodeID]cluster.RunID{}
		for _, n := range s.Nodes {
			w.drawn++
			answered[n.ID] = cluster.RunID(w.drawn)
			if m := w.at(n.ClientAddr); m != nil && m.lab == by.lab {
				answered[n.ID] = m.lives[len(m.lives)-1]
			}
		}
		s.Extend(cluster.Recovery{ID: w.drawn}, answered)
		w.inLab[w.drawn] = by.rehearsal
	})
}

// rehearse stops all, and runs copies of them. At the same addresses, the caller must stop those before it starts the originals.
func (w *world) rehearse(suffix string) (copies []*machine) {
	originals := slices.Clone(w.machines)
	w.stop(originals...)
	var hints []string
	for _, m := range originals {
		hints = append(hints, m.addr+suffix)
	}
	for _, m := range originals {
		twin := w.add(m.name, m.addr+suffix, hints, nil)
		twin.disk, twin.lab = m.disk, true
		twin.rehearsal, twin.copied = true, true
		w.beginRun(twin)
		copies = append(copies, twin)
	}
	w.recharter(copies[0], copies...)
	for _, twin := range copies[1:] {
		twin.state = copies[0].state
		w.seat(twin)
	}
	return copies
}

func (w *world) putIn(m, from *machine) {
	w.stop(m, from)
	w.note("%s gets the disk of %s", m, from)
	m.disk, from.replaced = from.disk, true
	w.start(m)
}

func (m *machine) knows(other *machine) bool {
	return slices.Contains(m.hints, other.addr) || slices.ContainsFunc(m.state.Nodes, func(n cluster.Node) bool { return n.ClientAddr == other.addr })
}

func (m *machine) refutes(other *machine) bool {
	return m.runs() && (other.copied && !m.rehearsal || m.copied && !other.rehearsal || other.restored && m.state.lacksRecoveryOf(other.state))
}

// hears reports whether a node would read another's map.
func (w *world) hears(m, other *machine) bool {
	return other != m && other.up && (other.state.isKinOf(m.state) && !m.refutes(other) || !other.state.isKinOf(m.state) && other.runs())
}

// empty starts a machine on a new disk, and has another call it before any that its flags name is up.
func (w *world) empty(m, caller *machine) {
	first := w.latest["first"]
	if checkCaller(offer{caller.state, caller.addr}, m.hints) == nil {
		first = caller.state
	}
	m.disk = disk{state: first}
	w.start(m)
	w.take(m, first)
}

// decide wants the machines to have stopped, each on its own map, and then tells them the truth.
func (w *world) decide(machines ...*machine) {
	w.settle()
	for _, m := range machines {
		w.require(m.up && m.disputes(), fmt.Sprint(m, " has not stopped for an operator"))
	}
	w.decideAny()
}

func (w *world) decideAny() {
	w.settle()
	for _, m := range w.machines {
		switch {
		case !m.up || !m.disputes():
		case w.inLab[m.state.partsAt(m.Rival)]:
			m.dispute = dispute{Rehearsals: append(m.Rehearsals, m.state.partsAt(m.Rival))}
		default:
			rival := m.Rival
			m.up, m.replaced = m.placedIn(rival), !m.placedIn(rival)
			m.disk = disk{state: rival, rehearsal: m.lab}
			w.beginRun(m)
		}
	}
}

func (w *world) poll(m *machine, theirs *State) sight {
	seen := sight{name: m.name, addr: m.addr, hints: m.hints, ours: m.state, theirs: theirs, answers: map[string]answer{}}
	seen.ran, seen.rehearsals = func(run cluster.RunID) bool { return slices.Contains(m.lives, run) }, m.Rehearsals
	for _, addr := range seen.toAsk() {
		seen.answers[addr] = answer{}
		if other := w.at(addr); other != nil && other.runs() && other.name != m.name {
			refuted := m.refutes(other)
			seen.answers[addr] = answer{other.name, other.charter(), refuted}
		}
	}
	return seen
}

// meet has a node consider the map of one that it would ask, or that would call it. It reports whether anything changed.
func (w *world) meet(m, other *machine) bool { return w.meetAsTold(m, other, "") }

func (w *world) meetAsTold(m, other *machine, teller string) bool {
	_, descends := m.state.forkFrom(other.state)
	calls := other.knows(m) && (descends || m.charter() == other.charter() || !m.state.isKinOf(other.state))
	if !m.up || !w.hears(m, other) || !m.knows(other) && !calls && teller == "" {
		return false
	}
	before, theirs := m.state, other.state
	if w.worksFor(m) {
		w.take(m, w.latest[m.charter()])
	}
	if w.works(theirs) && theirs.isKinOf(m.state) {
		theirs = w.latest[theirs.Charter.ID]
	}
	seen := w.poll(m, theirs)
	seen.oursWorks, seen.theirsWorks, seen.teller = w.worksFor(m), w.works(theirs), teller
	ownCatalog := m.charter() == theirs.Charter.ID && m.state.isKinOf(theirs)
	switch {
	case !m.up:
	case !ownCatalog && seen.judge() == errDisputed:
		m.Rival = theirs
	case ownCatalog && theirs.Revision > m.state.Revision, !ownCatalog && seen.judge() == nil:
		w.take(m, theirs)
	case !m.runs() && !m.disputes() && w.worksFor(m) && w.poll(m, m.state).checkEnrolment() == nil:
		w.require(!w.rehearsed[m.charter()] || m.lab, "a real machine enrols with a rehearsal")
	}
	return m.state != before
}

func (w *world) take(m *machine, s *State) {
	if s.Charter.ID != m.charter() {
		w.note("%s takes %s", m, s.Charter.ID)
	}
	w.require(!w.rehearsed[s.Charter.ID] || m.rehearsal, "a real disk takes a rehearsal's map")
	w.require(!w.inLab[m.state.partsAt(s)] || m.rehearsal, "a real disk takes a rehearsed recovery")
	w.require(!s.lacksRecoveryOf(m.state) && (s.Retired || !m.state.Retired), "a recovery or a retirement is undone")
	w.require(s.includes(m.state) || s.retires(m.state) || !s.isKinOf(m.state), "an edit is lost unasked")
	if m.runs() && !m.placedIn(s) {
		w.require(s.retires(m.state) || !s.isKinOf(m.state), "a sound node is thrown out")
		m.up, m.replaced = false, true
	}
	m.state = s
}

// settle lets all nodes meet until none changes its mind.
func (w *world) settle() {
	for round, changed := 0, true; changed; round++ {
		w.require(round < 20, "nodes change their minds for ever")
		changed = false
		for _, m := range w.machines {
			for _, other := range w.machines {
				changed = w.meet(m, other) || changed
			}
		}
		for _, m := range w.machines {
			was := m.member
			w.seat(m)
			changed = changed || m.member != was
		}
	}
}

// requireOn settles, and then wants the machines to run on a charter.
func (w *world) requireOn(charter string, machines ...*machine) {
	w.settle()
	for _, m := range machines {
		w.require(m.runs() && !m.disputes() && m.charter() == charter, fmt.Sprint(m, " does not serve on ", charter))
	}
}
