package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

func TestACutTakesNoPastFromANodeThatLags(t *testing.T) {
	view := &admin.Whereabouts{Past: &cluster.Past{Lineage: "a"}, Shards: []admin.ShardWhereabouts{{Generation: 1}}}
	require.Equal(t, *view.Past, pastOf(view, []feed.Cursor{{Generation: 1}}))
	require.Zero(t, pastOf(view, []feed.Cursor{{Generation: 2}}))
}
