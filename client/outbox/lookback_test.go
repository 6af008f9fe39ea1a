package outbox_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/outbox"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func backUp(t *testing.T, config outbox.Config) outbox.Config {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS(filepath.Dir(config.Path))))
	config.Path = filepath.Join(dir, filepath.Base(config.Path))
	return config
}

func TestFilesThatGoBackInTimeApplyNothingTwice(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	// In the backup, the first has an id that is never to arrive, and the second has none.
	strand(t, config, "parcel", false)
	restored := backUp(t, config)
	time.Sleep(pastWindow)
	box := open(t, config)
	first, second := requireTotal(t, box, 1, 4000), requireTotal(t, box, 2, 8000)
	require.NoError(t, box.Close())

	restored.Client.Name = "spare"
	box = open(t, restored)
	require.Equal(t, first.ID, requireTotal(t, box, 1, 4000).ID)
	require.Equal(t, second.ID, requireTotal(t, box, 2, 8000).ID)
	requireTotal(t, box, collect(t, box, "parcel"), 12000)
}

func TestAnOutboxOfVersion1Opens(t *testing.T) {
	t.Parallel()
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	require.NoError(t, os.CopyFS(filepath.Dir(config.Path), os.DirFS("testdata/1.0.0")))
	box := open(t, config)
	requireTotal(t, box, 1, 4000)
	requireTotal(t, box, 2, 8000)
	requireTotal(t, box, collect(t, box, "parcel"), 12000)
}

func TestARecoveryDoesNotHideAWriteFromFilesThatWentBack(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	cluster := startCluster(t, devcluster.Config{Nodes: 3})
	config := configFor(t, cluster.Node("n1").Address())
	offline := config
	offline.Client.Dialer = noNetwork
	box := open(t, offline)
	collect(t, box, "parcel")
	require.NoError(t, box.Close())
	restored := backUp(t, config)

	// With n2 away, the write needs n1, which is to survive.
	cluster.Node("n2").Kill()
	sent := requireTotal(t, open(t, config), 1, 4000)
	for _, node := range cluster.Nodes()[1:] {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.Dir))
	}
	for _, node := range cluster.Nodes()[1:] {
		require.NoError(t, node.Restart())
	}
	require.Eventually(t, func() bool {
		output, _ := exec.Command(binary, "shard", "recover", "--accept-loss", "--addr", cluster.Node("n1").URL()).CombinedOutput()
		t.Logf("%s", output)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := dial(t, config.Client).Route(ctx, "parcel")
		return err == nil
	}, patience, 100*time.Millisecond)

	require.Equal(t, sent.ID, requireTotal(t, open(t, restored), 1, 4000).ID)
}

func TestAnOutboxTakesNoWritesBehindThoseThatItsTokenCannotSend(t *testing.T) {
	config := configFor(t, "localhost:1")
	config.Client.Dialer, config.Client.Token = noNetwork, "scanner-17's"
	box := open(t, config)
	collect(t, box, "parcel")
	require.NoError(t, box.Close())
	config.Client.Name, config.Client.Token = "scanner-18", "scanner-18's"
	_, err := outbox.Open(config)
	require.ErrorContains(t, err, `under the name "scanner-17"`)
}

func TestAnOutboxOpensIfItsTokenCanSendAnyOfItsWrites(t *testing.T) {
	config := configFor(t, "localhost:1")
	config.Client.Dialer = noNetwork
	for _, config.Client.Name = range []string{"hub-3/pod-a", "hub-4"} {
		box := open(t, config)
		collect(t, box, "parcel")
		require.NoError(t, box.Close())
	}
	config.Client.Token = "any"
	for _, config.Client.Name = range []string{"hub-3/pod-b", "hub-4"} {
		require.NoError(t, open(t, config).Close())
	}
}

// The first look-up is answered only once its id is far older than it was meant to be.
func TestASlowLookUpDoesNotShortenTheLookBack(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	const kept = 20 * time.Second
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1, KeepOutcomes: kept}).Addresses()...)
	var mu sync.Mutex
	var heldTo time.Time
	var reach time.Duration
	config.Client.Tap = tap{request: func(r *api.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		if r.GetOutcome() == nil {
			return true
		}
		reach = time.Since(time.UnixMicro(int64(r.GetOutcome().Seq)))
		if heldTo.IsZero() && reach < kept {
			heldTo = time.Now().Add(kept * 6 / 10)
		}
		return time.Now().After(heldTo)
	}}
	box := open(t, config)
	requireTotal(t, box, collect(t, box, "parcel"), 4000)
	requireTotal(t, box, collect(t, box, "parcel"), 8000)
	mu.Lock()
	defer mu.Unlock()
	require.Greater(t, reach, kept/2)
}

func TestDeadShardsHoldUpNoOthers(t *testing.T) { deadShardsHoldUpNoOthers(t, 4) }

func TestDeadShardsDoNotFillASmallClient(t *testing.T) { deadShardsHoldUpNoOthers(t, 2) }

func deadShardsHoldUpNoOthers(t *testing.T, clientsPlaces int) {
	t.Parallel()
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	config.MaxInFlight, config.Client.MaxInFlight = 2, clientsPlaces // There are more dead shards than places.
	live, mended := api.ShardOf("parcel", 8), new(atomic.Bool)
	config.Client.Tap = tap{request: func(r *api.Request) bool {
		return r.GetOutcome() == nil || api.ShardOf(r.Key(), 8) == live || mended.Load()
	}}
	box := open(t, config)
	for i, dead := 0, map[uint32]bool{}; len(dead) < 3; i++ {
		if key := fmt.Sprint("dead/", i); api.ShardOf(key, 8) != live {
			dead[api.ShardOf(key, 8)] = true
			collect(t, box, key)
		}
	}
	last := collect(t, box, "parcel")
	requireTotal(t, box, last, 4000)
	requireNoTrouble(t, box)
	mended.Store(true)
	for number := range last {
		requireTotal(t, box, number+1, 4000)
	}
}

func TestALookUpWithNoAnswerIsNoTroubleAndGetsNoPause(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	var away atomic.Bool
	var asked sync.Map
	config.Client.Tap = tap{request: func(r *api.Request) bool {
		if r.GetOutcome() == nil || !away.Load() {
			return true
		}
		asked.Store(r.GetOutcome().Seq, true)
		return false
	}}
	box := open(t, config)
	requireTotal(t, box, collect(t, box, "parcel"), 4000)
	away.Store(true)
	second := collect(t, box, "parcel")
	time.Sleep(4 * time.Second)
	requireNoTrouble(t, box)
	away.Store(false)
	requireTotal(t, box, second, 8000)
	seqs := 0
	for range asked.Range {
		seqs++
	}
	require.LessOrEqual(t, seqs, 1, "the look-up was given up, and begun again")
}

func TestASlowLookUpIsNotGivenUpBesideDeadShards(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	config.MaxInFlight, config.Client.MaxInFlight = 1, 4
	live := api.ShardOf("parcel", 8)
	var first uint64
	var began time.Time
	var outlasted atomic.Bool
	config.Client.Tap = tap{request: func(r *api.Request) bool {
		id := r.GetOutcome()
		if id == nil || api.ShardOf(id.Key, 8) != live {
			return id == nil
		}
		call := r.Tag >> 16 // The low bits count its attempts.
		if first == 0 {
			first, began = call, time.Now()
		}
		if call == first {
			outlasted.Store(time.Since(began) > 3*time.Second)
		}
		return call != first || outlasted.Load()
	}}
	box := open(t, config)
	for i, dead := 0, map[uint32]bool{}; len(dead) < 2; i++ {
		if key := fmt.Sprint("dead/", i); api.ShardOf(key, 8) != live && !dead[api.ShardOf(key, 8)] {
			dead[api.ShardOf(key, 8)] = true
			collect(t, box, key)
		}
	}
	requireTotal(t, box, collect(t, box, "parcel"), 4000)
	require.True(t, outlasted.Load(), "the look-up was given up, and begun again")
}

func requireNoTrouble(t *testing.T, box *outbox.Outbox) {
	status, err := box.Status()
	require.NoError(t, err)
	require.NoError(t, status.Trouble)
}
