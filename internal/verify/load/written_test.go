package load

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/load/meter"
)

func TestBytesWrittenAreThoseOfOneReplicaBetweenTheSamples(t *testing.T) {
	r := &Result{Shards: 10}
	for second := range 4 {
		r.Series = append(r.Series, meter.Second{Second: second, Figures: meter.Figures{Applied: int64(20 * second)}})
	}
	early := writtenSample{2, map[string]float64{"written_sweeps_bytes_total": 1000}, 5000}
	late := writtenSample{4, map[string]float64{"written_sweeps_bytes_total": 7000, "replicas": 30}, 14000}
	require.Equal(t, &Written{Kinds: map[string]float64{"sweeps": 20}, All: 20, Kernel: 30}, r.writtenBetween([]writtenSample{early, late}))

	late.metrics["written_sweeps_bytes_total"] = 10
	require.Nil(t, r.writtenBetween([]writtenSample{early, late}), "a node was restarted")
}
