package placement

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Seats chooses count of the candidates to run the catalog, in as many zones
// as possible. It prefers those that are seated already.
func Seats(candidates []cluster.Node, seated []cluster.NodeID, count int) []cluster.NodeID {
	var seats []cluster.NodeID
	inZone := map[string]int{}
	cost := func(n cluster.Node) int {
		if slices.Contains(seated, n.ID) {
			return 2 * inZone[n.Zone]
		}
		return 2*inZone[n.Zone] + 1
	}
	for len(seats) < min(count, len(candidates)) {
		var best cluster.Node
		for _, n := range candidates {
			if !slices.Contains(seats, n.ID) && (best.ID == 0 || cost(n) < cost(best)) {
				best = n
			}
		}
		seats = append(seats, best.ID)
		inZone[best.Zone]++
	}
	slices.Sort(seats)
	return seats
}

// SeatCount is the size of catalog that survives as many failures as a shard. From format 9 on, a shard survives a reboot beside a dead
// machine. A rebooted member can't vote until the dead one is back, so that takes five seats, unless they would put most in one zone.
// Earlier formats keep three, or a balancer of 1.3.0 would take the other two away again. See journal/catalog-seats.md.
func SeatCount(m *cluster.Map) int {
	if m.Replicas >= 5 || m.Formats.Uses(cluster.Format9) && m.SpreadsAsWell(5, 3) {
		return 5
	}
	return 3
}

// SeatsNeeded is the size below which the catalog is short of a seat. With few replicas it is less than SeatCount, as there need be no more nodes.
func SeatsNeeded(m *cluster.Map) int {
	if m.Replicas >= 5 {
		return min(5, len(m.Nodes))
	}
	return min(3, m.Replicas, len(m.Nodes))
}
