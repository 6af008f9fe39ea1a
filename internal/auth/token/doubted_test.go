package token

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func TestADoubtedWriteNeedsATokenThatCoversItsKey(t *testing.T) {
	var grant Grant
	grant.Name, grant.Role, grant.Prefixes = "van", Write, []string{"parcel/"}
	id := &api.WriteID{Client: "van/a", Key: "driver/7", FateSuffices: true}
	request := &api.Request{Request: &api.Request_Outcome{Outcome: id}}
	require.Nil(t, grant.Forbids(request))
	id.Doubted = new(api.Doubted)
	require.True(t, grant.Forbids(request).GetOutOfScope())
}
