package owner_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

func TestShortHistoryHoldsLittleRoomAndNoAnswerPassesItsCharge(t *testing.T) {
	for _, c := range []struct {
		events, size int
		large        bool
	}{{10, 100, false}, {100, 100, false}, {300, 100, true}, {3, api.MaxEventSize, true}} {
		r := newRig(t)
		for i := range uint64(c.events) {
			r.settled(r.apply(start+i, client.Append("events", strings.Repeat("x", c.size))))
		}
		for _, field := range []string{"events", ""} {
			r.failOver(0)
			read := r.submit(&api.Request{Request: &api.Request_History{History: &api.HistoryRequest{Key: "hub", Field: field, Last: 1000}}})
			charge, _ := r.owner.Progress()
			require.Less(t, charge.Bytes, api.MaxPageSize/10)
			r.settle()
			again := r.owner.TakeWoken()
			require.Equal(t, c.large, len(again) == 1)
			if c.large {
				charge = again[0].Charge()
				r.owner.Submit(again[0])
				r.settle()
			}
			require.Greater(t, read.response.SizeVT(), c.events*c.size)
			require.Less(t, read.response.SizeVT(), charge.Bytes)
		}
	}
}
