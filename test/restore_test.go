package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func filesIn(t *testing.T, dir string) (paths []string) {
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func (c cluster) whereabouts() (w admin.Whereabouts) {
	require.Eventually(c.t, func() bool { return getJSON(c.Node("n1").URL()+admin.Prefix+"whereabouts", &w) }, patience, 10*time.Millisecond)
	return w
}

func (c cluster) fill(records int) {
	for i := range records {
		c.collect(c.Node("n1"), fmt.Sprint("parcel/", i))
	}
}

func TestBadBackupsAndTargetsChangeNothing(t *testing.T) {
	old := start(t, devcluster.Config{Nodes: 1, Shards: 2, Window: shortWindow})
	fresh := old.another(devcluster.Config{Nodes: 1, Shards: 2})
	archive := t.TempDir()
	restore := func(into cluster, flags ...string) *verb {
		return begin(t, nil, append([]string{"restore", "--from", archive, into.addr()}, flags...)...)
	}
	restore(fresh).fails("no complete backup")
	old.fill(20)
	cut := cutIn(t, begin(t, nil, "backup", "--to", archive, old.addr()).succeeds())
	want := old.export()

	// A receipt is empty, and no cut needs it.
	isReceipt := func(path string) bool { return filepath.Base(filepath.Dir(path)) == "saved" }
	for _, path := range slices.DeleteFunc(filesIn(t, archive), isReceipt) {
		sound, err := os.ReadFile(path)
		require.NoError(t, err)
		flipped := slices.Clone(sound)
		flipped[len(flipped)/2] ^= 1
		for _, content := range [][]byte{flipped, sound[:len(sound)-1], {}, nil} {
			complaint := "damaged or cut short"
			require.NoError(t, os.WriteFile(path, content, 0o600))
			if content == nil {
				complaint = "is missing"
				require.NoError(t, os.Remove(path))
			}
			begin(t, nil, "backup", "verify", "--from", archive).fails(complaint)
			restore(fresh).fails(complaint)
		}
		require.NoError(t, os.WriteFile(path, sound, 0o600))
	}
	restore(fresh, "--at", cut.Add(time.Hour).Format(time.RFC3339Nano)).fails("The last cut before it is")
	restore(fresh, "--at", cut.Add(-time.Hour).Format(time.RFC3339Nano)).fails("The earliest cut is")
	require.Nil(t, fresh.whereabouts().Restore)

	restore(old.another(devcluster.Config{Nodes: 1, Shards: 3})).fails("--shards 2")
	restore(old).fails("not empty")
	require.Equal(t, want, old.export())

	// A backup of the empty replacement is newer, and must not be taken for the one that is meant.
	begin(t, nil, "backup", "--to", archive, fresh.addr()).succeeds()
	restore(fresh).fails("--cluster")
	restore(fresh, "--cluster", old.whereabouts().Cluster).succeeds()
	require.Equal(t, want, fresh.export())
	restore(fresh, "--cluster", old.whereabouts().Cluster).fails("not empty")
}

func TestAFullDestinationSpoilsNoEarlierBackup(t *testing.T) {
	if exec.Command("unshare", "--mount", "mount", "-t", "tmpfs", "none", t.TempDir()).Run() != nil {
		t.Skip("a small disk needs root, and a namespace of its own")
	}
	c := start(t, devcluster.Config{Nodes: 1})
	c.fill(20)
	output := runShell(t, `mkdir small; unshare --mount bash -ec '
		mount -t tmpfs -o size=1m none small
		waybill backup --to small `+c.addr()+`
		head -c 8000 /dev/zero >small/little-room
		head -c 1048576 /dev/zero >small/ballast || rm small/little-room
		find small >before
		if waybill backup --to small `+c.addr()+`; then exit 1; fi
		find small -type f | grep -vxFf before && exit 1
		waybill backup verify --from small'`)
	require.Contains(t, output, "cannot write to the destination")
	require.Contains(t, output, "no space left on device")
}

func TestKilledBackupsAndRestoresRunAgain(t *testing.T) {
	effort.SkipUnlessThorough(t)
	const shards = 64
	old := start(t, devcluster.Config{Shards: shards, Window: shortWindow})
	fresh := old.another(devcluster.Config{Nodes: 4, Shards: shards})
	archive := t.TempDir()
	old.fill(100)
	killed := begin(t, nil, "backup", "--to", archive, old.addr())
	require.Eventually(t, func() bool {
		begun, _ := filepath.Glob(filepath.Join(archive, "*", "*", "data", "*"))
		return len(begun) > 0
	}, patience, time.Millisecond)
	killed.kill()
	begin(t, nil, "backup", "--to", archive, old.addr()).succeeds()

	restore := func() *verb { return begin(t, nil, "restore", "--from", archive, fresh.addr()) }
	// With a node frozen it cannot get far, and the cluster must stay closed.
	first := restore()
	require.Eventually(t, func() bool {
		r := fresh.whereabouts().Restore
		return r != nil && r.First != 0
	}, patience, time.Millisecond)
	fresh.freeze(fresh.Node("n4"))
	first.kill()
	if fresh.whereabouts().Restore.Fence == 0 {
		node := fresh.Node("n1")
		require.Equal(t, "UNKNOWN", try(node, "/v1/write", write{Client: "early", Seq: fresh.now(node), Key: "parcel/1", Ops: []op{add(1)}}).Outcome)
		require.Equal(t, http.StatusServiceUnavailable, try(node, "/v1/record?key=parcel/1", nil).Status)
		// The next run finds a newer cut, and must not mix the two.
		old.fill(100)
		begin(t, nil, "backup", "--to", archive, old.addr()).succeeds()
	}
	// A node also loses its disk, with whatever it was sent.
	fresh.Node("n4").Kill()
	require.NoError(t, fresh.Node("n4").Wipe())
	require.NoError(t, fresh.Node("n4").Restart())
	require.NoError(t, fresh.Node("n2").Restart())
	second := restore()
	second.says("all shards are whole")
	second.kill()
	if fresh.whereabouts().Restore.Fence == 0 {
		restore().succeeds()
	}
	restore().fails("already restored")
	require.Equal(t, old.export(), fresh.export())
	require.NoError(t, fresh.WaitReady(t.Context()))
	begin(t, nil, "backup", "verify", "--from", archive).succeeds()
}

func TestAnInterruptedRestoreLeavesTheClusterClosed(t *testing.T) {
	effort.SkipUnlessThorough(t)
	old := start(t, devcluster.Config{Nodes: 1, Shards: 2, Window: longWindow})
	fresh := old.another(devcluster.Config{Nodes: 1, Shards: 2})
	archive := t.TempDir()
	old.fill(5)
	early := cutIn(t, begin(t, nil, "backup", "--to", archive, old.addr()).succeeds())
	old.fill(10)
	begin(t, nil, "backup", "--to", archive, old.addr()).succeeds()

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	from, err := bucket.Open(archive)
	require.NoError(t, err)
	_, err = backup.Restore(ctx, backup.RestoreConfig{
		Client: &admin.Client{Addr: fresh.Addresses()[0]}, From: from, At: uint64(early.UnixMicro()),
		Say: func(text string) {
			if strings.Contains(text, "they serve in") {
				interrupt()
			}
		},
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Zero(t, fresh.whereabouts().Restore.Fence)

	begin(t, nil, "restore", "--from", archive, fresh.addr()).succeeds()
	require.Equal(t, old.export(), fresh.export())
}

func TestARestoredClusterServesWithFewerNodesThanReplicas(t *testing.T) {
	effort.SkipUnlessThorough(t)
	old, archive := start(t, devcluster.Config{Nodes: 1, Shards: 2, Window: shortWindow}), t.TempDir()
	fresh := old.another(devcluster.Config{Nodes: 1, Shards: 2, Flags: []string{"--replicas", "3"}})
	old.fill(1)
	begin(t, nil, "backup", "--to", archive, old.addr()).succeeds()
	begin(t, nil, "restore", "--from", archive, fresh.addr()).succeeds()
	require.Equal(t, "4000", fresh.record(fresh.Node("n1"), "parcel/0").Counters["cod_cents"])
}

func TestAnExportedRecordIsAsItIsRead(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 1})
	node := c.Node("n1")
	ops := []op{add(4000), event("loaded"), move("", "loaded"), {"expire": {"ttlSeconds": 3600}}}
	require.Equal(t, "APPLIED", c.write(node, write{Client: "scanner", Seq: c.now(node), Key: "parcel", Ops: ops}).Outcome)
	var read, exported map[string]any
	require.Eventually(t, func() bool { return getJSON(node.URL()+"/v1/record?key=parcel", &read) }, patience, 10*time.Millisecond)
	line, err := exec.Command(binary, "export", c.addr()).Output()
	require.NoError(t, errors.Join(err, json.Unmarshal(line, &exported)))
	delete(read, "now")
	read["key"] = "parcel"
	require.Equal(t, read, exported)
}

func TestOnlyAdminsCopyData(t *testing.T) {
	old := start(t, devcluster.Config{Secure: true, Window: shortWindow})
	fresh := old.another(devcluster.Config{Secure: true, Shards: 8})
	archive := t.TempDir()
	as := func(c cluster, role token.Role, args ...string) *verb {
		issued, err := c.Token("operator", role, 1)
		require.NoError(t, err)
		return begin(t, []string{"WAYBILL_TOKEN=" + issued}, append(args, "--ca", filepath.Join(c.KeysDir(), "ca.pem"), c.addr())...)
	}
	as(old, token.Write, "add", "parcel/1", "cod_cents", "4000").succeeds()
	for _, args := range [][]string{{"backup", "--to", archive}, {"restore", "--from", archive}, {"export"}} {
		as(old, token.Write, args...).fails("admin")
	}
	require.Empty(t, filesIn(t, archive))
	as(old, token.Admin, "backup", "--to", archive).succeeds()
	as(fresh, token.Admin, "restore", "--from", archive).succeeds()
	require.Equal(t, `{"key":"parcel/1","counters":{"cod_cents":"4000"}}`, strings.TrimSpace(as(fresh, token.Admin, "export").succeeds()))
}

func (c cluster) withSameKeys(config devcluster.Config) cluster {
	config.Secure, config.Dir = true, c.t.TempDir()
	require.NoError(c.t, exec.Command("cp", "-pR", c.KeysDir(), config.Dir).Run())
	return c.another(config)
}

func (c cluster) asAdmin(name string, args ...string) *verb {
	issued, err := c.Token(name, token.Admin, 1)
	require.NoError(c.t, err)
	return begin(c.t, []string{"WAYBILL_TOKEN=" + issued}, append(args, "--ca", filepath.Join(c.KeysDir(), "ca.pem"), c.addr())...)
}

func TestRevokedTokensStaySoAfterARestore(t *testing.T) {
	effort.SkipUnlessThorough(t)
	old := start(t, devcluster.Config{Secure: true, Window: shortWindow})
	rekeyed := old.another(devcluster.Config{Secure: true, Nodes: 1, Shards: 8})
	fresh := old.withSameKeys(devcluster.Config{Shards: 8})
	archive := t.TempDir()
	as := cluster.asAdmin
	as(old, "operator", "token", "revoke", "early").succeeds()
	as(old, "operator", "backup", "--to", archive).succeeds()
	at := time.Now().UTC().Format(time.RFC3339Nano)
	as(old, "operator", "token", "revoke", "late").succeeds()
	as(old, "operator", "backup", "--to", archive).succeeds()

	withOldKeys := as(fresh, "late", "restore", "--from", archive, "--at", at)
	as(rekeyed, "late", "restore", "--from", archive, "--at", at).succeeds()
	as(rekeyed, "early", "export").succeeds()
	as(rekeyed, "late", "export").succeeds()

	withOldKeys.succeeds()
	// A revocation covers the next five minutes too, and goes by name and date.
	as(fresh, "early", "export").fails("revoked")
	as(fresh, "late", "export").fails("revoked")
	as(fresh, "other", "export").succeeds()
}

func getJSON(url string, into any) bool {
	response, err := http.Get(url)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK && json.NewDecoder(response.Body).Decode(into) == nil
}

func TestARestoreWaitsForSlowClocks(t *testing.T) {
	effort.SkipUnlessThorough(t)
	old := start(t, devcluster.Config{Nodes: 1, Shards: 2, Window: shortWindow})
	fresh := old.another(devcluster.Config{Nodes: 1, Shards: 2})
	archive := t.TempDir()
	old.fill(1)
	begin(t, nil, "backup", "--to", archive, old.addr()).succeeds()
	from, err := bucket.Open(archive)
	require.NoError(t, err)
	config := backup.RestoreConfig{Client: &admin.Client{Addr: fresh.Addresses()[0]}, From: from, Say: func(string) {}, ClockAhead: time.Hour}
	_, err = backup.Restore(t.Context(), config)
	require.ErrorContains(t, err, "behind this machine's clock")
	require.Nil(t, fresh.whereabouts().Restore)

	config.ClockAhead = 5 * time.Second
	lost := time.Now().Add(config.ClockAhead)
	_, err = backup.Restore(t.Context(), config)
	require.NoError(t, err)
	require.Greater(t, fresh.whereabouts().Restore.Fence, uint64(lost.UnixMicro()))
}

func TestARestoreForgetsOutcomesOnlyIfItIsToldTo(t *testing.T) {
	effort.SkipUnlessThorough(t)
	old, archive := start(t, devcluster.Config{Nodes: 1, Shards: 1, Window: 2 * shortWindow}), t.TempDir()
	old.fill(1)
	begin(t, nil, "backup", "--to", archive, old.addr()).succeeds()
	for _, config := range []devcluster.Config{{Window: shortWindow}, {Window: 2 * shortWindow, KeepOutcomes: time.Minute}} {
		config.Nodes, config.Shards = 1, 1
		fresh := old.another(config)
		begin(t, nil, "restore", "--from", archive, fresh.addr()).fails("give --forget-outcomes")
		require.Nil(t, fresh.whereabouts().Restore)
		if config.KeepOutcomes != 0 {
			begin(t, nil, "restore", "--from", archive, "--forget-outcomes", fresh.addr()).succeeds()
		}
	}
}

func TestARestoreBringsBackTheSettingsOfItsCut(t *testing.T) {
	old, f := start(t, devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow}), newFollower(t)
	f.follow(old)
	f.awaitSaved(old)
	set := func(c cluster, name, value string) {
		begin(t, nil, "config", "set", name, value, "--keep-less", c.addr()).succeeds()
	}
	set(old, "keep-outcomes", "200h")
	set(old, "keep-log", "5h")
	set(old, "erase-within", "400h")
	set(old, "copy-rate", "5MB")
	f.awaitSaved(old)
	moment := archive.Describe(f.saved.Load())
	set(old, "keep-log", "6h")
	f.awaitSaved(old)

	fresh := old.another(devcluster.Config{Shards: 1})
	set(fresh, "copy-rate", "7MB")
	begin(t, nil, "restore", "--from", f.dir, "--at", moment, fresh.addr()).succeeds()
	got := fresh.whereabouts().Settings
	require.Equal(t, []time.Duration{200 * time.Hour, 5 * time.Hour, 400 * time.Hour}, []time.Duration{got.KeepOutcomes, got.KeepLog, got.EraseWithin()})
	require.EqualValues(t, 7e6, got.CopyRate)
	require.Equal(t, 3, got.Replicas)
}
