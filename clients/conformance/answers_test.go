package conformance

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// repeatedAnswers has a proxy send each answer twice. The copy comes late, once the connection has its next request.
// Unless answers are named, the proxy also drops the header that tells them apart.
func repeatedAnswers(named bool) func(*testing.T, *rig) {
	return func(t *testing.T, r *rig) {
		var passing, copies sync.Map
		r.network.meddleWith(math.MaxInt64, "", func(w http.ResponseWriter, request *http.Request) bool {
			if _, again := passing.LoadOrStore(request, true); again || request.URL.Path == api.StreamPath {
				return false
			}
			if !named {
				request.Header.Del(api.RequestHeader)
			}
			answer := httptest.NewRecorder()
			r.network.serve(answer, request, r.cluster.Nodes()[0])
			// Only a copy of the same kind could pass for the answer.
			if earlier, has := copies.Swap(request.RemoteAddr+request.Host+request.URL.Path, answer); has {
				answer = earlier.(*httptest.ResponseRecorder)
			}
			maps.Copy(w.Header(), answer.Header())
			w.WriteHeader(answer.Code)
			_, _ = w.Write(answer.Body.Bytes()) // If the device has hung up, it asks again.
			return true
		})
		d := r.start(nil)
		requireApplied(t, d.write(parcel, collect("first")...), collected(1)...)
		requireOutcome(t, d.write(parcel, move("state", "out", "delivered")), "NOT_APPLIED", "CONDITION_FAILED")
		requireApplied(t, d.write(parcel, collect("second")...), collected(2)...)
		r.requireStored(parcel, "first", "second")

		d = r.start(nil)
		for n := 1; n <= 3; n++ {
			requireApplied(t, d.waitAsync(d.writeAsync("other", collect("")...)), collected(n)...)
		}

		d = r.start(nil)
		listed := d.do("list", object{"key": "", "cursor": "", "limit": 1}).Records
		require.Len(t, listed, 2)
		require.Equal(t, []string{"other", parcel}, []string{listed[0].Key, listed[1].Key})
	}
}

// escapedAnswers reads 2.9 MB of control characters at once, which JSON makes six times as large.
func escapedAnswers(t *testing.T, r *rig) {
	d, label := r.start(nil), strings.Repeat("\x00", 60_000)
	var keys []string
	for n := range 48 {
		keys = append(keys, fmt.Sprint("parcel/", n))
		requireApplied(t, d.write(keys[n], appendEvent("history", label)), "1")
	}
	records := d.do("records", object{"keys": keys, "field": "history", "limit": 1}).Records
	require.Len(t, records, len(keys))
	for _, record := range records {
		require.True(t, texts(record)[0] == label)
	}
}

// unnamedAnswersFreePorts requires that the gateway is asked to close each connection. Else the device would, and its port would stay taken for a minute.
func unnamedAnswersFreePorts(t *testing.T, r *rig) {
	var closes atomic.Bool
	r.network.meddleWith(math.MaxInt64, "", func(_ http.ResponseWriter, request *http.Request) bool {
		request.Header.Del(api.RequestHeader)
		if request.Method == http.MethodPost {
			closes.Store(request.Close)
		}
		return false
	})
	d := r.start(nil)
	for n := 1; n <= 2; n++ {
		requireApplied(t, d.write(parcel, collect("")...), collected(n)...)
	}
	require.True(t, closes.Load())
}
