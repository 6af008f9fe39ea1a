package catalog

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/transport/peer"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestFoundersAgreeAndEditsSpread(t *testing.T) {
	t.Parallel()
	nodes := found(t, 40)
	for _, n := range nodes {
		require.Equal(t, nodes[0].Map(), n.Map())
		me, _ := n.self(n.State())
		require.Equal(t, n.cfg.Disk, me.FoundingDisk)
	}
	require.Len(t, nodes[0].State().Seats, 5)
	awaitRevision(nodes[39].touch(), nodes...)
}

func TestMismatchedFlagsAreRefused(t *testing.T) {
	t.Parallel()
	nodes := newFounders(t, 3)
	nodes[2].cfg.Settings.Shards = 7
	for _, n := range nodes {
		n.launch()
	}
	require.ErrorContains(t, <-nodes[2].started, "n3 was given --shards 7")
	require.Nil(t, nodes[0].Map())

	nodes[2].stop()
	nodes[2].cfg.Settings = nodes[0].cfg.Settings
	nodes[2].launch()
	require.True(t, nodes[0].found().New)
	awaitStarted(nodes...)
}

func TestTheMapRulesOverFlagsThatMayChange(t *testing.T) {
	t.Parallel()
	n := found(t, 1)[0]
	founded := n.Map().Settings
	n.stop()
	n.cfg.Settings.Window *= 2
	n.launch()
	require.ErrorContains(t, <-n.started, "n1 was given")

	n.stop()
	n.cfg.Settings = cluster.DefaultSettings()
	n.cfg.Settings.Window, n.cfg.Settings.Replicas = founded.Window, 5
	start(n)
	require.Equal(t, founded, n.Map().Settings)
}

func TestAnOlderMapGetsTheDefaults(t *testing.T) {
	var s State
	require.NoError(t, json.Unmarshal([]byte(`{"shards":4,"replicas":1,"window":5,"keep_outcomes":0}`), &s))
	want := cluster.DefaultSettings()
	want.Shards, want.Replicas, want.Window, want.KeepOutcomes = 4, 1, 5, 0
	require.Equal(t, want, s.Settings)
}

func TestOnlyAnOperatorFoundsAndOnlyOnce(t *testing.T) {
	t.Parallel()
	nodes := newFounders(t, 3)
	for _, n := range nodes {
		n.launch()
	}
	eventually(t, func(t *assert.CollectT) { require.ErrorContains(t, nodes[0].Waiting(), "run `waybill init`") })
	require.Nil(t, nodes[0].Map())

	foundings := make([]Founding, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() { foundings[i] = n.found() })
	}
	calls.Wait()
	awaitStarted(nodes...)
	id := nodes[0].Map().ID
	require.ElementsMatch(t, []Founding{{id, true}, {id, false}, {id, false}}, foundings)
}

func TestAnySignOfAnEarlierClusterStopsAFounding(t *testing.T) {
	t.Parallel()
	for _, sign := range []func(*Config){
		func(c *Config) { c.SetAside = true },
		func(c *Config) { c.Cluster = "earlier" },
	} {
		nodes := newFounders(t, 2)
		sign(&nodes[1].cfg)
		nodes[0].launch()
		nodes[1].launch()
		for _, n := range nodes {
			eventually(t, func(t *assert.CollectT) {
				_, err := n.Found(context.Background())
				require.ErrorContains(t, err, "n2 holds data of an earlier cluster")
				require.True(t, Refused(err))
			})
		}
	}
}

func TestDataOfOneClusterTakesNoMapOfAnother(t *testing.T) {
	t.Parallel()
	n := newNode(t, "n2")
	n.cfg.Join, n.cfg.Cluster = found(t, 1)[0].cfg.Listen, "earlier"
	n.launch()
	require.ErrorContains(t, <-n.started, "is of cluster earlier")
}

func TestEmptyDisksWaitForTheFounderThatIsDown(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	before := nodes[0].Map()
	nodes[2].stop()
	nodes[0].wipe()
	nodes[1].wipe()
	nodes[0].launch()
	nodes[1].launch()
	devtest.Throughout(4*foundingPause, func() {
		_, err := nodes[0].Found(t.Context())
		require.ErrorContains(t, err, "every founder must answer")
		require.Nil(t, nodes[0].Map())
	})

	start(nodes[2])
	for _, n := range nodes[:2] {
		require.NoError(t, <-n.started)
		require.Equal(t, before, n.Map())
	}
}

func TestWipedSoleFounderHearsFromThoseThatJoined(t *testing.T) {
	t.Parallel()
	founder := found(t, 1)[0]
	joined := join(founder, "n2")
	founder.wipe()
	founder.launch()
	require.False(t, founder.found().New)
	awaitStarted(founder)
	require.Equal(t, joined.Map(), founder.Map())
}

func TestRestartNeedsNobodyElse(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	revision := nodes[1].touch()
	for _, n := range nodes {
		n.stop()
	}
	start(nodes[1])
	require.Equal(t, revision, nodes[1].Map().Revision)

	start(nodes[0], nodes[2])
	require.Greater(t, nodes[0].touch(), revision)
}

func TestDamagedMapIsFetchedAgain(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	nodes[0].stop()
	data, err := os.ReadFile(nodes[0].statePath())
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, os.WriteFile(nodes[0].statePath(), data, 0o600))
	start(nodes[0])
	require.True(t, nodes[0].lostMap)
	require.Equal(t, nodes[1].Map(), nodes[0].Map())
}

func TestJoin(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	n4 := join(nodes[1], "n4")
	me, _ := n4.self(n4.State())
	require.EqualValues(t, 4, me.ID)
	require.Zero(t, me.FoundingDisk)
	awaitRevision(n4.Map().Revision, nodes...)

	namesake := newNode(t, "n4")
	namesake.cfg.Join = nodes[0].cfg.Listen
	namesake.launch()
	require.ErrorContains(t, <-namesake.started, "already running")

	// It comes back empty and elsewhere, and is still node 4.
	n4.wipe()
	n4.cfg.Listen = freeAddr(t)
	start(n4)
	awaitRevision(3, nodes[0])
	me, _ = nodes[0].Map().Node(4)
	require.Equal(t, n4.cfg.Listen, me.ClientAddr)
	require.Len(t, nodes[0].Map().Nodes, 4)
}

func TestRemovedNodeJoinsAnewThroughOneThatMissedTheRemoval(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	nodes := found(t, 3)
	n4 := join(nodes[0], "n4")
	old := n4.State()
	n4.wipe()
	eventually(t, func(c *assert.CollectT) {
		_, err := nodes[0].Edit(t.Context(), func(s *State) error { s.Nodes = s.Nodes[:3]; return nil })
		require.NoError(c, err)
	})

	n4.cfg.Join = freeAddr(t)
	l, err := net.Listen("tcp", withPort(n4.cfg.Join, peerPort))
	require.NoError(t, err)
	stale := &http.Server{Handler: peer.Guard(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(old.encoded) }))}
	go stale.Serve(l)
	defer stale.Close()
	start(n4)
	me, _ := n4.self(n4.State())
	require.EqualValues(t, 5, me.ID)
}

func TestRefilledNodeThatTheCatalogHasConfirmedStaysRemoved(t *testing.T) {
	t.Parallel()
	first := found(t, 1)[0]
	first.touch()
	n := join(first, "n2")
	n.wipe()
	start(n)
	eventually(t, func(c *assert.CollectT) { require.False(c, n.isProvisional()) })
	first.change(func(s *State) { s.Nodes = s.Nodes[:1] })
	awaitRevision(first.State().Revision, n)
	n.stop()
	n.launch()
	require.ErrorIs(t, <-n.started, ErrRemoved)
}

func TestParseFounders(t *testing.T) {
	founders, err := ParseFounders("n1=a:1, n2=[::1]:7400")
	require.NoError(t, err)
	require.Equal(t, []Founder{{"n1", "a:1"}, {"n2", "[::1]:7400"}}, founders)
	for _, bad := range []string{"n1", "n1=a", "n1=a:0", "n1=a:65535", "=a:1", "n1=a:1,n1=b:1", "n1=a:1,n2=a:1", "n1=a:1,"} {
		_, err := ParseFounders(bad)
		require.Error(t, err, bad)
	}
}

// Founders are restarted at random around the moment of founding, one of them
// on an empty disk. Any map that another founder has acted on must be the map.
func TestFoundingSurvivesCrashes(t *testing.T) {
	t.Parallel()
	for round := range 6 {
		nodes := newFounders(t, 3)
		unlucky := nodes[round%2]
		var seen []*cluster.Map
		for _, n := range nodes {
			n.launch()
		}
		// An operator who never stops asking.
		asker := &Catalog{cfg: nodes[2].cfg, net: newNetwork(nil)}
		ctx, enough := context.WithCancel(t.Context())
		go func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				_, _ = asker.Found(ctx)
			}
		}()
		time.Sleep(foundingPause)
		for range 5 {
			time.Sleep(rand.N(foundingPause / 5))
			n := nodes[rand.N(len(nodes))]
			n.stop()
			if n == unlucky {
				n.wipe()
			} else if m := n.Map(); m != nil {
				seen = append(seen, m)
			}
			n.launch()
		}
		for _, n := range nodes {
			require.NoError(t, <-n.started)
			seen = append(seen, n.Map())
		}
		for _, m := range seen {
			require.Equal(t, seen[0], m)
		}
		enough()
		nodes[2].touch()
		for _, n := range nodes {
			n.stop()
		}
	}
}

func TestProgramThatIsTooOldDoesNotJoin(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	founder := found(t, 1)[0]
	founder.change(func(s *State) { s.Formats.Required = cluster.NewestFormat + 1 })
	n := newNode(t, "n2")
	n.cfg.Join = founder.cfg.Listen
	n.launch()
	require.ErrorContains(t, <-n.started, "Run a newer one")
	require.NoError(t, founder.Check(t.Context()))
	require.Len(t, founder.Map().Nodes, 1)
}

func TestOtherSettingsStopNoEmptyNodeOfAnOldCluster(t *testing.T) {
	t.Parallel()
	nodes := newFounders(t, 3)
	nodes[2].cfg.Settings.Shards = 7
	nodes[0].launch()
	nodes[2].launch()
	// The second founder is away, and may have a map.
	eventually(t, func(c *assert.CollectT) {
		_, err := nodes[2].askFlags(t.Context())
		require.ErrorContains(c, err, "another may have the map")
		require.NotErrorAs(c, err, new(refusal))
	})
	require.Empty(t, nodes[2].started)
}
