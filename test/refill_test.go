package test

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// An owner that stalls for a second gives way to another, which begins the copy again. With one replica that can't happen.
func TestCopyKeepsToItsRateAndOutlastsAPause(t *testing.T) {
	t.Parallel()
	t.Run("one replica", func(t *testing.T) { copyThroughAPause(t, 1, "n1", "n4", "n4") })
	t.Run("three", func(t *testing.T) { copyThroughAPause(t, 3, "n1,n2,n3", "n1,n2,n4", "n4,n1,n2") })
}

func copyThroughAPause(t *testing.T, replicas int, from, to, last string) {
	const events, eventSize, rate = 100, 45_000, 2_000_000
	c := start(t, devcluster.Config{Nodes: 4, Shards: 1, Replicas: replicas})
	n1, receiver := c.Node("n1"), c.Node("n4")
	begin(t, nil, "shard", "move", "0", "--to", from, c.addr()).succeeds()
	for i := range events {
		noise := make([]byte, eventSize)
		rand.Read(noise)
		w := write{Client: fmt.Sprint("c", i), Seq: c.now(n1), Key: parcel, Ops: []op{event(base64.StdEncoding.EncodeToString(noise))}}
		require.Equal(t, "APPLIED", c.write(n1, w).Outcome)
	}
	begin(t, nil, "config", "set", "copy-rate", fmt.Sprint(rate), c.addr()).succeeds()
	sent := func() uint64 {
		var status admin.Status
		_, body := fetch(t, http.DefaultClient, n1.URL()+"/v1/admin/status", "")
		require.NoError(t, json.Unmarshal([]byte(body), &status))
		return status.Copies["n4"].Sent
	}
	require.Eventually(t, func() bool { return sent() == 0 }, patience, 20*time.Millisecond)

	sender := c.whereabouts().Shards[0].Owner
	gaveWay := func() bool { return replicas > 1 && c.whereabouts().Shards[0].Owner != sender }
	began, move := time.Now(), begin(t, nil, "shard", "move", "0", "--to", to, c.addr())
	require.Eventually(t, func() bool { return sent() > rate }, patience, 20*time.Millisecond)
	before := sent()
	allowed := rate * (time.Since(began).Seconds() + 0.1)
	c.freeze(receiver)
	require.True(t, float64(before) < allowed || gaveWay(), "it has sent %d bytes, and may send %.0f", before, allowed)
	c.awaitStatus("to n4: 1 shards to go")
	time.Sleep(4 * time.Second)
	// A report may be late. No second copy could get so far, as its receiver is frozen.
	require.Eventually(t, func() bool { return sent() >= before || gaveWay() }, patience, 20*time.Millisecond, "the copy was given up")
	require.NoError(t, receiver.Resume())
	move.succeeds()

	begin(t, nil, "shard", "move", "0", "--to", last, c.addr()).succeeds()
	require.Equal(t, fmt.Sprint(events), c.record(receiver, parcel).Histories["history"])
}
