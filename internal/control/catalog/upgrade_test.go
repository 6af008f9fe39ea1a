package catalog

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
)

func TestWhomAnUpgradeWaitsFor(t *testing.T) {
	s := &State{Seats: []cluster.NodeID{1, 4, 5}}
	s.ID, s.Revision = "ours", 7
	s.Placements = []cluster.Placement{{Nodes: []cluster.NodeID{1, 2, 3}}, {Nodes: []cluster.NodeID{1, 4, 6}}}
	for id := range cluster.NodeID(6) {
		s.Nodes = append(s.Nodes, cluster.Node{ID: id + 1, Name: fmt.Sprint("n", id+1), Gone: id+1 == 6})
	}
	waits := stage{Cluster: s.ID, Revision: s.Revision, Waits: true}
	for name, c := range map[string]struct {
		silent, without []string
		others          map[string]stage
		want            string
	}{
		"all but one that is gone":   {},
		"one has an empty disk":      {others: map[string]stage{"n2": {}}},
		"which is past nothing":      {others: map[string]stage{"n2": {}}, silent: []string{"n3"}, want: "no word from n3"},
		"one is past the upgrade":    {others: map[string]stage{"n2": {Cluster: s.ID}}, silent: []string{"n3", "n4", "n5"}},
		"a dead one":                 {silent: []string{"n2"}, without: []string{"n2"}},
		"by another's flag":          {silent: []string{"n2"}, others: map[string]stage{"n3": {Cluster: s.ID, Waits: true, Without: []string{"n2"}}}},
		"that is not dead":           {without: []string{"n2"}, others: map[string]stage{"n2": {otherProgram: true}}, want: "still runs on n2"},
		"one that is gone runs":      {others: map[string]stage{"n6": {otherProgram: true}}, want: "still runs on n6"},
		"most of a shard":            {silent: []string{"n2", "n3"}, without: []string{"n2", "n3"}, want: "shard 0"},
		"with one that is gone":      {silent: []string{"n4"}, without: []string{"n4"}, want: "shard 1"},
		"most of the catalog":        {silent: []string{"n4", "n5"}, without: []string{"n4", "n5"}, others: map[string]stage{"n6": waits}, want: "the catalog"},
		"our map may lack some node": {others: map[string]stage{"n2": {Cluster: s.ID, Revision: 8, Waits: true}}, want: "a later map is on n2"},
	} {
		t.Run(name, func(t *testing.T) {
			stages := map[string]stage{"n2": waits, "n3": waits, "n4": waits, "n5": waits}
			maps.Copy(stages, c.others)
			for _, name := range c.silent {
				delete(stages, name)
			}
			if err := s.mayUpgrade("n1", c.without, stages); c.want == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, c.want)
			}
		})
	}
}

// 1.1.0 takes only maps that begin with 1.
func TestOlderProgramsCanNotReadOurMaps(t *testing.T) {
	require.NotEqualValues(t, 1, sealed.Encode(State{})[0])
}
