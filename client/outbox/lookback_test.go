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
	"github.com/parcelwise/waybill/client"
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

func TestAnOlderFileThatHasLainForLongSendsAllItsWrites(t *testing.T) {
	t.Parallel()
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	require.NoError(t, os.CopyFS(filepath.Dir(config.Path), os.DirFS("testdata/1.0.0")))
	require.NoError(t, os.Chtimes(config.Path, time.Time{}, time.Now().AddDate(0, -1, 0)))
	// Neither an equal write of its name, nor a field that exists, is a sign of them.
	other := open(t, configFor(t, config.Client.Addrs...))
	requireTotal(t, other, collect(t, other, "parcel"), 4000)
	box := open(t, config)
	requireTotal(t, box, 1, 8000)
	requireTotal(t, box, 2, 12000)
}

// The releases made these files, less most of the zeros at their ends. The first write is forgotten, the second
// has its result, the third has an id that never arrived, and two wait behind it.
func TestOutboxesOfEarlierReleasesOpenWithNothingLost(t *testing.T) {
	t.Parallel()
	addrs := startCluster(t, devcluster.Config{Nodes: 1, KeepOutcomes: 100 * 365 * 24 * time.Hour}).Addresses()
	for _, release := range []string{"1.0.0", "1.1.0"} {
		config := configFor(t, addrs...)
		require.NoError(t, os.CopyFS(filepath.Dir(config.Path), os.DirFS("testdata/"+release+"-in-flight")))
		backup := backUp(t, config)
		box := open(t, config)
		_, err := box.Wait(patient(t), 1)
		require.ErrorIs(t, err, outbox.ErrNoResult)
		kept := requireTotal(t, box, 2, 8000)
		require.Equal(t, "stop 2", string(kept.Write.Note))
		require.NotZero(t, kept.ID.Seq)
		third := requireTotal(t, box, 3, 4000)
		requireTotal(t, box, 4, 8000)
		require.Equal(t, "stop 5", string(requireTotal(t, box, 5, 12000).Write.Note))
		requireTotal(t, box, collect(t, box, kept.Write.Key), 16000)
		require.NoError(t, box.Close())
		require.Equal(t, third.ID, requireTotal(t, open(t, config), 3, 4000).ID)

		// A backup comes to the same ids by its writes' identities. Under 1.0.0, only one with an id had any.
		box = open(t, backup)
		require.Equal(t, third.ID, requireTotal(t, box, 3, 4000).ID)
		if release == "1.1.0" {
			requireTotal(t, box, 5, 12000)
			requireTotal(t, box, collect(t, box, kept.Write.Key), 20000)
		}
	}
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

	// The survivor may not have known that the write was committed. Its effect is kept either way.
	box = open(t, restored)
	again := await(t, box, 1)
	require.Equal(t, sent.ID, again.ID)
	if refusal, inDoubt := again.Err.(*client.RefusedError); inDoubt {
		require.Equal(t, api.Cause_LOST, refusal.Cause)
	}
	requireTotal(t, box, collect(t, box, "parcel"), 8000)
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

// Its reach is the owner's affair, so no slow look-up and no sleep can shorten it.
func TestASearchAsksForAllThatIsKept(t *testing.T) {
	t.Parallel()
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	offline := config
	offline.Client.Dialer = noNetwork
	for range 2 { // Each opening's writes are looked for.
		box := open(t, offline)
		collect(t, box, "parcel")
		require.NoError(t, box.Close())
	}
	var whole, short atomic.Int32
	config.Client.Tap = tap{request: func(r *api.Request) bool {
		if id := r.GetOutcome(); id.GetSeq() == api.MinSeq && id.GetTrace() {
			whole.Add(1)
		} else if id != nil && id.Lineage == "" {
			short.Add(1)
		}
		return true
	}}
	requireTotal(t, open(t, config), 2, 8000)
	require.GreaterOrEqual(t, whole.Load(), int32(2))
	require.Zero(t, short.Load())
}

// stuckShards answers for all shards but one, as a node does when they have long had no owner.
type stuckShards struct {
	live   uint32
	mended atomic.Bool
	tags   sync.Map
}

func (s *stuckShards) Request(link client.Link, r *api.Request) bool {
	if r.Key() == "" || api.IsClaim(r.Key()) || api.ShardOf(r.Key(), 8) == s.live || s.mended.Load() {
		return true
	}
	s.tags.Store(r.Tag, true)
	link.Send(&api.Request{Tag: r.Tag, Request: &api.Request_Record{Record: &api.KeyRequest{Key: "any"}}})
	return false
}

func (s *stuckShards) Response(_ client.Link, r *api.Response) bool {
	if _, stuck := s.tags.Load(r.Tag); stuck {
		r.Response = &api.Response_Answer{Answer: &api.Answer{Outcome: api.Outcome_UNKNOWN, Cause: api.Cause_TIMED_OUT, Stuck: true}}
	}
	return true
}

func TestDeadShardsHoldUpNoOthers(t *testing.T) { deadShardsHoldUpNoOthers(t, 4) }

func TestDeadShardsDoNotFillASmallClient(t *testing.T) { deadShardsHoldUpNoOthers(t, 2) }

func deadShardsHoldUpNoOthers(t *testing.T, clientsPlaces int) {
	t.Parallel()
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	config.MaxInFlight, config.Client.MaxInFlight = 2, clientsPlaces // There are more dead shards than places.
	stuck := &stuckShards{live: api.ShardOf("parcel", 8)}
	config.Client.Tap = stuck
	box := open(t, config)
	for i, dead := 0, map[uint32]bool{}; len(dead) < 3; i++ {
		if key := fmt.Sprint("dead/", i); api.ShardOf(key, 8) != stuck.live {
			dead[api.ShardOf(key, 8)] = true
			collect(t, box, key)
		}
	}
	last := collect(t, box, "parcel")
	requireTotal(t, box, last, 4000)
	status, err := box.Status()
	require.NoError(t, err)
	require.ErrorContains(t, status.Trouble, "write 1 waits")
	stuck.mended.Store(true)
	for number := range last {
		requireTotal(t, box, number+1, 4000)
	}
}

func TestSilenceIsNoTrouble(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	var away atomic.Bool
	config.Client.Tap = tap{request: func(*api.Request) bool { return !away.Load() }}
	box := open(t, config)
	requireTotal(t, box, collect(t, box, "parcel"), 4000)
	away.Store(true)
	second := collect(t, box, "parcel")
	time.Sleep(4 * time.Second)
	status, err := box.Status()
	require.NoError(t, err)
	require.NoError(t, status.Trouble)
	away.Store(false)
	requireTotal(t, box, second, 8000)
}
