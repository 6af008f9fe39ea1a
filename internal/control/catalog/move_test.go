package catalog

import (
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/effort"
)

// copyOf returns a node that has not started, on a copy of a stopped one's directory.
func copyOf(n *testNode) *testNode {
	twin := newNode(n.t, n.cfg.Name)
	require.NoError(n.t, os.CopyFS(twin.cfg.Dir, os.DirFS(n.cfg.Dir)))
	twin.cfg.Disk, twin.cfg.Copied, twin.cfg.Founders = n.cfg.Disk, true, n.cfg.Founders
	return twin
}

// refound gives the nodes --founders with their present addresses.
func refound(nodes ...*testNode) {
	var founders []Founder
	for _, n := range nodes {
		founders = append(founders, Founder{n.cfg.Name, n.cfg.Listen})
	}
	for _, n := range nodes {
		n.cfg.Founders = founders
	}
}

func stop(nodes ...*testNode) {
	for _, n := range nodes {
		n.stop()
	}
}

// requireListed waits until every node's map has every node at its address, and an edit can be made.
func requireListed(nodes ...*testNode) {
	awaitRevision(nodes[0].touch(), nodes...)
	for _, n := range nodes {
		for _, other := range nodes {
			listed, _ := n.Map().NodeNamed(other.cfg.Name)
			require.Equal(n.t, other.cfg.Listen, listed.ClientAddr)
		}
	}
}

func TestCopiesLeaveARunningClusterAlone(t *testing.T) {
	t.Parallel()
	nodes := settled(t)
	stop(nodes...)
	copies := []*testNode{copyOf(nodes[0]), copyOf(nodes[1]), copyOf(nodes[2])}
	refound(copies...)
	sameAddress := copyOf(nodes[0])
	sameAddress.cfg.Advertise = nodes[0].cfg.Listen
	start(nodes...)
	for _, twin := range append(copies, sameAddress) {
		twin.launch()
		require.ErrorContains(t, <-twin.started, "already running")
	}
	requireListed(nodes...)
}

func TestCopyWaitsWhileTheOriginalMayBePaused(t *testing.T) {
	t.Parallel()
	nodes := settled(t)
	nodes[0].stop()
	twin := copyOf(nodes[0])
	var paused net.Listener
	eventually(t, func(t *assert.CollectT) {
		var err error
		paused, err = net.Listen("tcp", withPort(nodes[0].cfg.Listen, peerPort))
		require.NoError(t, err)
	})
	twin.launch()
	eventually(t, func(t *assert.CollectT) { require.ErrorContains(t, twin.Waiting(), "may still run") })
	require.ErrorContains(t, twin.Rebuild(t.Context()), "may still run")

	require.NoError(t, paused.Close())
	awaitStarted(twin)
	requireListed(twin, nodes[1], nodes[2])

	// The original learns that it has been replaced, and can't take its place back, even while the other is down.
	start(nodes[0])
	eventually(t, func(t *assert.CollectT) { require.True(t, nodes[0].Displaced()) })
	for range 2 {
		nodes[0].stop()
		nodes[0].launch()
		require.ErrorIs(t, <-nodes[0].started, ErrReplaced)
		twin.stop()
	}

	// That takes an operator.
	nodes[0].stop()
	require.NoError(t, os.Remove(nodes[0].replacedPath()))
	start(nodes[0])
	requireListed(nodes...)
}

func TestOthersAreAskedWhetherTheOriginalRuns(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	nodes[0].stop()
	twin := copyOf(nodes[0])
	// The copy's map has an address that the original has left, so its own knock finds nobody.
	nodes[0].cfg.Listen = freeAddr(t)
	start(nodes[0])
	requireListed(nodes...)
	c, err := New(twin.cfg)
	require.NoError(t, err)
	require.ErrorContains(t, c.checkVacant(t.Context(), c.State()), "already running at "+nodes[0].cfg.Listen)
}

func TestClusterMoves(t *testing.T) {
	for name, move := range map[string]func(nodes []*testNode){
		"all": func(nodes []*testNode) {
			for _, n := range nodes {
				n.cfg.Listen = freeAddr(n.t)
			}
		},
		"most of the catalog": func(nodes []*testNode) {
			nodes[1].cfg.Listen, nodes[2].cfg.Listen = freeAddr(nodes[1].t), freeAddr(nodes[2].t)
		},
		"two that swap": func(nodes []*testNode) {
			nodes[0].cfg.Listen, nodes[1].cfg.Listen = nodes[1].cfg.Listen, nodes[0].cfg.Listen
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			founders := found(t, 3)
			nodes := append(slices.Clone(founders), join(founders[0], "n4"))
			awaitRevision(nodes[3].touch(), nodes...)
			id := nodes[0].Map().ID
			stop(nodes...)
			move(nodes)
			refound(founders...)
			nodes[3].cfg.Join = nodes[2].cfg.Listen
			for _, n := range nodes {
				// No disk can be vouched for until its peers are found.
				n.cfg.Trusted = make(chan struct{})
			}
			start(nodes...)
			requireListed(nodes...)
			require.Equal(t, id, nodes[0].Map().ID)
		})
	}
}

func TestNodeThatMovesTheCatalogWaitsForItsVotes(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	nodes := found(t, 3)
	mover := nodes[0]
	awaitRevision(mover.touch(), nodes...)
	require.NotEqual(t, errGrowing, mover.Ready())
	stop(nodes...)
	for _, n := range nodes {
		n.cfg.Listen = freeAddr(t)
	}
	refound(nodes...)
	for _, n := range nodes {
		n.launch()
	}
	awaitStarted(mover)
	require.Error(t, mover.Ready())
	awaitStarted(nodes[1:]...)

	requireWaitForVotes(t, mover, nodes[1:])
}

func TestClusterMovesWithoutAFounderOnlyOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	stop(nodes...)
	for _, n := range nodes {
		n.cfg.Listen = freeAddr(t)
	}
	refound(nodes...)
	for _, n := range nodes[1:] {
		n.launch()
	}
	eventually(t, func(t *assert.CollectT) { require.ErrorContains(t, nodes[1].Waiting(), "waybill catalog rebuild") })
	require.NoError(t, nodes[1].Rebuild(t.Context()))
	awaitStarted(nodes[1:]...)
	requireListed(nodes[1:]...)
}

func TestNodesSwapAddressesWhileTheCatalogWorks(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	nodes := found(t, 5)
	awaitRevision(nodes[0].touch(), nodes...)
	// One of them has a seat.
	a, b := nodes[2], nodes[4]
	stop(a, b)
	a.cfg.Listen, b.cfg.Listen = b.cfg.Listen, a.cfg.Listen
	start(a)
	start(b)
	requireListed(nodes...)
	a.voterID()

	// To claim a running node's address is not to hold it.
	b.stop()
	b.cfg.Advertise = nodes[3].cfg.Listen
	b.launch()
	require.ErrorContains(t, <-b.started, "is the address of node n4")
}

func TestFoundersMustBeSpeltAsTheyAdvertise(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	respell := func(n *testNode) {
		n.cfg.Founders = []Founder{{"n1", strings.Replace(n.cfg.Listen, "127.0.0.1", "localhost", 1)}}
	}
	n := newFounders(t, 1)[0]
	respell(n)
	n.launch()
	_, err := n.Found(t.Context())
	require.ErrorContains(t, err, "give it --advertise localhost:")
	require.True(t, Refused(err))

	n = found(t, 1)[0]
	n.stop()
	n.cfg.Listen = freeAddr(t)
	respell(n)
	n.launch()
	eventually(t, func(t *assert.CollectT) { require.ErrorContains(t, n.Waiting(), "give it --advertise localhost:") })
}
