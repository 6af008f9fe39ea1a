package changes

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/storage/longlog"
)

func TestNothingIsOldestOrTrimmedUntilAllReplicasHaveSpoken(t *testing.T) {
	log, layout := expiries{10, 20, 30, 40}, oneShard()
	behind, _ := log[:1].ask(t, layout, 15, &api.ChangesRequest{})
	layout.Nodes, layout.Placements[0].Nodes = []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}}, []cluster.NodeID{1, 2, 3}
	const leaderless = halfDead(1)
	for _, nodes := range [][]Source{{leaderless, leaderless, replica{log, 5, false}}, {replica{log, 5, true}, replica{log, 4, false}, leaderless}} {
		_, cause := askAmong(t, nodes, layout, 50, &api.ChangesRequest{})
		require.Equal(t, api.Cause_NO_OWNER, cause)
		for _, accepts := range []bool{false, true} {
			page, cause := askAmong(t, nodes, layout, 50, &api.ChangesRequest{Cursor: behind.Cursor, AcceptLoss: accepts})
			require.Zero(t, cause)
			require.Equal(t, []uint32{0}, page.Stuck)
			require.Empty(t, page.Lost)
		}
	}
}

func TestTheFirstCursorSkipsNothing(t *testing.T) {
	log := expiries{10, 20, 30}
	for _, first := range []uint64{firstEntry, 3} {
		page, _ := askInPasses(t, 1, []Source{replica{log, first, true}}, oneShard(), 35, &api.ChangesRequest{})
		require.Empty(t, page.Changes)
		_, cause := askAmong(t, []Source{replica{log, 4, true}}, oneShard(), 50, &api.ChangesRequest{Cursor: page.Cursor})
		require.Equal(t, api.Cause_TRIMMED, cause)
	}
}

// aging has the same log in any number of shards, with an entry for each second. It starts a reader a minute ahead of its trimming.
type aging struct{ replica }

const second = 1_000_000

func agingShards(shards, seconds int) (*aging, *cluster.Map) {
	node, layout := &aging{replica{first: 3, owned: true}}, oneShard()
	for i := range uint64(seconds) {
		node.expiries = append(node.expiries, (i+1)*second)
	}
	layout.Shards, layout.Placements, layout.KeepLog = shards, slices.Repeat(layout.Placements, shards), time.Duration(seconds)*time.Second
	return node, layout
}

func (a *aging) Tips(shards, starts []uint32, until uint64) ([]Tip, error) {
	tips, err := a.replica.Tips(shards, starts, until)
	return slices.Repeat(tips, len(shards)), err
}

func (a *aging) Read(cursors []longlog.Cursor, size int) []longlog.Run {
	runs := a.replica.Read(cursors, size)
	for i, at := range cursors {
		if at.Lasting {
			runs[i].First += 60
		}
	}
	return runs
}

func TestASlowConsumerGetsAwayFromTheTrimming(t *testing.T) {
	const shards, seconds, timesAsFast = 8, 2000, 3
	node, layout := agingShards(shards, seconds)
	got := 0
	for page := (&api.ChangePage{More: true}); page.More; node.first = uint64(3 + got/(shards*timesAsFast)) {
		reader, _ := Open(&api.ChangesRequest{Cursor: page.Cursor}, layout, seconds*second)
		require.Nil(t, reader.Pass(layout, make(Owners, shards), seconds*second, 16<<10, func(exchanges []*Exchange) {
			for _, e := range exchanges {
				e.Reply, _ = Serve(e.Query, layout, voter{Source: node})
			}
		}))
		page, _ = reader.Page(seconds * second)
		got += reader.Count()
	}
	require.Equal(t, shards*(seconds-61), got)
}

func TestAStartOfManyShardsIsNotLeftOpen(t *testing.T) {
	node, layout := agingShards(settledAtOnce+1, 62)
	first, _ := askInPasses(t, 1, []Source{node}, layout, 70*second, &api.ChangesRequest{})
	soon, _ := askAmong(t, []Source{node}, layout, 71*second, &api.ChangesRequest{Cursor: first.Cursor})
	settled, _ := parseCursor(soon.Cursor)
	require.Equal(t, exact, settled.places[settledAtOnce].mode)
	_, cause := askAmong(t, []Source{node}, layout, 200*second, &api.ChangesRequest{Cursor: first.Cursor})
	require.Equal(t, api.Cause_TRIMMED, cause)
}

func TestACursorOfVersion1GoesOn(t *testing.T) {
	page, _ := expiries{10, 20, 30}.ask(t, oneShard(), 35, &api.ChangesRequest{Cursor: "AZnT44715raj7wEAAJnT44715raj7wEAAQr___________8BDwoBAAABMsHsx88IVAxEeg"})
	require.Len(t, page.Changes, 2)
}

func TestAShardThatAFollowerServesForItsOwnerIsNotStuck(t *testing.T) {
	log, layout := expiries{10, 20, 30}, oneShard()
	behind, _ := log[:1].ask(t, layout, 15, &api.ChangesRequest{})
	layout.Nodes, layout.Placements[0].Nodes = []cluster.Node{{ID: 1}, {ID: 2}}, []cluster.NodeID{1, 2}
	page, _ := askInPasses(t, 1, []Source{replica{log, 5, true}, replica{log, 2, false}}, layout, 50, &api.ChangesRequest{Cursor: behind.Cursor})
	require.Len(t, page.Changes, 2)
	require.Empty(t, page.Stuck)
	require.True(t, page.More, "only the owner knows the end")
}

// receiving has one more entry, which it has not applied.
type receiving struct{ replica }

func (r receiving) Tips(shards, starts []uint32, until uint64) ([]Tip, error) {
	tips, err := r.replica.Tips(shards, starts, until)
	tips[0].Unapplied = 1
	return tips, err
}

func TestALateFollowerHidesNoneThatHasMore(t *testing.T) {
	log, layout := expiries{10, 20, 30}, oneShard()
	behind, _ := log[:1].ask(t, layout, 15, &api.ChangesRequest{})
	layout.Nodes, layout.Placements[0].Nodes = []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}}, []cluster.NodeID{1, 2, 3}
	owner, late, keeper := replica{log, 5, true}, replica{log[:1], 2, false}, replica{log, 2, false}
	for name, c := range map[string]struct {
		worse, better Source
		stuck         []uint32
	}{
		"unreceived and kept":      {late, keeper, nil},
		"unapplied and kept":       {receiving{late}, keeper, nil},
		"unreceived and unapplied": {late, receiving{late}, []uint32{0}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, nodes := range [][]Source{{owner, c.worse, c.better}, {owner, c.better, c.worse}, {c.worse, c.better, owner}} {
				for _, accepts := range []bool{false, true} {
					reader, _ := Open(&api.ChangesRequest{Cursor: behind.Cursor, AcceptLoss: accepts}, layout, 50)
					require.Nil(t, reader.Pass(layout, make(Owners, 1), 50, 1<<20, func(exchanges []*Exchange) {
						for _, e := range exchanges {
							e.Query.Room = 0 // As if other shards had taken it.
							e.Reply, _ = Serve(e.Query, layout, voter{nodes[e.Node-1], layout.Placements[0].Nodes})
						}
					}))
					page, _ := reader.Page(50)
					require.Empty(t, page.Lost)
					require.Equal(t, c.stuck, page.Stuck)
					require.Equal(t, c.stuck == nil, page.More)
				}
			}
		})
	}
}

func TestAStartThatIsFixedLateSkipsNothingWrittenSince(t *testing.T) {
	const shards, before, since = settledAtOnce + 1, 62, 3
	node, layout := agingShards(shards, before)
	page, _ := askInPasses(t, 1, []Source{node}, layout, before*second, &api.ChangesRequest{})
	node, _ = agingShards(shards, before+since)
	node.first += since // The head start now ends among the new entries.
	got := make([]int, shards)
	for page.More {
		page, _ = askAmong(t, []Source{node}, layout, (before+since)*second, &api.ChangesRequest{Cursor: page.Cursor})
		for _, change := range page.Changes {
			if change.Time > before*second {
				got[change.Shard]++
			}
		}
	}
	require.Equal(t, slices.Repeat([]int{since}, shards), got)
}

func TestNoStartIsMadeInALogThatLeadsNowhere(t *testing.T) {
	node, layout := agingShards(1, 300)
	layout.Nodes, layout.Placements[0].Nodes = []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}}, []cluster.NodeID{1, 2, 3}
	// Each has the entries of these seconds.
	follower := func(from, to int) replica { return replica{node.expiries[:to], uint64(from + 1), false} }
	owner := func(from int) replica { return replica{node.expiries, uint64(from + 1), true} }
	for name, c := range map[string]struct {
		nodes []Source
		from  int
	}{
		"one has returned":       {[]Source{follower(1, 100), owner(200), follower(190, 300)}, 190},
		"two have":               {[]Source{follower(5, 100), follower(50, 150), owner(200)}, 200},
		"another fills the gap":  {[]Source{follower(5, 100), follower(101, 300), owner(200)}, 5},
		"one is a moment behind": {[]Source{follower(5, 297), owner(300), follower(300, 300)}, 5},
	} {
		for n := range c.nodes {
			page, _ := askInPasses(t, 1, slices.Concat(c.nodes[n:], c.nodes[:n]), layout, 300*second, &api.ChangesRequest{})
			start, _ := parseCursor(page.Cursor)
			require.EqualValues(t, c.from+1, start.places[0].next, name)
		}
	}
}
