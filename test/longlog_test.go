package test

import (
	"crypto/rand"
	"encoding/base64"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestLongLogServesAFollowerAndFollowsAShard(t *testing.T) {
	// The smallest budget checkpoints every 8 MiB, so the shared log soon forgets.
	const writes, written = 140, 140 * 4 * 60 << 10
	c := start(t, devcluster.Config{Shards: 1, Flags: []string{"--memory", "256MiB"}})
	metric := func(name string, nodes ...*devcluster.Node) (sum float64) {
		for _, node := range nodes {
			_, values := scrape(t, http.DefaultClient, node, "")
			sum += values["waybill_"+name]
		}
		return sum
	}
	owner, others := c.roles(parcel)
	away := others[0]
	away.Kill()
	// The log can't compress these, so its size shows whether it has them all.
	large := func() op {
		noise := make([]byte, 45<<10)
		rand.Read(noise)
		return event(base64.StdEncoding.EncodeToString(noise))
	}
	for range writes {
		bulk := write{Client: "hub-1", Seq: c.now(owner), Key: "bulk", Ops: []op{large(), large(), large(), large()}}
		require.Equal(t, "APPLIED", c.write(owner, bulk).Outcome)
	}
	c.restart(away)
	require.Zero(t, metric("snapshots_sent_total", owner, others[1]))
	require.Positive(t, metric("long_log_replayed_bytes_total", owner, others[1]))

	// The copy has a gap, which only the third node can fill.
	require.NoError(t, os.Remove(filepath.Join(owner.Dir, "data/long-log/0-2.vol")))
	away.Kill()
	require.NoError(t, away.Wipe())
	c.restart(away)
	require.Eventually(t, func() bool { return metric("long_log_bytes", away) >= written }, patience, 100*time.Millisecond)
}
