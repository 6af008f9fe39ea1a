package server

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/route"
	"github.com/parcelwise/waybill/internal/model/call"
)

// linkThatFits refuses each read for whose number, counted from 0, the link has no room.
func linkThatFits(fits func(read int64) bool) func(*call.Call) {
	var reads atomic.Int64
	return func(c *call.Call) {
		if fits(reads.Add(1) - 1) {
			serveRecords(c)
		} else {
			reply(c, api.Refusal(api.Cause_OVERLOADED, route.LinkFull).Response())
		}
	}
}

func TestRecordsThatFillALinkAreReadInSeveralPasses(t *testing.T) {
	eachWay(t, func(t *testing.T, send way) {
		r := startRig(t, transport{}, linkThatFits(func(read int64) bool { return read < 3 || read >= 10 }))
		records, refusal := send.records(r, &api.RecordsRequest{Keys: slices.Repeat([]string{"1/1"}, 10), Last: 1})
		require.Nil(t, refusal)
		for _, record := range records {
			require.True(t, record.Found)
		}
	})
}

func TestRecordsAreRefusedIfALinkStaysFull(t *testing.T) {
	eachWay(t, func(t *testing.T, send way) {
		r := startRig(t, transport{}, linkThatFits(func(read int64) bool { return read < 3 }))
		_, refusal := send.records(r, &api.RecordsRequest{Keys: slices.Repeat([]string{"1/1"}, 10), Last: 1})
		require.Equal(t, route.LinkFull, refusal.GetReason())
	})
}
