package route_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/route"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

func changeTo(node cluster.NodeID, term uint64) route.Change {
	return route.Change{Hint: route.Hint{Node: node, Term: term}}
}

func TestNewsLeavesOutTheOldest(t *testing.T) {
	news := route.NewNews(3)
	for term := range uint64(5) {
		news.Add(changeTo(1, term))
	}
	for _, c := range []struct{ told, most, gets int }{{0, 9, 3}, {0, 2, 2}, {4, 9, 1}, {5, 9, 0}} {
		changes, count := news.AppendSince(nil, uint64(c.told), c.most)
		require.EqualValues(t, 5, count)
		require.Len(t, changes, c.gets)
		for i, change := range changes {
			require.EqualValues(t, 5-c.gets+i, change.Term)
		}
	}
}

func TestAReplicaSpreadsOnlyChangesOfOwner(t *testing.T) {
	r := newRig(t)
	r.follow(2, 1)
	r.follow(3, 2)
	r.Empty(r.env.Changes, "format 9 is not in use")

	r = newRig(t)
	r.env.Map.Formats.InUse = cluster.Format9
	r.follow(2, 1)
	r.follow(2, 2)
	r.follow(3, 3)
	r.HeardNews(route.Hint{Node: 3, Term: 3})
	r.Equal([]route.Change{changeTo(3, 3)}, r.env.Changes)
}

func TestNewsIsPassedOnOnceAndRedirectsCalls(t *testing.T) {
	r := newRig(t)
	r.env.Map.Formats.InUse, r.Local = cluster.Format9, nil
	r.submit(write(1, 1))
	r.Len(r.sent(2, wire.Forward), 1)
	for _, hint := range []route.Hint{{Node: 3, Term: 5}, {Node: 3, Term: 5}, {Node: 2, Term: 4}} {
		r.HeardNews(hint)
	}
	r.Equal([]uint64{1}, r.forwarded(3))

	// A reply may be quicker than the news.
	r.Told(2, route.Hint{Node: 2, Term: 6})
	r.HeardNews(route.Hint{Node: 2, Term: 6})
	r.Equal([]route.Change{changeTo(3, 5), changeTo(2, 6)}, r.env.Changes)
}
