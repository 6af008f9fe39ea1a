package admin_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
)

const patience = 2 * time.Minute

var binary string

func TestMain(m *testing.M) { devtest.Main(m, &binary) }

// rig is a cluster of real processes that is written to all the time. At the
// end, every write must have applied once and must still give its first answer.
type rig struct {
	*devcluster.Cluster
	t   *testing.T
	ctx context.Context
}

func start(t *testing.T, nodes int, flags ...string) *rig {
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	t.Cleanup(cancel)
	c, err := devcluster.Start(ctx, devcluster.Config{
		Dir: t.TempDir(), Binary: binary, Nodes: nodes, Shards: 24, Flags: flags,
	})
	require.NoError(t, err)
	r := &rig{Cluster: c, t: t, ctx: ctx}
	t.Cleanup(r.close)
	r.keepWriting()
	return r
}

func (r *rig) close() {
	for _, n := range r.Nodes() {
		if log, err := os.ReadFile(n.Log); err == nil && r.t.Failed() {
			r.t.Logf("%s:\n%s", filepath.Base(n.Log), log[max(0, len(log)-4000):])
		}
	}
	assert.NoError(r.t, r.Close())
}

func (r *rig) via(name string) *admin.Client {
	return &admin.Client{Addr: r.Node(name).URL(), Progress: func(text string) { r.t.Log(text) }}
}

func (r *rig) keepWriting() {
	const writers, keysEach = 4, 16
	stop := make(chan struct{})
	var group sync.WaitGroup
	for writer := range writers {
		group.Go(func() {
			var sent []string
			check := func(i int) {
				assert.Equal(r.t, fmt.Sprint(1+i/keysEach), r.add(sent[i]), sent[i])
			}
			for i := 0; !r.t.Failed(); i++ {
				select {
				case <-stop:
					for i := range sent {
						if i < keysEach || i%7 == 0 {
							check(i)
						}
					}
					return
				case <-time.After(20 * time.Millisecond):
				}
				sent = append(sent, fmt.Sprintf(`{"client":"w%d","seq":%d,"key":"k%[1]d-%[3]d","ops":[{"add":{"field":"n","amount":1}}]}`,
					writer, time.Now().UnixMicro(), i%keysEach))
				check(i)
			}
		})
	}
	r.t.Cleanup(func() {
		close(stop)
		group.Wait()
	})
}

var web = &http.Client{Timeout: 10 * time.Second}

// add sends a write to any nodes until it has a final answer, and returns the new total.
func (r *rig) add(write string) string {
	for ; r.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		nodes := r.Nodes()
		resp, err := web.Post(nodes[rand.N(len(nodes))].URL()+"/v1/write", "application/json", strings.NewReader(write))
		if err != nil {
			continue
		}
		body, err := io.ReadAll(resp.Body)
		resp.Body.Close()
		if err != nil || resp.StatusCode == http.StatusServiceUnavailable {
			continue
		}
		var answer struct{ Results []struct{ Total string } }
		if json.Unmarshal(body, &answer) != nil || resp.StatusCode != http.StatusOK {
			return string(body)
		}
		return answer.Results[0].Total
	}
	return "no answer"
}

// await waits until the cluster, as one node sees it, passes check.
func (r *rig) await(via string, check func(t *assert.CollectT, status admin.Status, nodes map[string]admin.Node)) {
	r.t.Helper()
	require.EventuallyWithT(r.t, func(t *assert.CollectT) {
		status, err := r.via(via).Status(r.ctx)
		require.NoError(t, err)
		list, err := r.via(via).Nodes(r.ctx)
		require.NoError(t, err)
		nodes := map[string]admin.Node{}
		for _, n := range list {
			nodes[n.Name] = n
		}
		check(t, status, nodes)
	}, patience, 100*time.Millisecond)
}

// awaitWhole waits until every shard is settled on live nodes, and the catalog is on the named ones.
func (r *rig) awaitWhole(catalog ...string) {
	r.t.Helper()
	r.await(catalog[0], func(t *assert.CollectT, s admin.Status, _ map[string]admin.Node) {
		require.Equal(t, s.Shards, s.ShardsOwned)
		require.Zero(t, s.ShardsMoving+s.ShardsDegraded, "%+v", s)
		require.ElementsMatch(t, catalog, s.Catalog.Voters)
		require.ElementsMatch(t, catalog, s.Catalog.Seats)
	})
}
