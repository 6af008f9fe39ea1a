package client

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func TestAnIDIsRefusedWithAnotherKey(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		ops := []Op{Append("log", "a")}
		receipt, err := c.Write(t.Context(), key, ops...)
		require.NoError(t, err)
		text, err := json.Marshal(SavedWrite{ID: receipt.ID, Ops: ops})
		require.NoError(t, err)
		var saved SavedWrite
		require.NoError(t, json.Unmarshal(text, &saved))
		_, err = c.Retry(t.Context(), saved)
		require.NoError(t, err)

		saved.ID.Key = keyOn(1)
		_, err = c.Retry(t.Context(), saved)
		requireCause(t, err, api.Cause_ID_REUSED)
		_, err = c.Cancel(t.Context(), saved.ID)
		requireCause(t, err, api.Cause_ID_REUSED)
		_, err = c.Outcome(t.Context(), saved.ID)
		requireCause(t, err, api.Cause_ID_REUSED)
		require.Empty(t, f.history(keyOn(1)))
	})
}

func TestAnIDKeepsTheLineageThatItWasMadeUnder(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		lineage := "before"
		var sent []string
		f.with(func() {
			f.answer = func(_ *fakeNode, r *api.Request) *api.Response {
				if r.GetMap() != nil {
					return &api.Response{Lineage: lineage, Response: &api.Response_Map{Map: f.shardMap(false)}}
				}
				sent = append(sent, r.GetWrite().GetLineage()+r.GetCancel().GetLineage()+r.GetOutcome().GetLineage())
				return nil
			}
		})
		c, ops := f.dial(Config{}), []Op{Append("log", "a")}
		first, err := c.Write(t.Context(), key, ops...)
		require.NoError(t, err)
		f.with(func() { lineage = "after" })
		time.Sleep(time.Minute)
		second, err := c.Write(t.Context(), key, ops...)
		require.NoError(t, err)
		require.NotEqual(t, first.ID.Client, second.ID.Client, "after could name an id of the old lineage")

		_, _ = c.Retry(t.Context(), SavedWrite{ID: first.ID, Ops: ops})
		_, _ = c.Cancel(t.Context(), first.ID)
		_, _ = c.Outcome(t.Context(), first.ID)
		f.with(func() { require.Equal(t, []string{"before", "after", "before", "before", "before"}, sent) })
	})
}

func TestAVansRecordsTakeOneRoundTrip(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{})
		var keys []string
		for i := range 200 {
			keys = append(keys, fmt.Sprint("parcel/", i))
		}
		issue(t.Context(), c, keys[7], "loaded").applied(t)
		began := time.Now()
		records, err := c.Records(t.Context(), keys, 0)
		require.NoError(t, err)
		require.Less(t, time.Since(began), 2*fakeCommit)
		for i, r := range records {
			require.Equal(t, keys[i], r.Key)
			require.Equal(t, i == 7, r.Found)
		}
		requests := 0
		f.with(func() {
			f.answer = func(_ *fakeNode, r *api.Request) *api.Response {
				if r.Key() != "" {
					requests++
				}
				return nil
			}
		})
		records, err = c.Records(t.Context(), keys, 5)
		require.NoError(t, err)
		f.with(func() { require.Equal(t, len(keys), requests) })
		require.Equal(t, "loaded", records[7].Events["log"].Events[0].Event)

		_, err = c.Records(t.Context(), make([]string, api.MaxBatch+1), 0)
		requireCause(t, err, api.Cause_TOO_LARGE)
		_, err = c.Last(t.Context(), keys[7], "", 5)
		requireCause(t, err, api.Cause_MALFORMED)
	})
}

func TestAnAttemptIsReplacedOnlyForAWhile(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		tap := newTap().lose("once", 1, 0).lose("always", 1e9, 0)
		c := f.dial(Config{Tap: tap})
		attempt := func(event string) (*api.Response, error) {
			id, err := c.NewID(t.Context(), key)
			require.NoError(t, err)
			var response *api.Response
			done := make(chan struct{})
			write := &api.WriteRequest{Client: id.Client, Seq: id.Seq, Key: key, Ops: []Op{Append("log", event)}}
			require.NoError(t, c.Attempt(t.Context(), &api.Request{Request: &api.Request_Write{Write: write}}, func(r *api.Response, why error) {
				response, err = r, why
				close(done)
			}))
			<-done
			return response, err
		}
		response, err := attempt("once")
		require.NoError(t, err)
		require.Equal(t, api.Outcome_APPLIED, response.GetAnswer().GetOutcome())

		began := time.Now()
		_, err = attempt("always")
		require.Error(t, err)
		require.Less(t, time.Since(began), 12*time.Second)

		f.refuse(api.Cause_QUEUE_FULL, func(*fakeNode, *api.WriteRequest) bool { return true })
		response, err = attempt("refused")
		require.NoError(t, err)
		require.Equal(t, api.Cause_QUEUE_FULL, response.GetAnswer().GetCause())
		require.Len(t, tap.attempts("refused"), 1)
	})
}
