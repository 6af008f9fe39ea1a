package catalog

import (
	"context"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/identity"
)

// closeCatalog returns a cluster whose catalog has forgotten that LastCut is 42, and the stopped node whose member remembers.
// A copy's edit on the disk of the node without a seat would look the same.
func closeCatalog(t *testing.T) (running []*testNode, holder *testNode) {
	nodes := found(t, 4)
	at := slices.IndexFunc(nodes, func(n *testNode) bool { return !n.seated(n.State()) })
	bystander, members := nodes[at], slices.Delete(slices.Clone(nodes), at, at+1)
	forgetful, away, holder := members[0], members[1], members[2]
	for _, n := range members {
		n.voterID()
	}
	away.stop()
	forgetful.stop()
	old := t.TempDir()
	require.NoError(t, os.CopyFS(old, os.DirFS(forgetful.cfg.Dir)))
	start(forgetful)
	eventually(t, func(t *assert.CollectT) {
		_, err := holder.Edit(context.Background(), func(s *State) error { s.LastCut = 42; return nil })
		require.NoError(t, err)
	})
	awaitRevision(holder.State().Revision, bystander)
	forgetful.stop()
	holder.stop()
	require.NoError(t, os.RemoveAll(forgetful.cfg.Dir))
	require.NoError(t, os.CopyFS(forgetful.cfg.Dir, os.DirFS(old)))

	acquaint(forgetful, away)
	trusted := make(chan struct{})
	for _, n := range []*testNode{forgetful, away} {
		n.cfg.Disks.(*testDisks).runs, n.cfg.Trusted, n.cfg.turnTime = make([]identity.Run, 1), trusted, time.Millisecond
	}
	start(forgetful, away)
	close(trusted)
	charter := holder.State().Charter.ID
	eventually(t, func(c *assert.CollectT) {
		require.Equal(c, charter, away.State().Charter.ID, "the catalog was rebuilt unasked")
		require.True(c, away.Health(t.Context()).Closed)
	})
	running = []*testNode{away, forgetful, bystander}
	for _, n := range running {
		require.ErrorIs(t, n.Check(t.Context()), ErrDown)
	}
	return running, holder
}

func TestCatalogThatForgotAnEditIsRebuiltWithIt(t *testing.T) {
	t.Parallel()
	nodes, holder := closeCatalog(t)
	require.NoError(t, nodes[0].Rebuild(t.Context()))
	awaitRevision(nodes[0].touch(), nodes...)
	start(holder)
	eventually(t, func(c *assert.CollectT) { require.NoError(c, nodes[0].gather(t.Context(), false)) })
	nodes = append(nodes, holder)
	awaitRevision(nodes[2].touch(), nodes...)
	for _, n := range nodes {
		require.EqualValues(t, 42, n.State().LastCut)
		require.Len(t, n.State().Charter.Earlier, 1, "one node rebuilds it, once")
	}
}

func TestOperatorUndoesTheEditsThatAClosedCatalogLacks(t *testing.T) {
	t.Parallel()
	nodes, _ := closeCatalog(t)
	stop(nodes...)
	start(nodes...)
	eventually(t, func(c *assert.CollectT) {
		require.True(c, nodes[0].Health(t.Context()).Closed, "a restart decides nothing")
	})
	eventually(t, func(c *assert.CollectT) {
		_, _ = nodes[2].Reopen(t.Context()) // One that timed out may have done it.
		require.NoError(c, nodes[2].Check(t.Context()))
	})
	awaitRevision(nodes[0].touch(), nodes...)
	for _, n := range nodes {
		require.Zero(t, n.State().LastCut)
		require.Empty(t, n.State().Charter.Earlier)
	}
}

func TestOneLaterMapEndsNoCatalog(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	n := nodes[0]
	n.voterID()
	awaitRevision(n.touch(), nodes...)
	later := n.State().draft()
	new(author).succeed(later, n.State())
	client, err := n.net.dialEtcd(n.cfg.Listen)
	require.NoError(t, err)
	defer client.Close()
	own := &conn{Client: client}
	eventually(t, func(c *assert.CollectT) {
		err = own.read(t.Context(), later.seal())
		require.ErrorAs(c, err, new(behindError))
	})
	// It passes its map to nobody, so only its own word is weighed.
	stray := &Catalog{cfg: n.Catalog.cfg, log: n.log, net: n.net, seat: n.seat}
	stray.state.Store(later)
	stray.dispute.Store(new(dispute))
	require.NoError(t, stray.mendForgotten(t.Context(), own, later, err))
	nodes[1].touch()
	require.Equal(t, later.Charter.ID, nodes[1].State().Charter.ID)
}

// A node of 1.3.0 gives a catalog up by writing its own name there, and may be upgraded before it has rebuilt it.
func TestCatalogThatAnOlderProgramGaveUpIsRebuilt(t *testing.T) {
	t.Parallel()
	n := found(t, 1)[0]
	client, err := n.net.dialEtcd(n.cfg.Listen)
	require.NoError(t, err)
	defer client.Close()
	n.touch()
	eventually(t, func(c *assert.CollectT) {
		_, err := client.Put(t.Context(), stateKey, `given up for "n1" at revision 1, digest 1`)
		require.NoError(c, err)
	})
	require.ErrorIs(t, n.Check(t.Context()), ErrDown)
	require.NoError(t, n.Rebuild(t.Context()))
	n.touch()
}

func TestMalformedRequestForTheMapIsRefused(t *testing.T) {
	t.Parallel()
	n := found(t, 1)[0]
	for _, query := range []string{"after=x", "wait=x"} {
		_, err := n.call(t.Context(), http.MethodGet, n.cfg.Listen, "/catalog/state?"+query)
		require.ErrorContains(t, err, "400 Bad Request")
	}
}

// foundAcquainted returns three voters that show each other their disks.
func foundAcquainted(t *testing.T) []*testNode {
	nodes := newFounders(t, 3)
	acquaint(nodes...)
	for _, n := range nodes {
		n.launch()
	}
	n := nodes[0]
	n.found()
	awaitStarted(nodes...)
	for _, n := range nodes {
		n.voterID()
	}
	awaitRevision(n.touch(), nodes...)
	return nodes
}

func TestOneRebootedMemberAmongProvenOnesCanHaveForgottenNoEdit(t *testing.T) {
	t.Parallel()
	nodes := foundAcquainted(t)
	n, second, rebooted := nodes[0], nodes[1], nodes[2]
	noneForgot := func(c *assert.CollectT) bool {
		has := n.State()
		others := n.greetSeats(t.Context(), has)
		require.Len(c, others, 2)
		for i, h := range others {
			require.True(c, h.MemberRemembers)
			require.Equal(c, has.Revision, h.MemberHas)
			// With a stray map it would have read nothing since its start.
			others[i].MemberRemembers = h.Name != rebooted.cfg.Name
		}
		return n.noneForgot(has, others)
	}
	reboot := func(n *testNode) {
		n.stop()
		acquaint(n)
		n.cfg.Disks.(*testDisks).runs[0].Proven = false
		start(n)
	}
	reboot(rebooted)
	eventually(t, func(c *assert.CollectT) { require.True(c, noneForgot(c)) })
	reboot(second)
	eventually(t, func(c *assert.CollectT) { require.False(c, noneForgot(c), "the two may both have been put back") })
}

func TestCopysEditsAreUndoneIfNoMemberCanHaveForgottenThem(t *testing.T) {
	t.Parallel()
	nodes := foundAcquainted(t)
	n := nodes[0]
	nodes[1].stop()
	nodes[2].stop()
	stray := editedElsewhere(n.State(), 3)
	require.NoError(t, n.consider(t.Context(), stray))

	trusted := make(chan struct{})
	nodes[1].cfg.Trusted = trusted
	start(nodes[1])
	awaitRevision(stray.Revision, nodes[1])
	close(trusted)
	awaitRevision(n.touch(), nodes[1])
	start(nodes[2])
	awaitRevision(stray.Revision+1, nodes...)
	for _, n := range nodes {
		require.Zero(t, n.State().LastCut)
		require.Equal(t, stray.Charter.ID, n.State().Charter.ID)
	}
}
