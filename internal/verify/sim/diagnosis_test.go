package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/observe"
)

func TestAnOwnerSeesWhereItWaits(t *testing.T) {
	const late, long = 150 * time.Millisecond, 50 * time.Millisecond
	for cause, harm := range map[string]func(script, *machine){
		"nothing":       func(script, *machine) {},
		"read":          func(_ script, owner *machine) { owner.workDelay = late },
		"sync and read": func(s script, _ *machine) { s.shape.diskLatency = late },
		"link":          func(s script, _ *machine) { s.shape.latency = late },
	} {
		t.Run(cause, func(t *testing.T) {
			tell(t, 3, func(s script) {
				owner, follower, _ := s.cast()
				harm(s, owner)
				for range 8 {
					s.apply(owner)
					history := &api.HistoryRequest{Key: s.keys[0], Field: historyField}
					s.response(s.submit(owner, &api.Request{Request: &api.Request_History{History: history}}, nil, nil))
				}
				owner.workDelay = 0

				waits := owner.process.core.Seen().Waits
				for place, wait := range map[string]observe.Wait{"queue": waits.Queue, "read": waits.Read, "sync": waits.Sync, "link": waits.Trips[follower.id]} {
					s.Equal(strings.Contains(cause, place), wait[observe.P99] > long, "%s: %v", place, wait)
				}
			})
		})
	}
}
