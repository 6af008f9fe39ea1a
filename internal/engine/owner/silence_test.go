package owner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

func TestAShardAtRestLogsTheTimeHourlyOnlyInFormat9(t *testing.T) {
	for format, entries := range map[cluster.Format]int{cluster.BaseFormat: 0, cluster.Format9: 3} {
		r := newRig(t)
		r.env.Formats.InUse = format
		r.do(client.Add("bags", 1))
		r.idle(2 * keep)
		require.Equal(t, entries, r.idle(3*time.Hour), "format %d", format)
	}
}
