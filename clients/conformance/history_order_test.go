package conformance

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func historyNewestFirst(t *testing.T, r *rig) {
	d := r.start(nil)
	for n := 1; n <= 5; n++ {
		requireApplied(t, d.write(parcel, collect(fmt.Sprint("event ", n))...), collected(n)...)
	}
	for _, maxStale := range []int{0, 1} {
		read := func(key, field string, from int) (events []string, next string) {
			page := d.do("history_newest_first", object{"key": key, "field": field, "from": from, "limit": 3, "max_stale_ms": maxStale})
			require.Empty(t, page.Error+page.Cause)
			for _, e := range page.Events {
				events = append(events, e.Event)
			}
			return events, page.Next
		}
		r.network.meddleWith(1, http.MethodGet, answerWith(http.StatusOK, `{}`)) // A gateway's answer is no empty page.
		events, next := read(parcel, "history", 0)
		require.Equal(t, []string{"event 5", "event 4", "event 3"}, events)
		require.Equal(t, "2", next)
		events, next = read(parcel, "history", 2)
		require.Equal(t, []string{"event 2", "event 1"}, events)
		require.Empty(t, next)
		for _, key := range []string{parcel, "never/written"} {
			events, next = read(key, "another", 0)
			require.Empty(t, events)
			require.Empty(t, next)
		}
	}
}

// oldFormatRefusesAnOrder also runs on nodes of 1.3.0, which must not answer with the oldest events.
func oldFormatRefusesAnOrder(t *testing.T, r *rig) {
	d := r.start(nil)
	requireApplied(t, d.write(parcel, collect("oldest")...), collected(1)...)
	for _, maxStale := range []int{0, 10_000} {
		page := d.do("history_newest_first", object{"key": parcel, "field": "history", "from": 0, "limit": 3, "max_stale_ms": maxStale})
		require.Equal(t, "MALFORMED", page.Cause)
	}
}
