package backup

import (
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// pastOf returns what a cut's manifest says of restores and recoveries. It may name one that came after the cut, but must lack none.
// So it says nothing if the node that was asked has yet to hear of a generation that the cut has.
func pastOf(view *admin.Whereabouts, cursors []feed.Cursor) cluster.Past {
	if view.Past == nil {
		return cluster.Past{}
	}
	for shard, c := range cursors {
		if c.Generation > view.Shards[shard].Generation {
			return cluster.Past{}
		}
	}
	return *view.Past
}
