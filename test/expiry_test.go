package test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func expire(seconds int) op { return op{"expire": {"ttlSeconds": seconds}} }

// inStore reports whether any of a node's tables has some bytes, and the tables' size.
func inStore(t *testing.T, node *devcluster.Node, text string) (found bool, size int) {
	tables, err := filepath.Glob(filepath.Join(node.Dir, "data", "store", "*.table"))
	require.NoError(t, err)
	for _, table := range tables {
		data, err := os.ReadFile(table)
		if os.IsNotExist(err) {
			// It was rewritten under our eyes, and its successor may have the text.
			return inStore(t, node, text)
		}
		require.NoError(t, err)
		found, size = found || bytes.Contains(data, []byte(text)), size+len(data)
	}
	return found, size
}

// Nobody reads the record after its deadline is set, its owner dies, and its shard is idle.
func TestExpiredRecordLeavesEveryDisk(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 3, Shards: 1})
	owner, others := c.roles("parcel/old")
	seq := c.now(owner)
	apply := func(node *devcluster.Node, key string, ops ...op) (write, reply) {
		seq++
		w := write{Client: "hub", Seq: seq, Key: key, Ops: ops}
		answer := c.write(node, w)
		require.Equal(t, "APPLIED", answer.Outcome, answer.Reason)
		return w, answer
	}
	awaitStores := func(what string, done func(found bool, size int) bool, text string) {
		for _, node := range c.Nodes() {
			for deadline := time.Now().Add(patience); !done(inStore(t, node, text)); time.Sleep(100 * time.Millisecond) {
				require.True(t, time.Now().Before(deadline), "%s: waited in vain until %s", node.Name, what)
			}
		}
	}

	const events, eventSize = 50, 16 << 10
	secret, kept := rand.Text(), rand.Text()
	apply(owner, "parcel/new", event(kept))
	for range events {
		noise := make([]byte, eventSize/2)
		rand.Read(noise)
		apply(owner, "parcel/old", event(fmt.Sprintf("%s%x", secret, noise)))
	}
	const bulk = events * eventSize / 2
	awaitStores("the history is stored", func(found bool, size int) bool { return found && size > bulk }, secret)

	last, original := apply(owner, "parcel/old", add(4000), expire(2))
	owner.Kill()
	apply(others[0], "parcel/new", add(1))
	c.restart(owner)
	awaitStores("the history is gone", func(found bool, size int) bool { return !found && size < bulk/4 }, secret)

	require.Equal(t, http.StatusNotFound, c.record(owner, "parcel/old").Status)
	c.requireOriginal(owner, last, original)
	apply(owner, "parcel/old", event("afresh"))
	for key, want := range map[string]string{"parcel/old": "afresh", "parcel/new": kept} {
		page := c.settle(owner, "/v1/history?field=history&key="+key, nil)
		require.Len(t, page.Events, 1)
		require.Equal(t, want, page.Events[0].Event)
	}
}
