package conformance

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/effort"
)

// silenceFeeds refuses one connection, and then leaves the polls of all feeds but the parcel's to silence. It returns their count.
// Each poll of the parcel's own feed is held up for as long as delay says.
func silenceFeeds(r *rig, silence func(http.ResponseWriter, *http.Request) bool, delay func() time.Duration) *atomic.Int64 {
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
		return silence(w, request)
	})
	return &attempts
}

// followSilent begins the nth of those feeds, and waits until they have made so many attempts.
func followSilent(r *rig, d *driver, n int64, attempts *atomic.Int64, until int64) {
	d.begin("follow", object{"key": fmt.Sprint("feed/", n), "field": "history", "cursor": ""})
	if r.language != "go" { // Its feeds share one stream.
		require.Eventually(r.t, func() bool { return attempts.Load() >= until }, patience, time.Millisecond, "silent feeds have all the places")
	}
}

// besideSilentFeeds starts a client that follows so many feeds whose answers never end.
func besideSilentFeeds(r *rig, silent int64, delay func() time.Duration) *driver {
	attempts, d := silenceFeeds(r, neverEnds, delay), r.start(nil)
	for n := range silent {
		followSilent(r, d, n, attempts, n+2)
	}
	return d
}

// requireFollowed returns how long it took, after each write, to read the record and to hear of the event.
func requireFollowed(t *testing.T, d *driver, events ...string) (took []time.Duration) {
	var page reply
	for i, event := range events {
		join := d.begin("follow", object{"key": parcel, "field": "history", "cursor": page.Cursor})
		requireApplied(t, d.write(parcel, collect(event)...), collected(i+1)...)
		began := time.Now()
		require.Equal(t, fmt.Sprint(i+1), d.do("get", object{"key": parcel}).Histories["history"])
		page = join()
		took = append(took, time.Since(began))
		require.Equal(t, []string{event}, texts(page))
	}
	return took
}

// This judges a wait, so it is not among the cases, which run side by side. Its feeds begin together, and their attempts time out.
// Only the length of a wait tells a brief poll from a usual one, and the libraries' timers can't be replaced from outside.
// So CI runs this test only in its stage "waits", on a quiet machine. The case feedBesideSilentOnes needs no bound on time.
func TestNeitherAFeedNorAReadWaitsForSilentFeeds(t *testing.T) {
	effort.SkipUnlessThorough(t)
	for language := range strings.SplitSeq(*languages, ",") {
		t.Run(language, func(t *testing.T) {
			_, command := install(t, language)
			r := newRig(t, command, time.Hour, 0)
			r.language = language
			attempts := silenceFeeds(r, func(_ http.ResponseWriter, request *http.Request) bool {
				<-request.Context().Done()
				return true
			}, func() time.Duration { return 0 })
			d := r.start(nil)
			for n := range int64(12) {
				followSilent(r, d, n, attempts, 2)
			}
			time.Sleep(apart)
			took := requireFollowed(t, d, "first", "second", "third")
			t.Log(took)
			require.Less(t, slices.Max(took), 5*apart, "a feed or a read waited for the silent ones")
		})
	}
}

// feedBesideSilentOnes requires that a feed waits for none of them, even after it has been late once itself.
func feedBesideSilentOnes(t *testing.T, r *rig) {
	var late atomic.Int64
	late.Store(int64(3 * apart))
	requireFollowed(t, besideSilentFeeds(r, 12, func() time.Duration { return time.Duration(late.Swap(0)) }), "first", "second", "third")
}

// slowPolls requires that a feed goes on though each of its polls is late, and other feeds have all the places to be held in.
func slowPolls(t *testing.T, r *rig) {
	requireFollowed(t, besideSilentFeeds(r, 4, func() time.Duration { return 3 * apart }), "first", "second")
}
