package conformance

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func texts(page reply) (events []string) {
	for _, e := range page.Events {
		events = append(events, e.Event)
	}
	return events
}

func otherOperations(t *testing.T, r *rig) {
	d := r.start(nil)
	set := object{"set": object{"field": "state", "to": "lost"}}
	remove := object{"delete": object{"field": "state"}}
	requireApplied(t, d.write(parcel, set, appendEvent("history", "a"), appendEvent("history", "b"), appendEvent("history", "c")), "lost", "1", "2", "3")
	requireApplied(t, d.write(parcel, remove), "true")
	requireApplied(t, d.write(parcel, remove), "false")
	require.Equal(t, []string{"b", "c"}, texts(d.do("newest", object{"key": parcel, "field": "history", "limit": 2})))
	none, _ := d.ask("newest", object{"key": parcel, "field": "history", "limit": 0})
	require.Subset(t, []string{"c"}, texts(none), "a count of 0 must not give the oldest")

	requireApplied(t, d.write(parcel, object{"trim": object{"field": "history", "before": "3"}}), "3")
	require.Equal(t, "TRIMMED", d.do("history", object{"key": parcel, "field": "history", "from": 1, "limit": 9}).Cause)
	require.Equal(t, []string{"c"}, texts(d.do("history", object{"key": parcel, "field": "history", "from": 0, "limit": 9})))
}

// newestOfLargeEvents asks for more than fits a page.
func newestOfLargeEvents(t *testing.T, r *rig) {
	d := r.start(nil)
	for range 6 {
		d.write(parcel, slices.Repeat([]object{appendEvent("history", strings.Repeat("x", 60<<10))}, 4)...)
	}
	events := d.do("newest", object{"key": parcel, "field": "history", "limit": 20}).Events
	require.Equal(t, 20, len(events))
	for i, e := range events {
		require.Equal(t, fmt.Sprint(5+i), e.Position)
	}
}

// feed has follow-ups fill a feed, from a client and from an outbox, while a consumer follows it and is killed.
func feed(t *testing.T, r *rig) {
	const key = "feed/delivered"
	r.network.change(func() { r.network.bad = true })
	writer, queuer := r.start(nil), r.start(object{"outbox": filepath.Join(t.TempDir(), "outbox")})
	var events []string
	var cursor string
	for n := 1; n <= 6; n++ {
		consumer := r.start(nil)
		consumer.send("follow", object{"key": key, "field": "history", "cursor": cursor})
		if n%3 == 0 {
			r.killOwner(key)
		}

		event := fmt.Sprint("delivery ", n)
		events = append(events, event)
		write := object{"key": parcel, "ops": collect(event), "then": []object{{"key": key, "ops": collect(event)}}, "note": ""}
		if n%2 == 0 {
			requireApplied(t, writer.do("write", write), collected(n)...)
		} else {
			requireApplied(t, queuer.do("wait", object{"number": queuer.do("put", write).Number}), collected(n)...)
		}

		page, _ := consumer.receive()
		require.Equal(t, []string{event}, texts(page), page.Error)
		cursor = page.Cursor
		consumer.kill()
	}
	r.requireStored(key, events...)
}
