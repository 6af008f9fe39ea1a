package test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// A stock is a cluster with a large event, which does not compress, in each of many records.
type stock struct {
	cluster
	hub    *client.Client
	events map[string]string
}

const stockShards, stockRecords = 200, 4000

// newStock returns once every node has all the events in its store's files.
func newStock(t *testing.T) stock {
	s := stock{cluster: start(t, devcluster.Config{Shards: stockShards}), events: map[string]string{}}
	var err error
	s.hub, err = client.Dial(t.Context(), client.Config{Name: "hub", Addrs: s.Addresses()})
	require.NoError(t, err)
	t.Cleanup(func() { s.hub.Close() })

	results := make(chan error, stockRecords)
	done := func(_ client.Receipt, err error) { results <- err }
	for i := range stockRecords {
		key := fmt.Sprint("parcel/", i)
		for range 160 {
			s.events[key] += rand.Text()
		}
		require.NoError(t, s.hub.WriteAsync(t.Context(), key, []client.Op{client.Append("history", s.events[key])}, done))
	}
	for range stockRecords {
		require.NoError(t, <-results)
	}
	for _, node := range s.Nodes() {
		s.await("a checkpoint", func() bool {
			return s.metric(node, "store_event_bytes") >= float64(stockRecords*len(s.events["parcel/0"]))
		})
	}
	return s
}

func (s stock) await(what string, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(100 * time.Millisecond) {
		require.True(s.t, time.Now().Before(deadline), "waiting for %s", what)
	}
}

func (s stock) metric(node *devcluster.Node, name string) float64 {
	_, values := scrape(s.t, http.DefaultClient, node, "")
	return values["waybill_"+name]
}

func (s stock) requireAllEvents() {
	for key, text := range s.events {
		page, err := s.hub.History(s.t.Context(), key, "history", 0, 10)
		require.NoError(s.t, err)
		require.Len(s.t, page.Events, 1)
		require.Equal(s.t, text, page.Events[0].Event)
	}
}

// tablesOf returns the size of a node's tables, and the path of the largest.
func tablesOf(node *devcluster.Node) (total int64, largest string) {
	paths, _ := filepath.Glob(filepath.Join(node.Dir, "data", "store", "*.table"))
	var most int64
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			continue // It has been merged since.
		}
		total += info.Size()
		if info.Size() > most {
			most, largest = info.Size(), path
		}
	}
	return total, largest
}

func TestBadBlockCostsOnlyItsShards(t *testing.T) {
	s := newStock(t)
	victim, others := s.Nodes()[0], s.Nodes()[1:]
	snapshots := func() float64 {
		return s.metric(others[0], "snapshots_sent_total") + s.metric(others[1], "snapshots_sent_total")
	}
	before := snapshots()

	victim.Kill()
	_, path := tablesOf(victim)
	table, err := os.ReadFile(path)
	require.NoError(t, err)
	table[len(table)/2] ^= 1
	require.NoError(t, os.WriteFile(path, table, 0o644))
	s.restart(victim)

	s.await("the senders' counts", func() bool {
		return s.metric(others[0], "snapshots_waiting")+s.metric(others[1], "snapshots_waiting") == 0
	})
	copied := snapshots() - before
	t.Logf("one flipped bit cost %.0f of %d shards", copied, stockShards)
	require.Positive(t, copied)
	require.LessOrEqual(t, copied, 5.0)

	// Every shard now needs the mended node, and a third come back to it.
	others[0].Kill()
	s.requireAllEvents()
}

func TestSpaceComesBackAfterShardsMoveAway(t *testing.T) {
	effort.SkipUnlessThorough(t)
	s := newStock(t)
	founders := s.Nodes()
	size := func() (sum int64) {
		for _, node := range founders {
			total, _ := tablesOf(node)
			sum += total
		}
		return sum
	}
	before := size()
	for range founders {
		_, err := s.AddNode(t.Context())
		require.NoError(t, err)
	}
	// Half of the shards leave. A segment may keep up to a tenth of garbage.
	s.await("smaller tables", func() bool { return size() < before*6/10 })
	t.Logf("the first three nodes' tables went from %d to %d bytes", before, size())
	s.requireAllEvents()
}
