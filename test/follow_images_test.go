package test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/backup"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func (f *follower) latestPlan() *archive.Plan {
	all, err := archive.AllSeries(f.t.Context(), f, nil)
	require.NoError(f.t, err)
	plan, err := archive.Choose(f.t.Context(), all, 0)
	require.NoError(f.t, err)
	return plan
}

func TestFollowingRenewsOnlyTheImageThatItsLogHasOutgrown(t *testing.T) {
	c, f := start(t, devcluster.Config{Nodes: 1, Shards: 8, Window: shortWindow}), newFollower(t)
	node := c.Node("n1")
	follow := func() func() { return f.follow(c, func(config *backup.Config) { config.WorthwhileLog = 8 * 100_000 }) }
	log := func(bytes int) {
		for range bytes / 10_000 {
			require.Equal(t, "APPLIED", c.write(node, write{Client: "hub", Seq: c.now(node), Key: "busy", Ops: []op{event(strings.Repeat("x", 10_000))}}).Outcome)
		}
		f.awaitSaved(c)
	}
	stop := follow()
	f.awaitSaved(c)
	before, busy := f.latestPlan().Images, c.settle(node, "/v1/route?key=busy", nil).Shard
	// Neither half is enough, so the count must outlast a restart.
	log(70_000)
	stop()
	require.Equal(t, before, f.latestPlan().Images)
	stop = follow()
	log(70_000)
	require.Eventually(t, func() bool { return f.latestPlan().Images[busy].Index > before[busy].Index }, patience, 50*time.Millisecond)
	f.awaitSaved(c)
	stop()
	after := f.latestPlan().Images
	require.False(t, after[busy].First)
	after[busy] = before[busy]
	require.Equal(t, before, after)
	require.Equal(t, c.export(), exportCut(t, "--from", f.dir).records)
}

func TestFollowingCopiesOnlyTheShardWhoseImageIsDamaged(t *testing.T) {
	c, f := start(t, devcluster.Config{Nodes: 1, Shards: 4, Window: shortWindow}), newFollower(t)
	c.fill(20)
	stop := f.follow(c)
	f.awaitSaved(c)
	stop()
	before := f.latestPlan()
	require.NoError(t, f.Put(t.Context(), before.Series.String()+"/data/"+before.Images[0].Parts[0], []byte("damaged")))
	c.fill(20)
	stop = f.follow(c)
	f.awaitSaved(c)
	stop()
	require.Equal(t, before.Images[1:], f.latestPlan().Images[1:])
	require.Equal(t, c.export(), exportCut(t, "--from", f.dir).records)
}

// Each start ends with a checkpoint, after which the shared log has no need of the entries that the backup has missed.
func TestFollowingResumesAfterAPauseWithNoImageAndNoGap(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, f := start(t, devcluster.Config{Nodes: 2, Shards: 2, Window: shortWindow, Flags: []string{"--replicas", "1"}}), newFollower(t)
	move := func(to string) {
		begin(t, nil, "shard", "move", "0", "--to", to, c.addr()).succeeds()
	}
	move("n1")
	stop := f.follow(c)
	f.awaitSaved(c)
	stop()
	before := f.latestPlan().Images

	c.fill(30)
	then := c.export()
	time.Sleep(clocksDiffer)
	moment := time.Now()
	time.Sleep(clocksDiffer)
	for range 3 {
		c.fill(30)
		for _, node := range c.Nodes() {
			require.NoError(t, node.Stop())
		}
		c.restart(c.Nodes()...)
	}
	// The shard's only replica now comes by a snapshot.
	move("n2")
	c.fill(30)

	stop = f.follow(c)
	awaitCut(t, nil, f.dir, time.Now().Add(clocksDiffer))
	f.awaitSaved(c)
	stop()
	require.Equal(t, before, f.latestPlan().Images)
	require.NotContains(t, begin(t, nil, "backup", "verify", "--from", f.dir).succeeds(), "gap")
	require.Equal(t, then, exportCut(t, "--from", f.dir, "--at", moment.Format(time.RFC3339Nano)).records)
	f.requireRestores(c)
}

func TestPruningDropsAnErasedTextAndKeepsEveryPromisedCut(t *testing.T) {
	effort.SkipUnlessThorough(t)
	const keep, text = time.Second, "left with a neighbour at number 12"
	c, f := start(t, devcluster.Config{Nodes: 1, Shards: 4, Window: shortWindow}), newFollower(t)
	node := c.Node("n1")
	change := func(o op) {
		require.Equal(t, "APPLIED", c.write(node, write{Client: "hub", Seq: c.now(node), Key: "erased", Ops: []op{o}}).Outcome)
		f.awaitSaved(c)
	}
	stop := f.follow(c, func(config *backup.Config) {
		config.Keep, config.ImagesEvery, config.WorthwhileLog = keep, 2*time.Second, 4000
	})
	change(event(text))
	series := f.latestPlan().Series
	hasText := func() bool {
		items, _ := f.List(t.Context(), series.String()+"/data")
		return slices.ContainsFunc(items, func(item bucket.Item) bool {
			data, _ := series.Get(t.Context(), item.Name)
			return bytes.Contains(data, []byte(text))
		})
	}
	require.True(t, hasText())
	change(op{"expire": {"ttlSeconds": 1}})
	// One shard is busy, so images are renewed at different times.
	require.Eventually(t, func() bool { c.collect(node, "busy"); return !hasText() }, patience, 20*time.Millisecond)
	stop()

	latest := f.latestPlan().Time
	for back := time.Duration(0); back <= keep; back += keep / 20 {
		plan, err := archive.Choose(t.Context(), []archive.Series{series}, latest-uint64(back.Microseconds()))
		require.NoError(t, err)
		require.NoError(t, plan.Check(t.Context(), func(int) {}))
	}
}
