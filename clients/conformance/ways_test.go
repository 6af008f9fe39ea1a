package conformance

import (
	"fmt"
	"math"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// wayCases are about what lies between a client of HTTP and its node. Linux adds one.
var wayCases = []testCase{{"feeds-behind-a-gateway", time.Hour, feedsBehindAGateway}}

// feedsBehindAGateway has quiet feeds take all of a token's connections, and a gateway hide that the node hangs up on any more.
// The feeds must give some up, although they never end.
func feedsBehindAGateway(t *testing.T, r *rig) {
	const feeds, connections = 40, 16
	var held atomic.Int64
	d := r.start(nil)
	r.network.meddleWith(math.MaxInt64, "", func(w http.ResponseWriter, request *http.Request) bool {
		if held.Load() >= connections {
			w.Header().Set(api.CrowdedHeader, "true")
			return answerWith(http.StatusServiceUnavailable, `{"outcome":"UNKNOWN","cause":"OVERLOADED"}`)(w, request)
		}
		if !request.URL.Query().Has("wait") {
			return false
		}
		held.Add(1)
		defer held.Add(-1)
		return neverEnds(w, request)
	})
	for n := range feeds {
		d.begin("follow", object{"key": fmt.Sprint("feed/", n), "field": "history", "cursor": ""})
		if n < connections {
			require.Eventually(t, func() bool { return held.Load() > int64(n) }, patience, time.Millisecond)
		}
	}
	requireApplied(t, d.write(parcel, collect("beside them")...), collected(1)...)
}
