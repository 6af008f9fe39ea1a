package conformance

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
)

// consumerCases are for libraries that read changes as JSON.
var consumerCases = []testCase{
	{"changes-over-a-slow-link", time.Hour, changesOverASlowLink},
	{"changes-beside-a-dead-shard", time.Hour, changesBesideADeadShard},
	{"a-time-accepts-no-loss", time.Hour, aTimeAcceptsNoLoss},
}

// A change is as drivers show one. Event is that of its second operation, and Counters counts those of its record.
type change struct {
	Kind, Key, Position, Client, Seq, Event string
	Results                                 []string
	Counters                                int
}

func changesWith(options object) object {
	all := object{"cursor": "", "start": "oldest", "key": "", "part": 1, "parts": 1, "follow": false}
	maps.Copy(all, options)
	return all
}

// changes has a consumer follow all changes over a bad network. It is killed after each page, and so are owners while it waits.
func changes(t *testing.T, r *rig) {
	const driver = "driver/17"
	writer := r.start(nil)
	cursor := writer.do("changes", changesWith(object{"start": "now", "key": parcel})).Cursor
	require.NotEmpty(t, cursor)
	r.network.change(func() { r.network.bad = true })
	var all []change
	for n := 1; n <= 3; n++ {
		consumer := r.start(nil)
		consumer.send("changes", changesWith(object{"cursor": cursor, "key": parcel, "follow": true}))
		if n == 2 {
			r.killOwner(parcel)
		}
		event := fmt.Sprint("délivery \"", n)
		written := writer.do("write", object{"key": parcel, "ops": collect(event), "then": []object{{"key": driver, "ops": collect(event)}}})
		requireApplied(t, written, collected(n)...)

		page, _ := consumer.receive()
		require.Len(t, page.Changes, 1, page.Error)
		want := change{"WRITE", parcel, page.Changes[0].Position, written.ID.Client, fmt.Sprint(written.ID.Seq), event, collected(n), 0}
		require.Equal(t, want, page.Changes[0])
		cursor, all = page.Cursor, append(all, want)
		consumer.kill()
	}
	r.network.change(func() { r.network.bad = false })

	for followed := (reply{}); len(all) < 6; {
		followed = writer.do("changes", changesWith(object{"cursor": followed.Cursor, "key": driver, "follow": true}))
		for _, c := range followed.Changes {
			require.Equal(t, []string{"FOLLOW_UP", driver, all[len(all)-3].Seq}, []string{c.Kind, c.Key, c.Seq})
			all = append(all, c)
		}
	}
	half := func(part int) []change {
		return writer.do("changes", changesWith(object{"part": part, "parts": 2})).Changes
	}
	require.ElementsMatch(t, all, append(half(1), half(2)...))
	records := writer.do("changes", changesWith(object{"start": "records", "key": parcel})).Changes
	require.Len(t, records, 1)
	require.Equal(t, []any{"RECORD", parcel, 1}, []any{records[0].Kind, records[0].Key, records[0].Counters})
	require.Equal(t, "MALFORMED", writer.do("changes", changesWith(object{"cursor": cursor})).Cause, "the cursor has a prefix")
}

// changesFromATime starts between two writes, after the loss of their owner.
func changesFromATime(t *testing.T, r *rig) {
	d := r.start(nil)
	from := func(since time.Time, cursor string) (events []string, next string) {
		page := d.do("changes", changesWith(object{"start": api.CursorAt(since), "cursor": cursor}))
		require.NotEmpty(t, page.Cursor, page.Error)
		for _, c := range page.Changes {
			events = append(events, c.Event)
		}
		return events, page.Cursor
	}
	requireApplied(t, d.write(parcel, collect("before")...), collected(1)...)
	// Cluster time is only near this machine's, and an id shows it.
	time.Sleep(time.Second)
	marker := d.write(keyBeside(parcel), object{"move": object{"field": "state", "from": "never", "to": "set"}})
	micros, err := strconv.ParseInt(marker.ID.Seq, 10, 64)
	require.NoError(t, err)
	since := time.UnixMicro(micros).Truncate(time.Millisecond)
	time.Sleep(time.Second)
	requireApplied(t, d.write(parcel, collect("after")...), collected(2)...)
	r.killOwner(parcel)

	events, cursor := from(since, "")
	require.Equal(t, []string{"after"}, events)
	_, future := from(since.Add(time.Hour), "")
	requireApplied(t, d.write(parcel, collect("last")...), collected(3)...)
	events, _ = from(since, cursor)
	require.Equal(t, []string{"last"}, events, "a cursor comes before the time")
	events, _ = from(since, future)
	require.Empty(t, events)
	events, _ = from(since.Add(-time.Hour), "")
	require.Equal(t, []string{"before", "after", "last"}, events, "the logs have all that ever happened")
}

func oldFormatRefusesATime(t *testing.T, r *rig) {
	require.Equal(t, "MALFORMED", r.start(nil).do("changes", changesWith(object{"start": "2027-01-09T14:30:00Z"})).Cause)
}

// askedForChanges returns a request for changes in JSON, and leaves its body to be read again.
func askedForChanges(request *http.Request) (asked *api.ChangesRequest, is bool) {
	if request.URL.Path != api.ChangesPath {
		return nil, false
	}
	body, _ := io.ReadAll(request.Body) // One that is cut short does not parse.
	request.Body, asked = io.NopCloser(bytes.NewReader(body)), new(api.ChangesRequest)
	return asked, protojson.Unmarshal(body, asked) == nil
}

// aTimeAcceptsNoLoss shows that a saved cursor is not sent with a leave to go on from the oldest changes, where the caller has named a time.
func aTimeAcceptsNoLoss(t *testing.T, r *rig) {
	d := r.start(nil)
	cursor := d.do("changes", changesWith(object{"start": "now"})).Cursor
	var accepted atomic.Bool
	r.network.meddleWith(math.MaxInt64, http.MethodPost, func(_ http.ResponseWriter, request *http.Request) bool {
		if asked, is := askedForChanges(request); is && asked.AcceptLoss {
			accepted.Store(true)
		}
		return false
	})
	for _, start := range []string{"2027-01-09T14:30:00Z", "oldest"} {
		page := d.do("changes", changesWith(object{"start": start, "cursor": cursor, "acceptLoss": true}))
		require.NotEmpty(t, page.Cursor, page.Error)
		require.Equal(t, start == "oldest", accepted.Load(), start)
	}
}

// changesOverASlowLink cuts every large page off, as a node does to one that takes too long.
func changesOverASlowLink(t *testing.T, r *rig) {
	r.network.meddleWith(math.MaxInt64, http.MethodPost, func(w http.ResponseWriter, request *http.Request) bool {
		if asked, is := askedForChanges(request); !is || asked.Size() <= 64<<10 {
			return false
		}
		w.Header().Set("Content-Length", "1000000")
		return answerWith(http.StatusOK, `{"changes":[`)(w, request)
	})
	d := r.start(nil)
	requireApplied(t, d.write(parcel, collect("first")...), collected(1)...)
	require.Len(t, d.do("changes", changesWith(nil)).Changes, 1)
}

// changesBesideADeadShard has a page call a shard stuck. No other node could do better, and one may be silent, so the client must stay.
func changesBesideADeadShard(t *testing.T, r *rig) {
	d := r.start(object{"nodes": r.network.urls()[:1]})
	cursor := d.do("changes", changesWith(object{"start": "now"})).Cursor
	written := d.write(parcel, collect("first")...)
	page := fmt.Sprintf(`{"changes":[],"cursor":%q,"stuck":[%d],"now":%q}`, cursor, api.ShardOf(keyBeside(parcel), shards), written.ID.Seq)
	var first, next atomic.Value
	r.network.meddleWith(math.MaxInt64, http.MethodPost, func(w http.ResponseWriter, request *http.Request) bool {
		if !first.CompareAndSwap(nil, request.RemoteAddr) {
			next.CompareAndSwap(nil, request.RemoteAddr)
			return false
		}
		w.Header().Set(api.RequestHeader, request.Header.Get(api.RequestHeader))
		return answerWith(http.StatusOK, page)(w, request)
	})
	require.Len(t, d.do("changes", changesWith(object{"cursor": cursor, "follow": true})).Changes, 1)
	require.Equal(t, first.Load(), next.Load(), "it left its connection")
}
