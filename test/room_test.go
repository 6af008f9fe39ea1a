package test

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/directory"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// onSmallDisk starts a node again, on an empty disk of 128 MiB.
func (c cluster) onSmallDisk(node *devcluster.Node) {
	node.Kill()
	if output, err := exec.Command("mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", node.Dir).CombinedOutput(); err != nil {
		c.t.Skipf("it needs to mount a disk: %s", output)
	}
	c.t.Cleanup(func() {
		node.Kill()
		require.NoError(c.t, exec.Command("umount", "-l", node.Dir).Run())
	})
	c.restart(node)
}

func (c cluster) fillDisk(node *devcluster.Node, free int) {
	var disk syscall.Statfs_t
	require.NoError(c.t, syscall.Statfs(node.Dir, &disk))
	require.NoError(c.t, os.WriteFile(filepath.Join(node.Dir, "filler"), make([]byte, int(disk.Bavail)*int(disk.Bsize)-free), 0o600))
}

func TestRefillEndsOnADiskThatIsTooFullToStartOn(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Nodes: 4, Shards: 4})
	n1, small := c.Node("n1"), c.Node("n4") // It has no seat, whose files would take most of the room.
	c.onSmallDisk(small)
	w, original := c.collect(n1, parcel)
	c.spoilIdentity(small)
	require.NoError(t, os.WriteFile(filepath.Join(small.Dir, "data", "bulk"), make([]byte, 64<<20), 0o600))
	require.NoError(t, os.RemoveAll(directory.Ballast(small.Dir)))
	c.fillDisk(small, 28<<10)
	c.restart(small)
	c.awaitLogged(small, "no space left on device")
	c.requireOriginal(small, w, original)
}

func TestLongLogGivesWayOnADiskThatIsTooFullToStartOn(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 1})
	small := c.Node("n3")
	w, original := c.collect(small, parcel)
	c.onSmallDisk(small)
	var volumes []string
	require.Eventually(t, func() bool {
		volumes, _ = filepath.Glob(filepath.Join(small.Dir, "data/long-log/copies/*.vol"))
		return len(volumes) > 0
	}, patience, 50*time.Millisecond)
	small.Kill()
	for _, volume := range volumes {
		require.NoError(t, os.WriteFile(volume, make([]byte, 48<<20/len(volumes)), 0o600))
	}
	require.NoError(t, os.RemoveAll(directory.Ballast(small.Dir)))
	require.ErrorIs(t, os.WriteFile(filepath.Join(small.Dir, "filler"), make([]byte, 128<<20), 0o600), syscall.ENOSPC)
	c.restart(small)
	c.requireOriginal(small, w, original)
}

func TestCopyLeavesTheLastOfADiskAndItsMoveWaits(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Nodes: 4, Shards: 1})
	n1, small := c.Node("n1"), c.Node("n4")
	move := func(to string) *verb { return begin(t, nil, "shard", "move", "0", "--to", to, c.addr()) }
	move("n1,n2,n3").succeeds()
	c.onSmallDisk(small)
	w, original := c.collect(n1, parcel)
	c.fillDisk(small, 8<<20)

	move("n1,n2,n4").fails("sent to n1,n2,n3: there was no room for it on the disk of n4")
	drain := begin(t, nil, "node", "drain", "n3", c.addr())
	c.awaitStatus("1 of 1 shards wait for room on the disk of n4")

	require.NoError(t, os.Remove(filepath.Join(small.Dir, "filler")))
	drain.succeeds()
	c.requireOriginal(small, w, original)
}

func TestStatusSaysWhyANodeCannotStart(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 1})
	broken := c.Node("n3")
	c.onSmallDisk(broken)
	w, original := c.collect(broken, parcel)
	broken.Kill()
	remount := func(how string) {
		require.Eventually(t, func() bool { return exec.Command("mount", "-o", "remount,"+how, broken.Dir).Run() == nil }, patience, 100*time.Millisecond)
	}
	remount("ro")
	require.NoError(t, broken.Restart())
	c.awaitStatus("n3 can't use its directory")
	require.Contains(t, readiness(broken), "read-only file system")
	remount("rw")
	c.awaitStatus("healthy")
	c.requireOriginal(broken, w, original)
}

func (c cluster) awaitStatus(words string) {
	require.Eventually(c.t, func() bool {
		status, _ := exec.Command(binary, "status", c.addr()).Output()
		return bytes.Contains(status, []byte(words))
	}, patience, 100*time.Millisecond, words)
}

// The move can't end, as the node that it goes to is down.
func TestVoterThatIsMovingAwayIsNotReadyOnANewDisk(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Nodes: 4, Shards: 1})
	n1, leaving, target := c.Node("n1"), c.Node("n3"), c.Node("n4")
	begin(t, nil, "shard", "move", "0", "--to", "n1,n2,n3", c.addr()).succeeds()
	w, original := c.collect(n1, parcel)
	target.Kill()
	move := begin(t, nil, "shard", "move", "0", "--to", "n1,n2,n4", "--addr", n1.Listen)
	c.awaitStatus("1 moving")

	// After a stall, a node gives another reason for a moment. But one that has dropped this reason never gives it again.
	staysUnready := func(span time.Duration) {
		c.awaitUnready(leaving, "earlier disk")
		for began := time.Now(); time.Since(began) < span; time.Sleep(50 * time.Millisecond) {
			status, why := statusOf(leaving.URL() + "/readyz")
			require.Equal(t, http.StatusServiceUnavailable, status, why)
		}
		c.awaitUnready(leaving, "earlier disk")
	}
	leaving.Kill()
	require.NoError(t, leaving.Wipe())
	for range 2 {
		require.NoError(t, leaving.Restart())
		staysUnready(2 * time.Second)
	}
	// Nor is it while the shard has no owner to ask.
	c.Node("n2").Kill()
	require.NoError(t, leaving.Restart())
	staysUnready(8 * time.Second)

	c.restart(target, c.Node("n2"))
	move.succeeds()
	c.requireOriginal(leaving, w, original)
}

func TestNodeRunsOnWhenItsOwnShardFillsItsDisk(t *testing.T) { overfill(t, false) }

func TestNodeRunsOnWhenCatchingUpFillsItsDisk(t *testing.T) { overfill(t, true) }

// overfill writes 11 MB to a shard of which one replica has 8 MiB free.
func overfill(t *testing.T, paused bool) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 1})
	n1, small := c.Node("n1"), c.Node("n3")
	c.onSmallDisk(small)
	c.fillDisk(small, 8<<20)
	before := c.starts(small)
	require.Positive(t, before)
	if paused {
		c.freeze(small)
	}
	for i := range 60 {
		require.Equal(t, "APPLIED", c.write(n1, c.photos(n1, i)).Outcome)
	}
	require.NoError(t, small.Resume())
	c.awaitStatus("its disk was full")
	w, original := c.collect(n1, parcel)
	var disk syscall.Statfs_t
	require.Eventually(t, func() bool {
		return syscall.Statfs(small.Dir, &disk) == nil && int(disk.Bavail)*int(disk.Bsize) < 3<<20
	},
		patience, 100*time.Millisecond, "it stopped with room to spare")

	require.NoError(t, os.Remove(filepath.Join(small.Dir, "filler")))
	c.awaitStatus("healthy")
	c.requireOriginal(small, w, original)
	require.Equal(t, before, c.starts(small))
}

// photos returns a write of 180 kB.
func (c cluster) photos(node *devcluster.Node, i int) write {
	photo := make([]byte, 45_000)
	w := write{Client: fmt.Sprint("camera-", i), Seq: c.now(node), Key: fmt.Sprint("photos/", i)}
	for range 3 {
		rand.Read(photo)
		w.Ops = append(w.Ops, event(base64.StdEncoding.EncodeToString(photo)))
	}
	return w
}
