package balancer

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/placement"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// nextSeats takes one step towards the right nodes running the catalog, or
// returns nil. A live member gives up its seat only once its successor votes.
func nextSeats(state *catalog.State, nodes []placement.Node, seen *survey.Survey, voters []cluster.NodeID) []cluster.NodeID {
	live := func(ids []cluster.NodeID) []cluster.NodeID {
		return slices.DeleteFunc(slices.Clone(ids), func(id cluster.NodeID) bool { return !seen.Answered(id) })
	}
	count := placement.SeatCount(&state.Map)
	// These seats are empty, and keep others out. They stay while a vote is lacking, as only a node with a seat waits for its vote before it is ready.
	empty := without(state.Seats, slices.Concat(voters, live(state.Seats))...)
	awaited := state.Seats
	if len(live(voters)) >= count {
		awaited = without(awaited, empty...)
	}
	var candidates []cluster.Node
	for i, n := range nodes {
		if n.Status == placement.Up || n.Status == placement.Down && slices.Contains(awaited, n.ID) {
			candidates = append(candidates, state.Nodes[i])
		}
	}
	wanted := placement.Seats(candidates, state.Seats, count)
	missing, surplus := without(wanted, state.Seats...), without(state.Seats, wanted...)

	// The last step must have been carried out.
	if len(without(voters, state.Seats...)) > 0 {
		return nil
	}
	// Losing a dead member can only make a majority easier to find.
	if dead := without(surplus, live(surplus)...); len(dead) > 0 && len(live(voters)) > 0 {
		return without(state.Seats, dead[0])
	}
	if len(without(live(wanted), slices.Concat(voters, missing)...)) > 0 {
		return nil
	}
	if len(missing) > 0 {
		return append(slices.Clone(state.Seats), missing[0])
	}
	needed := placement.SeatsNeeded(&state.Map)
	// A seat that no other node can take goes to a draining one, which may have lost it by a short silence.
	for _, n := range state.Nodes {
		if len(state.Seats)-len(empty) < needed && n.Draining && seen.Answered(n.ID) && !state.Seated(n.ID) {
			return append(slices.Clone(state.Seats), n.ID)
		}
	}
	if len(surplus) > 0 {
		if rest := without(voters, surplus[0]); len(rest) >= needed && len(live(rest)) > len(rest)/2 {
			return without(state.Seats, surplus[0])
		}
	}
	return nil
}

func without(ids []cluster.NodeID, unwanted ...cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(id cluster.NodeID) bool { return slices.Contains(unwanted, id) })
}
