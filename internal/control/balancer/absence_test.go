package balancer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
)

// roll returns the answers of the nodes that are not dead, some of which tell of absences.
func (w *world) roll(told map[cluster.NodeID]catalog.Absences) map[cluster.NodeID]catalog.Absences {
	present := map[cluster.NodeID]catalog.Absences{}
	for id := range w.survey().Reports {
		present[id] = told[id]
	}
	return present
}

func TestTimeInStandbyCountsTowardsAReplacement(t *testing.T) {
	w := newWorld(6)
	w.dead = []cluster.NodeID{1}
	w.judge.absent.noteRoll(w.now, w.Nodes, w.roll(nil))
	w.now = w.now.Add(50 * time.Second)
	require.Zero(t, w.run(9*time.Second))
	w.run(9 * time.Second)
	require.Zero(t, w.holds(1))
}

func TestRestartedNodeTakesOverTheShortestWait(t *testing.T) {
	long := catalog.Absences{1: {Silent: time.Hour, Waited: time.Hour}}
	for name, test := range map[string]struct {
		other catalog.Absences
		left  time.Duration
	}{
		"the other has waited less":      {catalog.Absences{1: {Silent: time.Hour, Waited: 40 * time.Second}}, 20 * time.Second},
		"the other has just heard of it": {catalog.Absences{}, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(6)
			w.dead = []cluster.NodeID{1}
			w.judge.absent.noteRoll(w.now, w.Nodes, w.roll(map[cluster.NodeID]catalog.Absences{2: long, 3: test.other}))
			require.Zero(t, w.run(test.left-time.Second))
			w.run(9 * time.Second)
			require.Zero(t, w.holds(1))
		})
	}
}

// The catalog works again once the first node of a dark zone is back. The second must still be waited for.
func TestReturnDuringAnOutageStartsTheWaitAfresh(t *testing.T) {
	w := newWorld(6)
	w.dead = []cluster.NodeID{1, 4}
	w.judge.absent.noteRoll(w.now, w.Nodes, w.roll(nil))
	w.now, w.dead = w.now.Add(time.Hour), []cluster.NodeID{4}
	w.judge.absent.noteRoll(w.now, w.Nodes, w.roll(nil))
	require.Zero(t, w.run(59*time.Second))
}

func TestCatalogHasFiveSeatsWhereThoseAreSafer(t *testing.T) {
	for _, test := range []struct {
		format cluster.Format
		zones  string
		seats  int
	}{
		{cluster.BaseFormat, "abcabc", 3},
		{cluster.Format9, "abcabc", 5},
		{cluster.Format9, "abca", 3},
		{cluster.Format9, "aaaaa", 5},
		{cluster.Format9, "abcaaa", 3},
	} {
		w := newWorld(len(test.zones))
		w.Formats.InUse = test.format
		for i := range w.Nodes {
			w.Nodes[i].Zone = test.zones[i : i+1]
		}
		w.run(time.Minute)
		require.Len(t, w.Seats, test.seats, "%+v", test)
	}
}
