package balancer

import (
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/placement"
	"github.com/parcelwise/waybill/internal/control/survey"
)

const (
	// pinFor is how long a shard stays where an operator put it.
	pinFor = time.Hour
	// calmFor is how long the set of nodes must stay the same before anything is
	// evened out. Nodes often join in batches, and a replica should move once.
	calmFor = 3 * time.Second
	// loadMemory is the time over which a shard's load is averaged.
	loadMemory = 30 * time.Second
)

// judge turns surveys into decisions. It does no I/O, and all that it remembers
// is timed on one balancer's monotonic clock: a successor starts every wait anew, but for those for silent nodes.
type judge struct {
	cfg         Config
	absent      *absences
	stuckSince  map[cluster.NodeID]time.Time
	relapses    map[cluster.NodeID]relapse
	pinnedSince map[pin]time.Time
	loads       []average
	nodes       []placement.Node
	calmSince   time.Time
}

type pin struct {
	shard    uint32
	revision uint64
}

// decision is one edit.
type decision struct {
	changes []placement.Change
	unpin   []uint32
	// overtake has the shards that have acted on a later placement than the map's, from a catalog that was given up, and its revision.
	overtake map[uint32]uint64
	// gone has the nodes that have gone, or come back.
	gone map[cluster.NodeID]bool
	// joined has those that are joining no more.
	joined []cluster.NodeID
	// admitted has those that are about to be.
	admitted []cluster.NodeID
	// seats is nil if they stay as they are.
	seats []cluster.NodeID
	// keepers is nil if they stay as they are.
	keepers *cluster.Keepers
	// unfinished is true if something is under way that should soon end.
	unfinished bool
}

func (d decision) empty() bool {
	return len(d.changes)+len(d.unpin)+len(d.overtake)+len(d.gone)+len(d.joined)+len(d.admitted) == 0 && d.seats == nil && d.keepers == nil
}

func (d decision) apply(s *catalog.State) {
	for shard, revision := range d.overtake {
		s.Placements[shard].Revision = revision + 1
	}
	for _, c := range d.changes {
		s.Place(c.Shard, c.Nodes)
	}
	for _, shard := range d.unpin {
		delete(s.Pins, shard)
	}
	for i, n := range s.Nodes {
		if gone, changed := d.gone[n.ID]; changed {
			s.Nodes[i].Gone = gone
		}
		s.Nodes[i].Joining = n.Joining && !slices.Contains(d.joined, n.ID)
		s.Nodes[i].Admitted = s.Nodes[i].Joining && (n.Admitted || slices.Contains(d.admitted, n.ID))
	}
	if d.seats != nil {
		s.Seats = d.seats
	}
	if d.keepers != nil {
		s.Keepers = *d.keepers
	}
}

func newJudge(cfg Config) *judge {
	return &judge{cfg: cfg, absent: &absences{}, relapses: map[cluster.NodeID]relapse{}}
}

// Offline returns the balancer's round without its calls, for the simulator. That makes at most one edit of a state that is not shared yet.
// Every seat is taken to vote.
func Offline(cfg Config) func(now time.Time, state *catalog.State, seen *survey.Survey) (edited bool) {
	j := newJudge(cfg)
	return func(now time.Time, state *catalog.State, seen *survey.Survey) bool {
		d := j.decide(now, state, seen, state.Seats)
		d.apply(state)
		return !d.empty()
	}
}

func (j *judge) decide(now time.Time, state *catalog.State, seen *survey.Survey, voters []cluster.NodeID) decision {
	j.averageLoads(now, seen)
	nodes := j.statuses(now, state, seen)
	if !slices.Equal(nodes, j.nodes) {
		j.logReplacements(now, nodes, state)
		j.nodes, j.calmSince = nodes, now
	}
	view := placement.View{
		Nodes: nodes, Replicas: state.Replicas, OwnerZones: state.OwnerZones, MovesPerNode: j.cfg.MovesPerNode,
		Slow:     nodesThatSay(seen, func(r cluster.Report) bool { return r.Slow }),
		Full:     nodesThatSay(seen, func(r cluster.Report) bool { return len(r.NoRoomFor) > 0 }),
		Capacity: Capacities(seen), Dismissed: map[cluster.NodeID]bool{},
		RepairOnly: now.Sub(j.calmSince) < calmFor,
	}
	for _, n := range state.Nodes {
		view.Dismissed[n.ID] = n.Draining
	}
	d := decision{unfinished: view.RepairOnly, overtake: map[uint32]uint64{}}
	for i, shard := range seen.Shards {
		if shard.Revision > state.Placements[i].Revision {
			d.overtake[uint32(i)] = shard.Revision
		}
		_, pinned := state.Pins[uint32(i)]
		s := placement.Shard{
			Nodes: state.Placements[i].Nodes, Owner: shard.Owner, Pinned: pinned,
			Moving: !seen.Placed(i), Arriving: seen.Arriving(i), Load: j.loads[i].load,
			NoRoom: seen.NoRoom(i), Departing: seen.Departing(i), Missing: seen.Missing(i),
		}
		view.Shards = append(view.Shards, s)
		allAnswered := !slices.ContainsFunc(s.Nodes, func(id cluster.NodeID) bool { return !seen.Answered(id) })
		d.unfinished = d.unfinished || s.Owner != 0 && s.Moving && allAnswered && len(s.NoRoom) == 0
	}
	d.changes = placement.Next(view)
	d.unpin = j.expiredPins(now, state)
	d.gone = j.goneOrBack(now, seen)
	d.admitted, d.joined = endJoins(seen, joined(seen, !d.unfinished && len(d.changes) == 0))
	d.seats = nextSeats(state, nodes, seen, voters)
	unseated, learning := without(voters, state.Seats...), without(state.Seats, voters...)
	d.unfinished = d.unfinished || len(unseated) > 0 || slices.ContainsFunc(learning, seen.Answered) || state.Keepers.Changing
	if keepers, changed := seen.NextKeepers(); changed {
		d.keepers = &keepers
	}
	return d
}

func nodesThatSay(seen *survey.Survey, says func(cluster.Report) bool) map[cluster.NodeID]bool {
	nodes := map[cluster.NodeID]bool{}
	for id, report := range seen.Reports {
		if says(report) {
			nodes[id] = true
		}
	}
	return nodes
}

// statuses says which nodes are up, which may come back, and which are to go.
func (j *judge) statuses(now time.Time, state *catalog.State, seen *survey.Survey) []placement.Node {
	m, needed := seen.Map, seen.Needed()
	j.absent.note(now, m.Nodes, seen.Answered)
	usable, missed := 0, 0
	for _, n := range m.Nodes {
		switch {
		case n.Draining:
		case seen.Answered(n.ID):
			usable++
		case needed[n.ID] > 0:
			missed++
		}
	}
	// Replacing helps only if enough nodes are left for whole shards. And when
	// many are silent at once the network is the likelier cause, while copying
	// all their data would swamp the rest.
	mayReplace := func(more int) bool {
		return usable-more >= m.Replicas && missed+more <= max(1, m.Replicas/2, (usable+missed)/4)
	}
	// The stuck ones don't hold up the replacement of the dead.
	stuck := j.stuckNodes(now, seen)
	holding := slices.DeleteFunc(slices.Clone(stuck), func(id cluster.NodeID) bool { return needed[id] == 0 })
	usable -= len(stuck) - len(holding)

	var nodes []placement.Node
	dark := darkZones(seen, needed)
	for _, n := range m.Nodes {
		status := placement.Up
		silent, overdue := j.silence(now, n.ID)
		switch {
		case n.Draining, overdue && mayReplace(0) && (needed[n.ID] == 0 || !dark[n.Zone]):
			status = placement.Leaving
		case slices.Contains(stuck, n.ID) && mayReplace(len(holding)):
			status = placement.Leaving
			j.noteReplaced(now, n.ID)
		case silent && needed[n.ID] == 0 && (overdue || !state.Seated(n.ID)):
			// It holds nothing, so there is no reason to wait for it.
			status = placement.Leaving
		case silent:
			status = placement.Down
		}
		nodes = append(nodes, placement.Node{ID: n.ID, Zone: n.Zone, Status: status})
	}
	j.restRelapsed(now, nodes, m.Replicas)
	return nodes
}

// darkZones returns the zones in which no node answers, and several hold replicas. The network is the likelier cause,
// and only an operator gives such a zone up. A zone's only node is replaced like any other.
func darkZones(seen *survey.Survey, needed map[cluster.NodeID]int) map[string]bool {
	holders, answers := map[string]int{}, map[string]bool{}
	for _, n := range seen.Map.Nodes {
		answers[n.Zone] = answers[n.Zone] || seen.Answered(n.ID)
		if needed[n.ID] > 0 {
			holders[n.Zone]++
		}
	}
	dark := map[string]bool{}
	for zone, count := range holders {
		dark[zone] = count > 1 && !answers[zone]
	}
	return dark
}

// goneOrBack keeps dead nodes that stay listed from counting towards the majority that cluster time needs.
func (j *judge) goneOrBack(now time.Time, seen *survey.Survey) map[cluster.NodeID]bool {
	changed, needed, spare := map[cluster.NodeID]bool{}, seen.Needed(), seen.Spare()
	for _, n := range seen.Map.Nodes {
		silent, overdue := j.silence(now, n.ID)
		gone := silent && (n.Gone && needed[n.ID] == 0 || spare[n.ID] && (n.Draining || overdue))
		if gone != n.Gone {
			changed[n.ID] = gone
		}
	}
	return changed
}

func (j *judge) logReplacements(now time.Time, nodes []placement.Node, state *catalog.State) {
	for i, n := range nodes {
		was := func(status placement.Status) bool {
			return slices.Contains(j.nodes, placement.Node{ID: n.ID, Zone: n.Zone, Status: status})
		}
		switch silent, _ := j.silence(now, n.ID); {
		case n.Status != placement.Leaving || state.Nodes[i].Draining:
		case silent && was(placement.Down):
			j.cfg.Logger.Warn("replacing a node that stays silent", "dead", state.Nodes[i].Name, "after", j.cfg.ReplaceAfter)
		case !silent && was(placement.Up):
			j.cfg.Logger.Warn("replacing a node whose disk is stuck", "stuck", state.Nodes[i].Name, "after", j.cfg.ReplaceAfter)
		}
	}
}

// average is a shard's load, as of when its owner was last heard from.
type average struct {
	load float64
	at   time.Time
}

// averageLoads starts from a shard's first report. From zero, a new balancer would even out counts, and so
// fill the node that its predecessor had cleared for a hot shard.
// A report counts for all the time since the shard's last, or a node that misses surveys would look idle.
func (j *judge) averageLoads(now time.Time, seen *survey.Survey) {
	if j.loads == nil {
		j.loads = make([]average, len(seen.Shards))
	}
	for i, shard := range seen.Shards {
		if a := &j.loads[i]; shard.Owner != 0 {
			weight := 1.0
			if !a.at.IsZero() {
				weight -= math.Exp(-now.Sub(a.at).Seconds() / loadMemory.Seconds())
			}
			a.load, a.at = a.load+weight*(shard.Load-a.load), now
		}
	}
}

func (j *judge) expiredPins(now time.Time, state *catalog.State) (expired []uint32) {
	pinnedSince := map[pin]time.Time{}
	for shard, revision := range state.Pins {
		since, ok := j.pinnedSince[pin{shard, revision}]
		if !ok {
			since = now
		}
		pinnedSince[pin{shard, revision}] = since
		if now.Sub(since) >= pinFor {
			expired = append(expired, shard)
		}
	}
	j.pinnedSince = pinnedSince
	return expired
}
