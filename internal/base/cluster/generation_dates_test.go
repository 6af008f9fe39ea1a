package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

func TestOnlyARecoverysGenerationHasADate(t *testing.T) {
	at := time.Date(2027, 3, 4, 5, 6, 59, 0, time.UTC)
	m := cluster.Map{Generations: []uint64{0, 2048, cluster.GenerationAt(uint64(at.UnixMicro())) + 1}}
	require.Zero(t, m.RecoveredBy(0))
	require.Zero(t, m.RecoveredBy(1), "a restore has counted up to that")
	require.EqualValues(t, at.Add(time.Second).UnixMicro(), m.RecoveredBy(2))
}
