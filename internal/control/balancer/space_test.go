package balancer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/survey"
)

func TestAnEmptyNodeKeepsRoomForItsLog(t *testing.T) {
	used := cluster.Report{Replicas: 10, Space: cluster.Space{Stored: 100, Log: 120, Free: 200}}
	seen := &survey.Survey{Reports: map[cluster.NodeID]cluster.Report{
		1: used, 2: used, 3: {Space: cluster.Space{Log: 2, Free: 418}}, 4: {Space: cluster.Space{Free: 50}},
	}}
	require.Equal(t, map[cluster.NodeID]float64{1: 30, 2: 30, 3: 30, 4: 0}, Capacities(seen))
}
