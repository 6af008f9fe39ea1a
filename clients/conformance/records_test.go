package conformance

import (
	"fmt"
	"math"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// recordCases are for direct calls: reads of many records, and what an id and an answer carry.
var recordCases = []testCase{
	{"many-records", time.Hour, manyRecords},
	{"escaped-answers", time.Hour, escapedAnswers},
	{"saved-ids", time.Hour, savedIDs},
	{"garbled-write-applies", time.Hour, garbledWriteApplies},
	{"expired-with-its-original", time.Hour, expiredWithItsOriginal},
	{"crowded-write-says-why", time.Hour, crowdedWriteSaysWhy},
}

func manyRecords(t *testing.T, r *rig) {
	d := r.start(nil)
	for _, event := range []string{"first", "second", "third"} {
		d.write(parcel, collect(event)...)
	}
	d.write("other", move("state", "", "out"))
	keys := []string{"other", parcel}
	for len(keys) < 1000 {
		keys = append(keys, fmt.Sprint("never/", len(keys)))
	}
	before := r.network.asked.Load()
	records := d.do("records", object{"keys": keys, "field": "history", "limit": 2}).Records
	require.EqualValues(t, 1, r.network.asked.Load()-before)
	require.Len(t, records, len(keys))
	require.Equal(t, "out", records[0].States["state"])
	require.Equal(t, "12000", records[1].Counters["cents"])
	require.Equal(t, []string{"second", "third"}, texts(records[1]))
	require.Nil(t, records[2].Counters)

	r.network.meddleWith(1, http.MethodPost, answerWith(http.StatusOK, `{}`))
	require.Len(t, d.do("records", object{"keys": keys[:2], "field": "history", "limit": 0}).Records, 2)
	tooMany, _ := d.ask("records", object{"keys": append(keys, "one more"), "field": "history", "limit": 0})
	require.NotEmpty(t, tooMany.Error+tooMany.Cause)
}

// savedIDs has every message about an id carry its lineage. An id whose key was changed is refused, as that key's shard would apply it again.
func savedIDs(t *testing.T, r *rig) {
	var without atomic.Int64
	r.network.decideFates(func(i item) fate {
		if i.Lineage == "" {
			without.Add(1)
		}
		return fate{}
	})
	d := r.start(nil)
	id := d.write(parcel, collect("once")...).ID
	moved := id
	moved.Key = keyBeside(parcel)
	for _, verb := range []string{"retry", "cancel", "outcome"} {
		requireApplied(t, d.do(verb, object{"id": id, "ops": collect("once")}), collected(1)...)
		requireOutcome(t, d.do(verb, object{"id": moved, "ops": collect("once")}), "INVALID", "ID_REUSED")
	}
	require.Zero(t, without.Load())
	requireApplied(t, d.do("retry", object{"id": writeID{Client: id.Client, Seq: id.Seq, Key: id.Key}, "ops": collect("once")}), collected(1)...)
	r.requireStored(parcel, "once")
	r.requireStored(moved.Key)
}

// garbledWriteApplies damages a write's first two copies. Their refusals count as silence.
func garbledWriteApplies(t *testing.T, r *rig) {
	var copies atomic.Int64
	r.network.decideFates(func(i item) fate { return fate{garbled: i.isWrite() && copies.Add(1) <= 2} })
	requireApplied(t, r.start(nil).write(parcel, collect("sound")...), collected(1)...)
	r.requireStored(parcel, "sound")
}

// expiredWithItsOriginal plays a node after a leap of the clocks, when a look-up too would say only EXPIRED.
func expiredWithItsOriginal(t *testing.T, r *rig) {
	d := r.start(nil)
	id := d.write(parcel, collect("once")...).ID
	r.network.meddleWith(1, "", answerWith(http.StatusGone,
		`{"outcome":"EXPIRED","now":"`+id.Seq+`","original":{"outcome":"APPLIED","results":[{"total":"4000"},{"position":"1"}]}}`))
	before := r.network.asked.Load()
	requireApplied(t, d.do("retry", object{"id": id, "ops": collect("once")}), collected(1)...)
	require.EqualValues(t, 1, r.network.asked.Load()-before)
}

// crowdedWriteSaysWhy has a node refuse a connection, as at a token's limit. The call's time ends during its next try, which must not hide that reason.
func crowdedWriteSaysWhy(t *testing.T, r *rig) {
	const reason = "scanner-17 has its 16 connections to this node open"
	var tries atomic.Int64
	r.network.meddleWith(math.MaxInt64, "", func(w http.ResponseWriter, request *http.Request) bool {
		if tries.Add(1) > 1 {
			<-request.Context().Done()
		}
		w.Header().Set("Connection", "close")
		return answerWith(http.StatusServiceUnavailable, `{"outcome":"UNKNOWN","cause":"OVERLOADED","reason":"`+reason+`"}`)(w, request)
	})
	got := r.start(object{"timeout_ms": 8000}).write(parcel, collect("")...)
	requireOutcome(t, got, "NOT_APPLIED", "NOT_SENT")
	require.Contains(t, got.Reason, reason)
}
