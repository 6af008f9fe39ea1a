//go:build ignore

// This is compiled as a part of clients/conformance. Once it passes, it belongs in ruleCases.

package conformance

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func init() {
	ruleCases = append(ruleCases, testCase{"feed-beside-silent-ones", time.Hour, feedBesideSilentOnes})
}

// feedBesideSilentOnes follows feeds that get no answer at all, after a node has refused one connection. Even with a connection each they would leave some
// of the token's 16. So another feed must not wait for them, however often their attempts time out, and nor must a read.
func feedBesideSilentOnes(t *testing.T, r *rig) {
	const silent, prompt = 12, 5 * apart
	var attempts atomic.Int64
	r.network.meddleWith(math.MaxInt64, http.MethodGet, func(w http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != "/v1/history" || request.URL.Query().Get("key") == parcel {
			return false
		}
		if attempts.Add(1) == 1 {
			return refuseConnection(w, request)
		}
		<-request.Context().Done()
		return true
	})
	d := r.start(nil)
	for n := range silent {
		d.begin("follow", object{"key": fmt.Sprint("feed/", n), "field": "history", "cursor": ""})
		if r.language != "go" { // Its feeds share one stream.
			require.Eventually(t, func() bool { return attempts.Load() > 1 }, patience, time.Millisecond)
		}
	}
	time.Sleep(apart)
	var page reply
	var took []time.Duration
	for i, event := range []string{"first", "second", "third"} {
		join := d.begin("follow", object{"key": parcel, "field": "history", "cursor": page.Cursor})
		requireApplied(t, d.write(parcel, collect(event)...), collected(i+1)...)
		began := time.Now()
		d.do("get", object{"key": parcel})
		page = join()
		took = append(took, time.Since(began))
		require.Equal(t, []string{event}, texts(page))
	}
	require.Less(t, slices.Max(took), prompt, "a feed waited for the silent ones: %v", took)
}
