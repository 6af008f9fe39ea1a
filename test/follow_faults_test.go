package test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// A follower is `backup --follow` in this process, so that a test has a hand in each of its writes.
type follower struct {
	bucket.Bucket
	t   *testing.T
	dir string
	// refuses says which writes fail. Each holds mu.
	mu      sync.Mutex
	refuses func(name string) bool
	saved   atomic.Uint64
}

func newFollower(t *testing.T) *follower {
	dir := filepath.Join(t.TempDir(), "backups")
	b, err := bucket.Open(dir)
	require.NoError(t, err)
	return &follower{Bucket: b, t: t, dir: dir}
}

func (f *follower) Put(ctx context.Context, name string, data []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.refuses != nil && f.refuses(name) {
		return errors.New("no room")
	}
	return f.Bucket.Put(ctx, name, data)
}

func (f *follower) refuse(which func(name string) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.refuses = which
}

func (f *follower) follow(c cluster, shapes ...func(*backup.Config)) (stop func()) {
	config := backup.Config{
		Client: &admin.Client{Addr: strings.Join(c.Addresses(), ",")}, To: f,
		Follow: true, Interval: 100 * time.Millisecond, ImagesEvery: time.Hour, Keep: time.Hour,
		Say: func(text string) { f.t.Log(text) }, Saved: func(s backup.Summary) { f.saved.Store(s.Cut) },
	}
	for _, shape := range shapes {
		shape(&config)
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := backup.Take(ctx, config); ctx.Err() == nil {
			f.t.Errorf("the backup ended by itself: %v", err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	f.t.Cleanup(stop)
	return stop
}

// awaitSaved returns once a cut is called saved that has all that a cluster of one node has acknowledged.
func (f *follower) awaitSaved(c cluster) {
	f.t.Helper()
	now := c.now(c.Node("n1"))
	require.Eventually(f.t, func() bool { return f.saved.Load() > now }, patience, 10*time.Millisecond)
}

func (f *follower) requireRestores(c cluster) {
	f.t.Helper()
	fresh := c.another(devcluster.Config{Nodes: 1, Shards: len(c.whereabouts().Shards)})
	begin(f.t, nil, "restore", "--from", f.dir, fresh.addr()).succeeds()
	require.Equal(f.t, c.export(), fresh.export())
}

// firstImage returns the file of the one shard's image, which is by far the largest.
func (f *follower) firstImage() string {
	size := func(path string) int {
		data, _ := os.ReadFile(path)
		return len(data)
	}
	return slices.MaxFunc(filesIn(f.t, f.dir), func(a, b string) int { return size(a) - size(b) })
}

// copyDisks stops a cluster, and starts it again. PutBack does the same, with the disks as they were.
func (c cluster) copyDisks() (putBack func()) {
	copies := c.t.TempDir()
	for _, node := range c.Nodes() {
		require.NoError(c.t, node.Stop())
	}
	for _, node := range c.Nodes() {
		require.NoError(c.t, os.CopyFS(filepath.Join(copies, node.Name), os.DirFS(node.Disk())))
	}
	c.restart(c.Nodes()...)
	return func() {
		c.destroy()
		for _, node := range c.Nodes() {
			require.NoError(c.t, node.Wipe())
			require.NoError(c.t, os.CopyFS(node.Dir, os.DirFS(filepath.Join(copies, node.Name))))
		}
		c.requireWaitForAcceptedLoss(c.Nodes()...)
	}
}

// loseMostDisks leaves n1's of three, and forces a recovery.
func (c cluster) loseMostDisks() {
	for _, node := range c.Nodes()[1:] {
		node.Kill()
	}
	for _, node := range c.Nodes()[1:] {
		require.NoError(c.t, node.Wipe())
		require.NoError(c.t, node.Restart())
	}
	require.Eventually(c.t, func() bool { return len(c.whereabouts().Addrs) == 3 }, patience, 50*time.Millisecond)
	begin(c.t, nil, "shard", "recover", "--accept-loss", c.addr()).succeeds()
}

func TestFollowingStartsAgainOnAnEmptiedDestination(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, f := start(t, devcluster.Config{Nodes: 1, Shards: 2, Window: shortWindow}), newFollower(t)
	c.fill(5)
	stop := f.follow(c)
	f.awaitSaved(c)
	f.mu.Lock()
	require.NoError(t, os.Rename(f.dir, f.dir+".old"))
	f.mu.Unlock()
	c.fill(5)
	f.awaitSaved(c)
	stop()
	begin(t, nil, "backup", "verify", "--from", f.dir).succeeds()
	f.requireRestores(c)
}

func TestFollowingDoesNotResumeOnDamage(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, f := start(t, devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow}), newFollower(t)
	c.fill(100)
	stop := f.follow(c)
	f.awaitSaved(c)
	stop()
	image, err := os.ReadFile(f.firstImage())
	require.NoError(t, err)
	image[len(image)/2] ^= 1
	require.NoError(t, os.WriteFile(f.firstImage(), image, 0o600))

	c.fill(5)
	stop = f.follow(c)
	f.awaitSaved(c)
	stop()
	f.requireRestores(c)
	begin(t, nil, "backup", "verify", "--from", f.dir).fails("spoils only earlier times")
}

func TestFollowingNoticesThatAnOldImageIsGone(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, f := start(t, devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow}), newFollower(t)
	c.fill(100)
	noticed := make(chan struct{})
	stop := f.follow(c, func(config *backup.Config) {
		config.Say = func(text string) {
			if strings.HasPrefix(text, "starting again") {
				close(noticed)
			}
		}
	})
	f.awaitSaved(c)
	f.mu.Lock()
	require.NoError(t, os.Remove(f.firstImage()))
	f.mu.Unlock()
	select {
	case <-noticed:
	case <-time.After(2 * patience):
		require.FailNow(t, "the backup goes on without its image")
	}
	f.awaitSaved(c)
	stop()
	f.requireRestores(c)
}

// The log of the history that is undone is saved, though no cut of it is.
func TestFollowingKeepsAnUndoneHistoryOutOfLaterCuts(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, f := start(t, devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow}), newFollower(t)
	c.fill(5)
	stop := f.follow(c)
	f.awaitSaved(c)
	var refused atomic.Int64
	f.refuse(func(name string) bool { return strings.Contains(name, "/cuts/") && refused.Add(1) > 0 })
	putBack := c.copyDisks()
	for range 100 {
		c.collect(c.Node("n1"), "undone")
	}
	passes := refused.Load() + 2
	require.Eventually(t, func() bool { return refused.Load() >= passes }, patience, 10*time.Millisecond)

	putBack()
	after := archive.Timestamp(c.now(c.Node("n1")))
	f.refuse(func(name string) bool { return strings.Contains(name, "/cuts/") && filepath.Base(name) < after })
	f.awaitSaved(c)
	c.fill(150)
	f.awaitSaved(c)
	stop()
	begin(t, nil, "backup", "verify", "--from", f.dir).succeeds()
	f.requireRestores(c)
}

func TestFollowingGoesOnAfterARecoveryIsUndone(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, f := start(t, devcluster.Config{Shards: 2, Window: shortWindow}), newFollower(t)
	c.fill(5)
	putBack := c.copyDisks()
	stop := f.follow(c)
	c.loseMostDisks()
	c.fill(5)
	f.awaitSaved(c)
	// The catalog forgets this one, so only the time can keep it from being issued again.
	require.Greater(t, c.whereabouts().Shards[0].Generation, uint64(1))

	putBack()
	c.fill(10)
	time.Sleep(clocksDiffer)
	f.awaitSaved(c)
	stop()
	f.requireRestores(c)
}

func TestLoweringKeepFreesAFullDestination(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, f := start(t, devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow}), newFollower(t)
	c.fill(5)
	stop := f.follow(c, func(config *backup.Config) { config.ImagesEvery = time.Millisecond })
	for range 8 {
		f.awaitSaved(c)
	}
	stop()

	manifests, err := filepath.Glob(filepath.Join(f.dir, "*", "follow", "cuts", "*"))
	require.NoError(t, err)
	f.refuse(func(string) bool {
		_, err := os.Stat(manifests[0])
		return err == nil
	})
	stop = f.follow(c, func(config *backup.Config) { config.Keep = time.Millisecond })
	f.awaitSaved(c)
	f.awaitSaved(c)
	stop()
	begin(t, nil, "backup", "verify", "--from", f.dir).succeeds()
	f.requireRestores(c)
}

func TestFollowingThroughFaultsRestoresWhatClientsWereTold(t *testing.T) {
	effort.SkipUnlessThorough(t)
	const shards = 8
	old, archive := start(t, devcluster.Config{Nodes: 4, Shards: shards, Window: shortWindow}), t.TempDir()
	n2, n3, n4 := old.Node("n2"), old.Node("n3"), old.Node("n4")
	stopLoad := old.runLoad()
	following := begin(t, nil, "backup", "--follow", "--to", archive, "--interval=300ms", "--images-every=5s", old.addr())
	following.says("saved")
	// A shard that is copied again leaves a gap before its image, so the moments are those of cuts.
	var moments []time.Time
	mark := func() { moments = append(moments, awaitCut(t, nil, archive, time.Now())) }

	yesterday := t.TempDir()
	n2.Kill()
	require.NoError(t, os.CopyFS(yesterday, os.DirFS(n2.Disk())))
	old.restart(n2)
	begin(t, nil, "shard", "move", "0", "--to", "n2,n3,n4", old.addr()).succeeds()
	begin(t, nil, "shard", "move", "1", "--to", "n1,n3,n4", old.addr()).succeeds()
	mark()

	n2.Kill()
	require.NoError(t, n2.Wipe())
	require.NoError(t, os.CopyFS(n2.Dir, os.DirFS(yesterday)))
	old.restart(n2)
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(old.whereabouts().Shards, func(s admin.ShardWhereabouts) bool { return !s.Whole })
	}, patience, 50*time.Millisecond)
	mark()

	// After a cut without n3, each survivor is part of every majority. So no acknowledged write may be lost.
	n3.Kill()
	mark()
	n4.Kill()
	for _, node := range []*devcluster.Node{n3, n4} {
		require.NoError(t, node.Wipe())
		require.NoError(t, node.Restart())
	}
	require.Eventually(t, func() bool { return len(old.whereabouts().Addrs) == 4 }, patience, 50*time.Millisecond)
	listed := begin(t, nil, "shard", "recover", "--accept-loss", old.addr()).succeeds()
	require.Contains(t, listed, "survives")
	recovered := time.Now()
	mark()
	awaitCut(t, nil, archive, time.Now().Add(2*clocksDiffer))
	old.destroy()
	writes := stopLoad()
	following.kill()
	require.NotContains(t, following.String(), "gone back", "neither one old disk nor a forced recovery is a loss that nobody knows of")
	begin(t, nil, "backup", "verify", "--from", archive).succeeds()

	for i, moment := range moments {
		fresh := old.another(devcluster.Config{Shards: shards})
		restore := func() *verb {
			return begin(t, nil, "restore", "--from", archive, "--at", moment.Format(time.RFC3339Nano), fresh.addr())
		}
		// The verb and all nodes die together, each time a little further on.
		first := restore()
		require.Eventually(t, func() bool {
			view := fresh.whereabouts()
			founded := slices.DeleteFunc(view.Shards, func(s admin.ShardWhereabouts) bool { return s.Generation == 0 || s.Owner == 0 })
			return view.Restore != nil && len(founded) >= i*shards/len(moments)
		}, patience, time.Millisecond)
		first.kill()
		fresh.destroy()
		for _, node := range fresh.Nodes() {
			require.NoError(t, node.Restart())
		}
		require.Eventually(t, func() bool { return len(fresh.whereabouts().Addrs) == 3 }, patience, 50*time.Millisecond)
		if begun := fresh.whereabouts().Restore; begun == nil || begun.Fence == 0 {
			restore().succeeds()
		}
		lostUntil := time.Time{}
		if moment.After(recovered) {
			lostUntil = recovered
		}
		fresh.auditRecovered(writes, moment.Add(-clocksDiffer), moment.Add(clocksDiffer), lostUntil, listed)
		fresh.destroy()
	}
}
