package owner_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/storage/state"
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

func TestTheEventsOfManyHistoriesAreReadOnceAndInTurn(t *testing.T) {
	r := newRig(t)
	var ops []client.Op
	for n := range 20 {
		ops = append(ops, client.Append(fmt.Sprint("h", n), "x"))
	}
	for i := range uint64(150) {
		r.settled(r.apply(start+i, ops...))
	}
	var costs []int
	r.env.LoadLong = func(shard uint32, _ call.Sender, pages int, _ func() bool, read func(state.Reader) error, done func()) {
		costs = append(costs, pages)
		r.env.Load(shard, read, done)
	}
	read := r.submit(&api.Request{Request: &api.Request_History{History: &api.HistoryRequest{Key: "hub", Last: 1000}}})
	r.settle()
	r.owner.Submit(r.owner.TakeWoken()[0])
	r.settle()
	require.Len(t, read.response.GetWithEvents().Events["h19"].Events, 150)
	require.Equal(t, []int{2 * len(ops)}, costs)
}
