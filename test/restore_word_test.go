package test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestARestoreLeavesWordForEachClusterThatItReplaces(t *testing.T) {
	effort.SkipUnlessThorough(t)
	config := devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow}
	first, archive := start(t, config), t.TempDir()
	// It ends with a single backup, as before a planned move.
	backUpAndLose := func(c cluster) (id string) {
		id = c.whereabouts().Cluster
		following := begin(t, nil, "backup", "--follow", "--to", archive, "--interval=100ms", c.addr())
		require.Eventually(t, func() bool {
			cuts, _ := filepath.Glob(filepath.Join(archive, id, "follow", "cuts", "*"))
			return len(cuts) >= 5
		}, patience, 50*time.Millisecond)
		following.kill()
		begin(t, nil, "backup", "--to", archive, c.addr()).succeeds()
		c.Node("n1").Kill()
		return id
	}
	first.collect(first.Node("n1"), parcel)
	firstID, second := backUpAndLose(first), first.another(config)
	begin(t, replacing, "restore", "--from", archive, second.addr()).succeeds()
	require.FileExists(t, filepath.Join(archive, firstID, "follow", "replaced-by", second.whereabouts().Cluster))

	secondID, third := backUpAndLose(second), first.another(config)
	begin(t, replacing, "restore", "--from", archive, "--cluster", firstID, third.addr()).succeeds()
	require.FileExists(t, filepath.Join(archive, secondID, "follow", "replaced-by", third.whereabouts().Cluster))
}

func TestARestoreGoesOnOnlyAsWhatItWasBegunAs(t *testing.T) {
	effort.SkipUnlessThorough(t)
	config := devcluster.Config{Nodes: 1, Shards: 1}
	old, archive := start(t, config), t.TempDir()
	old.collect(old.Node("n1"), parcel)
	begin(t, nil, "backup", "--to", archive, old.addr()).succeeds()
	for _, flags := range [][2]string{{"--rehearsal", "--beside-old"}, {"--beside-old", "--rehearsal"}} {
		c := old.another(config)
		begun := begin(t, replacing, "restore", "--from", archive, flags[0], c.addr())
		require.Eventually(t, func() bool { r := c.whereabouts().Restore; return r != nil && r.First != 0 }, patience, 20*time.Millisecond)
		begun.kill()
		begin(t, replacing, "restore", "--from", archive, flags[1], c.addr()).fails("--rehearsal")
	}
	marks, _ := filepath.Glob(filepath.Join(archive, "*", "rehearsal"))
	require.Empty(t, marks, "no rehearsal has been opened")
}

func TestTheBackupOfARehearsalDoesNotReplaceTheLiveCluster(t *testing.T) {
	effort.SkipUnlessThorough(t)
	config := devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow}
	live, archive := start(t, config), t.TempDir()
	live.collect(live.Node("n1"), parcel)
	begin(t, nil, "backup", "--to", archive, live.addr()).succeeds()
	rehearsal, next := live.another(config), live.another(config)
	begin(t, replacing, "restore", "--from", archive, "--rehearsal", rehearsal.addr()).succeeds()
	begin(t, nil, "backup", "--to", archive, rehearsal.addr()).succeeds()
	id := rehearsal.whereabouts().Cluster
	rehearsal.Node("n1").Kill()

	begin(t, replacing, "restore", "--from", archive, next.addr()).fails("the old cluster still runs")
	begin(t, replacing, "restore", "--from", archive, "--cluster", id, next.addr()).fails("the old cluster still runs")
}

func TestAReplacedClusterIsClosedThoughItsCatalogIsDown(t *testing.T) {
	effort.SkipUnlessThorough(t)
	old, archive := start(t, devcluster.Config{Shards: 1, Window: shortWindow}), t.TempDir()
	n1 := old.Node("n1")
	old.collect(n1, parcel)
	id := old.whereabouts().Cluster
	following := begin(t, nil, "backup", "--follow", "--to", archive, "--interval=100ms", old.addr())
	awaitCut(t, nil, archive, time.Now().Add(clocksDiffer))
	begin(t, nil, "catalog", "suspend", "25s", old.addr()).succeeds()
	folder := filepath.Join(archive, id, "follow", "replaced-by")
	require.NoError(t, os.MkdirAll(folder, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(folder, rand.Text()), nil, 0o600))
	require.Eventually(t, func() bool { return try(n1, "/v1/record?key="+parcel, nil).Outcome == "UNKNOWN" }, patience, 50*time.Millisecond)
	require.Contains(t, readiness(n1), "a restore has replaced this cluster")
	following.says("it is now retired")
	following.kill()
}
