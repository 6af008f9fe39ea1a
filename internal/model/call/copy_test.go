package call

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// Copies share one answer, and a plain look-up of a lost write must not be told that it never arrived.
func TestALookUpIsNoCopyOfATracedOne(t *testing.T) {
	lookUp := func(trace bool) *Call {
		return New(&api.Request{Request: &api.Request_Outcome{Outcome: &api.WriteID{Client: "c", Seq: someTime, Key: "k", Trace: trace}}}, nil)
	}
	require.True(t, lookUp(true).IsCopy(lookUp(true)))
	require.False(t, lookUp(true).IsCopy(lookUp(false)))
}

func TestALookUpIsNoCopyOfOneThatDoubtsItsWrite(t *testing.T) {
	lookUp := func(doubted *api.Doubted) *Call {
		return New(&api.Request{Request: &api.Request_Outcome{Outcome: &api.WriteID{Client: "c", Seq: someTime, Key: "k", Doubted: doubted}}}, nil)
	}
	require.False(t, lookUp(nil).IsCopy(lookUp(&api.Doubted{Write: &api.WriteRequest{Key: "k"}})))
}
