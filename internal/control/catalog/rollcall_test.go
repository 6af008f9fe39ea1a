package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

func TestRollCallTellsOfAbsencesFromFormat9On(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	told := Absences{3: {Silent: time.Hour, Waited: time.Minute}}
	nodes[0].TellAbsences(func() Absences { return told })
	nodes[1].TellAbsences(func() Absences { return Absences{} })
	nodes[2].stop()
	answers := func(want map[cluster.NodeID]Absences) {
		eventually(t, func(c *assert.CollectT) {
			got := map[cluster.NodeID]Absences{}
			for _, node := range nodes[1].Map().Nodes {
				if told, err := nodes[1].CallRoll(t.Context(), node); err == nil {
					got[node.ID] = told
				}
			}
			require.Equal(c, want, got)
		})
	}
	use := func(format cluster.Format) {
		eventually(t, func(c *assert.CollectT) {
			_, err := nodes[0].Edit(t.Context(), func(s *State) error {
				s.Formats.InUse = format
				return nil
			})
			require.NoError(c, err)
		})
	}
	use(cluster.BaseFormat)
	answers(map[cluster.NodeID]Absences{1: nil, 2: nil})
	use(cluster.Format9)
	answers(map[cluster.NodeID]Absences{1: told, 2: {}})
}
