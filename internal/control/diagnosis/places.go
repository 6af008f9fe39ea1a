package diagnosis

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/observe"
)

// Kind is what a write waits for.
type Kind string

// The kinds. A Queue is for a node's processors or its admission.
const (
	Queue    Kind = "queue"
	ColdRead Kind = "cold read"
	Sync     Kind = "sync"
	Link     Kind = "link"
)

// slowAt is where a place is slow. One such leaves a write little hope of a p99 of 50 ms.
var slowAt = observe.Wait{observe.Median: 20 * time.Millisecond, observe.P90: 35 * time.Millisecond, observe.P99: 50 * time.Millisecond}

// mostSlow bounds the slow places that are listed, and the links that one node tells of.
const mostSlow = 8

// Place is where writes wait.
type Place struct {
	Kind Kind `json:"kind"`
	// Nodes are two for a link, and otherwise one.
	Nodes []string `json:"nodes"`
	// A link's waits are round trips.
	Median float64 `json:"median_seconds"`
	P99    float64 `json:"p99_seconds"`
	// Slow means that they are long, and not just because the nodes were too busy to notice their ends.
	Slow bool `json:"slow"`
	// Distant is set instead for a link whose trips are long only because its zones are far apart.
	Distant bool `json:"distant,omitempty"`

	// mean is roughly what it adds to the mean wait.
	mean time.Duration
}

// newPlace takes the rounds of the nodes that measured the wait. It may have begun and ended in one of each.
func newPlace(kind Kind, nodes []string, wait observe.Wait, rounds ...observe.Wait) Place {
	p := Place{Kind: kind, Nodes: nodes, Median: wait[observe.Median].Seconds(), P99: wait[observe.P99].Seconds()}
	for i, own := range wait {
		for _, round := range rounds {
			own -= 2 * round[i]
		}
		wait[i], p.Slow = max(own, 0), p.Slow || own >= slowAt[i]
	}
	p.mean = wait[observe.Median]/2 + wait[observe.P90]/10 + wait[observe.P99]/100
	return p
}

// newLink judges what the trips take beyond the distance. That gets an eighth more, as both are only known so nearly.
func newLink(nodes []string, trip observe.Wait, distance time.Duration, rounds ...observe.Wait) Place {
	p := newPlace(Link, nodes, trip, rounds...)
	for i := range trip {
		trip[i] -= distance + distance/8
	}
	beyond := newPlace(Link, nodes, trip, rounds...)
	if p.Slow, p.Distant = beyond.Slow, p.Slow && !beyond.Slow && distance >= slowAt[observe.Median]/2; p.Slow {
		p.mean = beyond.mean
	}
	return p
}

// worseFirst goes by the mean, so a disk that holds up every write comes before the queue that it sometimes causes.
func worseFirst(a, b Place) int {
	return cmp.Or(trueFirst(a.Slow, b.Slow), cmp.Compare(b.mean, a.mean), cmp.Compare(b.P99, a.P99))
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

func placesOf(m *cluster.Map, all map[cluster.NodeID]Findings) (places []Place) {
	zones := distancesOf(m, all)
	for i, node := range m.Nodes {
		findings, answered := all[node.ID]
		if !answered {
			continue
		}
		name, its := []string{node.Name}, findings.Waits
		places = append(places, newPlace(Queue, name, its.Queue), newPlace(ColdRead, name, its.Read, its.Rounds), newPlace(Sync, name, its.Sync, its.Rounds))
		for _, peer := range m.Nodes[i+1:] {
			// Without the peer's word, a long trip may as well be the peer's own fault.
			theirs, answered := all[peer.ID]
			if trip := longer(its.Trips[peer.ID], theirs.Waits.Trips[node.ID]); answered && trip != (observe.Wait{}) {
				distance := zones.between(node.Zone, peer.Zone)
				places = append(places, newLink([]string{node.Name, peer.Name}, trip, distance, its.Rounds, theirs.Waits.Rounds))
			}
		}
	}
	return places
}

// longer joins what a link's two ends saw. A stall in one direction shows only at its receiver.
func longer(a, b observe.Wait) observe.Wait {
	for i := range a {
		a[i] = max(a[i], b[i])
	}
	return a
}

func worstPlaces(all []Place) (worst []Place, moreSlow int) {
	slices.SortStableFunc(all, worseFirst)
	worst, shown := []Place{}, map[Kind]bool{}
	for _, p := range all {
		if !shown[p.Kind] || p.Slow && len(worst) < mostSlow {
			worst, shown[p.Kind] = append(worst, p), true
		} else if p.Slow {
			moreSlow++
		}
	}
	return worst, moreSlow
}

func withWorstLinks(m *cluster.Map, waits observe.Waits, nearest Nearest) observe.Waits {
	all := waits.Trips
	link := func(id cluster.NodeID) Place {
		peer, _ := m.Node(id)
		return newLink(nil, all[id], nearest[peer.Zone])
	}
	peers := slices.SortedFunc(maps.Keys(all), func(a, b cluster.NodeID) int { return worseFirst(link(a), link(b)) })
	waits.Trips = map[cluster.NodeID]observe.Wait{}
	for _, peer := range peers[:min(len(peers), mostSlow)] {
		waits.Trips[peer] = all[peer]
	}
	return waits
}
