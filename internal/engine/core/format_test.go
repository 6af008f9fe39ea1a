package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

func TestAnOperationNeedsItsFormatInAFollowUpToo(t *testing.T) {
	needed := func(write *api.WriteRequest) cluster.Format {
		return formatFor(&api.Request{Request: &api.Request_Write{Write: write}})
	}
	plain := []client.Op{client.Add("n", 1)}
	require.Zero(t, needed(&api.WriteRequest{Ops: plain}))
	for _, op := range []client.Op{client.Trim("h", 1), client.Set("s", "x"), client.Delete("n")} {
		ops := []client.Op{plain[0], op}
		require.Equal(t, cluster.FeedFormat, needed(&api.WriteRequest{Ops: ops}))
		inFollowUp := &api.WriteRequest{Ops: plain, Then: []*api.FollowUp{{Ops: plain}, {Ops: ops}}}
		require.Equal(t, max(cluster.FeedFormat, cluster.FollowUpFormat), needed(inFollowUp))
	}
}
