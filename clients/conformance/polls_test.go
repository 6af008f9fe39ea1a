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

// besideSilentFeeds starts a client that was refused a connection, and follows so many feeds whose answers never end.
// Each poll of the parcel's own feed is held up for as long as delay says.
func besideSilentFeeds(t *testing.T, r *rig, silent int64, delay func() time.Duration) *driver {
	var attempts atomic.Int64
	r.network.meddleWith(math.MaxInt64, http.MethodGet, func(w http.ResponseWriter, request *http.Request) bool {
		switch {
		case request.URL.Path != "/v1/history":
			return false
		case request.URL.Query().Get("key") == parcel:
			time.Sleep(delay())
			return false
		case attempts.Add(1) == 1:
			return refuseConnection(w, request)
		}
		return neverEnds(w, request)
	})
	d := r.start(nil)
	for n := range silent {
		d.begin("follow", object{"key": fmt.Sprint("feed/", n), "field": "history", "cursor": ""})
		if r.language != "go" { // Its feeds share one stream.
			require.Eventually(t, func() bool { return attempts.Load() > n+1 }, patience, time.Millisecond, "silent feeds have all the places")
		}
	}
	return d
}

func requireFollowed(t *testing.T, d *driver, events ...string) {
	var page reply
	for i, event := range events {
		join := d.begin("follow", object{"key": parcel, "field": "history", "cursor": page.Cursor})
		requireApplied(t, d.write(parcel, collect(event)...), collected(i+1)...)
		page = join()
		require.Equal(t, []string{event}, texts(page))
	}
}

// feedBesideSilentOnes requires that a feed waits for none of them, even after it has been late once itself.
func feedBesideSilentOnes(t *testing.T, r *rig) {
	var late atomic.Int64
	late.Store(int64(3 * apart))
	requireFollowed(t, besideSilentFeeds(t, r, 12, func() time.Duration { return time.Duration(late.Swap(0)) }), "first", "second", "third")
}

// slowPolls requires that a feed goes on though each of its polls is late, and other feeds have all the places to be held in.
func slowPolls(t *testing.T, r *rig) {
	requireFollowed(t, besideSilentFeeds(t, r, 4, func() time.Duration { return 3 * apart }), "first", "second")
}
