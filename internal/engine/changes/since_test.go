package changes

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/storage/longlog"
)

func inFormat9(nodes int) *cluster.Map {
	layout := oneShard()
	layout.Formats.InUse = cluster.Format9
	for id := cluster.NodeID(2); int(id) <= nodes; id++ {
		layout.Nodes, layout.Placements[0].Nodes = append(layout.Nodes, cluster.Node{ID: id}), append(layout.Placements[0].Nodes, id)
	}
	return layout
}

func startingAt(micros uint64) *api.ChangesRequest {
	return &api.ChangesRequest{Cursor: api.CursorAt(time.UnixMicro(int64(micros)))}
}

func timesOf(page *api.ChangePage) []uint64 {
	times := []uint64{}
	for _, change := range page.Changes {
		times = append(times, change.Time)
	}
	return times
}

// patchy gives one entry for each read, and counts its reads. Some entries are missing, and some are blank, like a new leader's first.
type patchy struct {
	expiries
	owned          bool
	missing, blank map[uint64]bool
	reads          int
}

func (p *patchy) Tips(shards, starts []uint32, until uint64) ([]Tip, error) {
	return replica{p.expiries, firstEntry, p.owned}.Tips(shards, starts, until)
}

func (p *patchy) Read(cursors []longlog.Cursor, _ int) []longlog.Run {
	p.reads++
	index := max(cursors[0].Next, firstEntry)
	for p.missing[index] {
		index++
	}
	run := longlog.Run{Last: p.last()}
	switch {
	case index != cursors[0].Next:
		run.Status, run.First = longlog.Gone, index
	case p.blank[index]:
		run.Entries = []longlog.Entry{{Index: index, Stored: []byte{0}}}
	case index <= p.last():
		run.Entries = []longlog.Entry{p.entry(index)}
	}
	return []longlog.Run{run}
}

func TestAStartAtATimeGivesEveryLaterChangeOrIsRefused(t *testing.T) {
	given, refused := 0, 0
	for seed := range uint64(3000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		log, blank := expiries{10}, map[uint64]bool{}
		for range dice.IntN(20) {
			blank[log.last()] = dice.IntN(4) == 0
			log = append(log, log[len(log)-1]+dice.Uint64N(3))
		}
		since, want := 9+dice.Uint64N(log[len(log)-1]-7), []uint64{}
		for i, at := range log {
			if at >= since && !blank[uint64(i)+firstEntry] {
				want = append(want, at)
			}
		}
		var nodes []Source
		anyWhole := false
		for n := range 3 {
			node := &patchy{expiries: log, owned: n == 0, blank: blank, missing: map[uint64]bool{}}
			for range dice.IntN(4) {
				node.missing[firstEntry+dice.Uint64N(uint64(len(log)))] = true
			}
			for index := range dice.Uint64N(2) * dice.Uint64N(log.last()) {
				node.missing[index+firstEntry] = true
			}
			nodes, anyWhole = append(nodes, node), anyWhole || len(node.missing) == 0
		}
		got, request, cause := []uint64{}, startingAt(since), api.Cause(0)
		for n := 0; n < 25 && cause == 0; n++ {
			var page *api.ChangePage
			if page, cause = askInPasses(t, 1, nodes, inFormat9(3), 100, request); cause == 0 {
				got, request.Cursor = append(got, timesOf(page)...), page.Cursor
			}
		}
		if cause == 0 {
			require.Equal(t, want, got, "seed %d", seed)
			given++
			continue
		}
		require.Equal(t, api.Cause_TRIMMED, cause, "seed %d", seed)
		require.False(t, anyWhole, "seed %d", seed)
		require.Equal(t, want[:len(got)], got, "seed %d", seed)
		refused++
	}
	require.Greater(t, min(given, refused), 100)
}

func TestTheSearchForATimeReadsFewEntries(t *testing.T) {
	node := &patchy{owned: true}
	for i := range uint64(1_000_000) {
		node.expiries = append(node.expiries, i+1)
	}
	page, _ := askAmong(t, []Source{node}, inFormat9(1), 2_000_000, startingAt(1_000_000))
	require.Equal(t, []uint64{1_000_000}, timesOf(page))
	require.LessOrEqual(t, node.reads, 22)
}

func TestATimeBeforeTheLogIsALoss(t *testing.T) {
	nodes := []Source{replica{expiries{10, 20, 30, 40}, 4, true}}
	for _, since := range []uint64{0, 15, 30} {
		request := startingAt(since)
		_, cause := askAmong(t, nodes, inFormat9(1), 50, request)
		require.Equal(t, api.Cause_TRIMMED, cause)
		request.AcceptLoss = true
		page, _ := askAmong(t, nodes, inFormat9(1), 50, request)
		require.Equal(t, []uint32{0}, page.Lost)
		require.Equal(t, []uint64{30, 40}, timesOf(page))
	}
}

func TestAFutureTimeIsKeptInTheCursor(t *testing.T) {
	log := expiries{10, 20, 30, 40}
	page, _ := log[:1].ask(t, inFormat9(1), 15, startingAt(30))
	require.Empty(t, page.Changes)
	page, _ = log.ask(t, oneShard(), 50, &api.ChangesRequest{Cursor: page.Cursor})
	require.Equal(t, []uint64{30, 40}, timesOf(page), "a node that has yet to hear of format 9 obeys its cursors")
}

func TestManyShardsStartAtATime(t *testing.T) {
	node, layout := agingShards(5*soughtAtOnce, 100)
	layout.Formats.InUse = cluster.Format9
	page, _ := askInPasses(t, 20, []Source{node}, layout, 101*second, startingAt(100*second))
	require.Equal(t, slices.Repeat([]uint64{100 * second}, layout.Shards), timesOf(page))
	require.False(t, page.More)
}

func TestFormat8RefusesATimeAndKeepsItsCursors(t *testing.T) {
	_, cause := expiries{10}.ask(t, oneShard(), 15, startingAt(5))
	require.Equal(t, api.Cause_MALFORMED, cause)
	page, _ := expiries{10}.ask(t, oneShard(), 15, &api.ChangesRequest{})
	data, err := cursorEncoding.DecodeString(page.Cursor)
	require.NoError(t, err)
	require.EqualValues(t, 4, data[0])
}
