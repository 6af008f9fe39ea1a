package test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// spoilEvent flips a bit of a text in the store of a node that is stopped.
func (c cluster) spoilEvent(node *devcluster.Node, text string) {
	paths, err := filepath.Glob(filepath.Join(node.Dir, "data", "store", "*.table"))
	require.NoError(c.t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(c.t, err)
		if at := strings.Index(string(data), text); at >= 0 {
			data[at] ^= 1
			require.NoError(c.t, os.WriteFile(path, data, 0o600))
			return
		}
	}
	require.FailNow(c.t, "the store does not have the text", node.Name)
}

// Each copy has lost another event.
func TestCopiesWithBadBlocksInEventFilesMendEachOther(t *testing.T) {
	q := newQueuesToFill(t)
	var keys []string
	for i := range q.Nodes() {
		keys = append(keys, queueKey(0, fmt.Sprint("apart/", i, "/")))
		q.addAndSave(keys[i], q.Nodes()...)
	}
	for _, node := range q.Nodes() {
		require.NoError(t, node.Stop())
	}
	for i, node := range q.Nodes() {
		q.spoilEvent(node, q.events[keys[i]])
	}
	q.restartAll()
	for _, node := range q.Nodes() {
		q.awaitLogged(node, "a block of the store cannot be read")
	}
	q.requireEveryReplicaWhole()
}

// The owner has one entry more than the others when all lose power. Its store is then damaged, and its disk too full for a new copy.
func TestRebootedReplicasNeedNotWaitForRoomOnADamagedDisk(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, memory := startWithMemory(t, devcluster.Config{Nodes: 4, Shards: 1})
	n1, n2, small := c.Node("n1"), c.Node("n2"), c.Node("n4")
	c.onSmallDisk(small)
	begin(t, nil, "shard", "move", "0", "--to", "n4,n1,n2", c.addr()).succeeds()
	for i := range 100 {
		require.Equal(t, "APPLIED", c.write(n1, c.photos(n1, i)).Outcome)
	}
	text, now := rand.Text(), c.settle(n1, "/v1/time", nil).Now
	require.Equal(t, "APPLIED", c.write(n1, write{Client: "c", Seq: now, Key: "parcel", Ops: []op{event(text), add(3)}}).Outcome)
	s := stock{cluster: c}
	s.await("a checkpoint", func() bool {
		found, _ := inStore(t, small, text)
		return found && s.metric(small, "store_buffered_bytes") == 0 && c.settle(n1, "/v1/route?key=parcel", nil).Owner == "n4"
	})

	c.freeze(n1)
	c.freeze(n2)
	body := fmt.Sprintf(`{"client":"d","seq":%d,"key":"x","ops":[{"add":{"field":"n","amount":1}}]}`, now)
	if response, err := (&http.Client{Timeout: time.Second}).Post(small.URL()+"/v1/write", "application/json", strings.NewReader(body)); err == nil {
		require.NoError(t, response.Body.Close())
	}
	for _, node := range c.Nodes() {
		node.Kill()
		require.NoError(t, os.RemoveAll(memory(node)))
	}

	c.spoilEvent(small, text)
	c.fillDisk(small, 1<<20)
	require.NoError(t, small.Restart())
	c.awaitLogged(small, "a block of the store cannot be read")
	for _, node := range c.Nodes()[:3] {
		require.NoError(t, node.Restart())
	}
	require.Equal(t, "3", c.settle(n1, "/v1/record?key=parcel", nil).Counters["cod_cents"])
	require.Equal(t, []uint32{0}, c.report(small).Damaged)
}
