package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

// serveRecords plays a store in which the key "H/S" has H histories of 10 events, of S bytes each. Other keys were never written.
func serveRecords(c *call.Call) {
	var histories, size int
	fmt.Sscanf(c.Request().Key(), "%d/%d", &histories, &size)
	whole := &api.KeyedRecord{Found: true, Histories: map[string]uint64{}, Events: map[string]*api.HistoryPage{}}
	for i := range histories {
		field, page := fmt.Sprint("h", i), new(api.HistoryPage)
		for position := 11 - min(uint64(c.History().GetLast()), 10); position <= 10; position++ {
			page.Events = append(page.Events, &api.Event{Position: position, Event: strings.Repeat("x", size)})
		}
		whole.Histories[field], whole.Events[field] = 10, page
	}
	switch {
	case histories == 0:
		reply(c, &api.Response{Response: &api.Response_NotFound{NotFound: &api.Empty{}}})
	case c.History() == nil:
		c.ReplyEncoded(api.Encoded{Body: api.AppendMessage(nil, &api.Record{Histories: whole.Histories}), IsRecord: true})
	default:
		reply(c, &api.Response{Response: &api.Response_WithEvents{WithEvents: whole}})
	}
}

func (by way) records(r *rig, request *api.RecordsRequest) ([]*api.KeyedRecord, *api.Answer) {
	all := new(api.RecordBatch)
	_, refusal := by(r, request, all)
	for i, record := range all.Records {
		require.Equal(r.t, request.Keys[i], record.Key)
	}
	require.True(r.t, refusal != nil || len(all.Records) == len(request.Keys))
	return all.Records, refusal
}

func TestManyRecordsComeWithTheEventsThatTheyShow(t *testing.T) {
	eachWay(t, func(t *testing.T, send way) {
		r := startRig(t, transport{}, serveRecords)
		for last, want := range map[uint32][]uint64{0: nil, 2: {9, 10}, 1000: {1, 2, 3, 4, 5, 6, 7, 8, 9, 10}} {
			records, refusal := send.records(r, &api.RecordsRequest{Keys: slices.Repeat([]string{"3/1", "none"}, api.MaxBatch/2), Last: last})
			require.Nil(t, refusal)
			for i, record := range records {
				require.Equal(t, i%2 == 0, record.Found)
				require.Len(t, record.Events, len(record.Histories)*min(len(want), 1))
				for _, page := range record.Events {
					require.Zero(t, page.Next)
					require.True(t, slices.EqualFunc(page.Events, want, func(e *api.Event, position uint64) bool { return e.Position == position }))
				}
			}
		}

		for cause, requests := range map[api.Cause][]*api.RecordsRequest{
			api.Cause_MALFORMED: {{Keys: []string{"k", ""}}},
			api.Cause_TOO_LARGE: {
				{Keys: slices.Repeat([]string{"k"}, api.MaxBatch+1)}, {Keys: slices.Repeat([]string{"k"}, 9*api.MaxBatch)},
				{Keys: []string{strings.Repeat("k", api.MaxKeySize+1)}}, {Last: api.MaxPageEvents + 1},
			},
		} {
			for _, request := range requests {
				_, refusal := send.records(r, request)
				require.Equal(t, cause, refusal.GetCause())
			}
		}
	})
}

func TestTheAnswerWithManyRecordsIsBounded(t *testing.T) {
	eachWay(t, func(t *testing.T, send way) {
		r := startRig(t, transport{}, serveRecords)
		request := &api.RecordsRequest{Keys: slices.Repeat([]string{"4/25000"}, 20), Last: 5}
		_, refusal := send.records(r, request)
		require.Equal(t, api.Cause_TOO_LARGE, refusal.GetCause())

		// Asking again for what did not fit comes to an end.
		found := 0
		for request.Partial = true; len(request.Keys) > 0; {
			records, _ := send.records(r, request)
			require.LessOrEqual(t, (&api.RecordBatch{Records: records}).SizeVT(), api.MaxRecordsSize)
			before := found
			request.Keys = nil
			for _, record := range records {
				if record.Found {
					found++
					require.Len(t, record.Events, 4)
				} else {
					request.Keys = append(request.Keys, record.Key)
					require.NotNil(t, record.Refusal)
				}
			}
			require.Greater(t, found, before)
		}
		require.Equal(t, 20, found)
	})
}

func TestARecordThatCannotBeReadIsNeverCalledMissing(t *testing.T) {
	eachWay(t, func(t *testing.T, send way) {
		h := &holder{key: "silent", other: func(c *call.Call) {
			if c.Request().Key() == "refused" {
				c.Refuse(api.Cause_NO_OWNER, "why")
			} else {
				serveRecords(c)
			}
		}}
		r := startRig(t, transport{}, h.submit)
		defer h.letGo(serveRecords)
		request := &api.RecordsRequest{Keys: []string{"silent", "refused", "1/1"}, Last: 1}
		_, refusal := send.records(r, request)
		require.Equal(t, api.Cause_NO_OWNER, refusal.GetCause())

		request.Partial = true
		records, _ := send.records(r, request)
		require.Equal(t, api.Cause_STILL_OPEN, records[0].Refusal.GetCause())
		require.Equal(t, api.Cause_NO_OWNER, records[1].Refusal.GetCause())
		require.Len(t, records[2].Events["h0"].Events, 1)
	})
}
