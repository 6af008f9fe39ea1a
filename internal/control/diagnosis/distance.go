package diagnosis

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Nearest has, for each other zone, the quickest round trip that there has been to any of its nodes.
type Nearest map[string]time.Duration

func (n Nearest) note(zone string, trip time.Duration) {
	if least, known := n[zone]; !known || trip < least {
		n[zone] = trip
	}
}

func nearestOf(m *cluster.Map, self cluster.Node, quickest map[cluster.NodeID]time.Duration) Nearest {
	nearest := Nearest{}
	for _, peer := range m.Nodes {
		if trip, known := quickest[peer.ID]; known && peer.Zone != self.Zone {
			nearest.note(peer.Zone, trip)
		}
	}
	return nearest
}

// distances has the Nearest of each zone's nodes together.
type distances map[string]Nearest

func distancesOf(m *cluster.Map, all map[cluster.NodeID]Findings) distances {
	d := distances{}
	for _, node := range m.Nodes {
		if d[node.Zone] == nil {
			d[node.Zone] = Nearest{}
		}
		for zone, trip := range all[node.ID].Nearest {
			d[node.Zone].note(zone, trip)
		}
	}
	return d
}

// between returns the part of a round trip that nobody can mend. If the way through a third zone
// takes under half as long, the two are not that far apart, and their link has been bad from the start.
func (d distances) between(a, b string) time.Duration {
	direct := max(d[a][b], d[b][a])
	least := direct
	for third, there := range d[a] {
		if on, known := d[b][third]; known && there+on < direct/2 {
			least = min(least, there+on)
		}
	}
	return least
}
