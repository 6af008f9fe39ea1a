package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// A heldBucket keeps a worker in the midst of its pieces: those of its requests that hold picks do not end until it is let go.
type heldBucket struct {
	bucket.Bucket
	hold    func(name string) bool
	held    atomic.Int64
	letGo   chan struct{}
	offered atomic.Int64
}

func holdBucket(t *testing.T, dir string, hold func(name string) bool) *heldBucket {
	b, err := bucket.Open(dir)
	require.NoError(t, err)
	return &heldBucket{Bucket: b, hold: hold, letGo: make(chan struct{})}
}

func isPart(name string) bool {
	return strings.Contains(name, "/data/") && !strings.Contains(name, "-runs-")
}

func (b *heldBucket) wait(ctx context.Context, name string) error {
	if b.hold != nil && b.hold(name) {
		b.held.Add(1)
		select {
		case <-b.letGo:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (b *heldBucket) Put(ctx context.Context, name string, data []byte) error {
	if err := b.wait(ctx, name); err != nil {
		return err
	}
	if strings.Contains(name, "/offers/") {
		defer b.offered.Add(1)
	}
	return b.Bucket.Put(ctx, name, data)
}

func (b *heldBucket) Get(ctx context.Context, name string) ([]byte, error) {
	if err := b.wait(ctx, name); err != nil {
		return nil, err
	}
	return b.Bucket.Get(ctx, name)
}

// work runs a worker in this process. Kill first cuts it off, so that it takes no leave of the others.
func (c cluster) work(run func(context.Context, *admin.Client) error) (wait func() error, kill func()) {
	var dead atomic.Bool
	transport := &http.Transport{Proxy: func(*http.Request) (*url.URL, error) {
		if dead.Load() {
			return nil, errors.New("killed")
		}
		return nil, nil
	}}
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*patience)
	var running errgroup.Group
	running.Go(func() error {
		return run(ctx, &admin.Client{Addr: strings.Join(c.Addresses(), ","), HTTP: &http.Client{Transport: transport}})
	})
	kill = func() {
		dead.Store(true)
		cancel()
		_ = running.Wait()
	}
	c.t.Cleanup(kill)
	return running.Wait, kill
}

func (c cluster) backUp(config backup.Config) (wait func() error, kill func()) {
	config.Say, config.Interval = func(text string) { c.t.Log(text) }, 100*time.Millisecond
	return c.work(func(ctx context.Context, client *admin.Client) error {
		config.Client = client
		return backup.Take(ctx, config)
	})
}

func reaches(t *testing.T, count *atomic.Int64, least int64) {
	t.Helper()
	require.Eventually(t, func() bool { return count.Load() >= least }, patience, 5*time.Millisecond)
}

func TestWorkersShareABackupAndARestoreAndADeadOneCostsOnlyItsPieces(t *testing.T) {
	effort.SkipUnlessThorough(t)
	const shards, unfinished = 40, 3
	old, dir := start(t, devcluster.Config{Shards: shards, Window: shortWindow}), t.TempDir()
	old.fill(200)

	// The first worker makes the cuts. It dies with three images unfinished, once all others are whole.
	var parts atomic.Int64
	first := holdBucket(t, dir, isPart)
	first.Bucket = holdBucket(t, dir, func(name string) bool { return isPart(name) && parts.Add(1) <= unfinished })
	_, kill := old.backUp(backup.Config{To: first, Job: "nightly"})
	reaches(t, &first.held, 16)
	second := holdBucket(t, dir, nil)
	wait, _ := old.backUp(backup.Config{To: second, Job: "nightly"})
	begin(t, nil, "backup", "--job=nightly", "--to", t.TempDir(), old.addr()).fails("another place")
	reaches(t, &second.offered, 1)
	close(first.letGo)
	require.Eventually(t, func() bool { return first.offered.Load()+second.offered.Load() == shards-unfinished }, patience, 5*time.Millisecond)
	old.fill(200)
	kill()
	require.NoError(t, wait())
	require.EqualValues(t, shards, first.offered.Load()+second.offered.Load(), "an image was taken twice")
	begin(t, nil, "backup", "verify", "--from", dir).succeeds()
	begin(t, nil, "backup", "--job=nightly", "--to", dir, old.addr()).fails("ended already")

	fresh := old.another(devcluster.Config{Shards: shards})
	restore := func(from bucket.Bucket) (wait func() error, kill func()) {
		return fresh.work(func(ctx context.Context, client *admin.Client) error {
			_, err := backup.Restore(ctx, backup.RestoreConfig{Client: client, From: from, Say: func(text string) { t.Log(text) }})
			return err
		})
	}
	// Each image is one part, which is read for the check and again for its node.
	var reads atomic.Int64
	first = holdBucket(t, dir, func(name string) bool { return isPart(name) && reads.Add(1) > shards+5 })
	_, kill = restore(first)
	reaches(t, &first.held, 16)
	var others [2]func() error
	var later atomic.Int64
	for i := range others {
		others[i], _ = restore(holdBucket(t, dir, func(name string) bool { return isPart(name) && later.Add(1) < 0 }))
	}
	reaches(t, &later, 1)
	kill()
	require.NoError(t, errors.Join(others[0](), others[1]()))
	require.EqualValues(t, shards-5, later.Load(), "a shard was checked or sent twice")
	require.Equal(t, old.export(), fresh.export())
}

// Images are renewed all the time, by whichever worker, while the leader dies, and so does the node that shares out the work.
func TestFollowingWorkersLeaveNoGapWhenOneDies(t *testing.T) {
	effort.SkipUnlessThorough(t)
	const shards = 24
	old, dir := start(t, devcluster.Config{Shards: shards, Window: shortWindow}), t.TempDir()
	stopLoad := old.runLoad()
	follow := func() *verb {
		return begin(t, nil, "backup", "--follow", "--job=main", "--to", dir, "--interval=300ms", "--images-every=2s", old.addr())
	}
	leader := follow()
	leader.says("saved")
	others := []*verb{follow(), follow()}
	for _, other := range others {
		other.says("stands by")
	}
	awaitCut(t, nil, dir, time.Now().Add(3*time.Second))
	require.NoError(t, leader.cmd.Process.Signal(syscall.SIGSTOP))
	meanwhile := time.Now().Add(2 * time.Second)
	awaitCut(t, nil, dir, meanwhile)
	require.NoError(t, leader.cmd.Process.Signal(syscall.SIGCONT))
	leader.says("another worker has taken over")
	old.Node("n1").Kill()
	for _, other := range others {
		other.kill()
	}
	last := awaitCut(t, nil, dir, time.Now())
	awaitCut(t, nil, dir, time.Now().Add(2*clocksDiffer))
	old.destroy()
	writes := stopLoad()
	leader.kill()
	require.NotContains(t, begin(t, nil, "backup", "verify", "--from", dir).succeeds(), "gap")
	for _, moment := range []time.Time{meanwhile, last} {
		fresh := old.another(devcluster.Config{Shards: shards})
		restore := func() *verb {
			return begin(t, nil, "restore", "--from", dir, "--at", moment.Format(time.RFC3339Nano), fresh.addr())
		}
		for _, worker := range []*verb{restore(), restore()} {
			worker.succeeds()
		}
		fresh.auditRestored(writes, moment.Add(-clocksDiffer), moment.Add(clocksDiffer))
		fresh.destroy()
	}
}

// A job that was stopped has left whole images. Then the disks are put back, and the same indexes get other entries.
func TestAnOfferedImageOfAnUndoneHistoryIsNotUsed(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, dir := start(t, devcluster.Config{Nodes: 1, Shards: 2, Window: shortWindow}), t.TempDir()
	c.fill(5)
	putBack := c.copyDisks()
	for i := range 10 {
		c.collect(c.Node("n1"), fmt.Sprint("undone/", i))
	}
	held := holdBucket(t, dir, func(name string) bool { return strings.Contains(name, "/cuts/") })
	_, kill := c.backUp(backup.Config{To: held, Job: "nightly"})
	reaches(t, &held.held, 1)
	kill()
	putBack()
	c.fill(300)
	begin(t, nil, "backup", "--job=nightly", "--to", dir, c.addr()).succeeds()
	require.Equal(t, c.export(), exportCut(t, "--from", dir).records)
}
