package call_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/model/call"
)

// With another fingerprint, a retry across an upgrade would be told that its id was reused.
func TestFingerprintsNeverChange(t *testing.T) {
	request := &api.Request{Request: &api.Request_Write{Write: &api.WriteRequest{
		Client: "c", Seq: 7, Key: "parcel/1",
		Ops: []client.Op{
			client.AddWithin("n", -4, -9, 9), client.Append("h", "event"), client.Move("s", "a", "b"),
			client.Set("s", "c"), client.Trim("h", 3), client.Delete("d"), {Op: &api.Op_Expire{Expire: &api.Expire{TtlSeconds: 300}}},
		},
		Then: []*api.FollowUp{{Key: "driver/2", Ops: []client.Op{client.Add("cash", 4000)}}},
	}}}
	require.Equal(t, uint64(0x763a1a2f82269c75), call.New(request, nil).Brief().Fingerprint)
}
