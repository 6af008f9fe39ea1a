package server

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

func TestAStartingNodeKeepsOnlyADialThatAsksToWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &fakeBackend{}
		s := &Server{backend: backend, started: make(chan struct{})}
		kept := func(prefer string) time.Duration {
			r, began := httptest.NewRequest("GET", api.StreamPath, nil), time.Now()
			r.Header.Set("Upgrade", api.StreamProtocol)
			r.Header.Set("Prefer", prefer)
			s.noteStart()
			s.awaitStart(http.NotFoundHandler()).ServeHTTP(httptest.NewRecorder(), r)
			return time.Since(began)
		}
		s.window.Store(int64(time.Minute))
		backend.starting.Store(true)
		require.Zero(t, kept(""))
		require.Zero(t, kept("wait=-1"))
		require.Equal(t, 3*time.Second, kept("wait=3"))
		require.Equal(t, timeout.Call, kept("wait=99999999999999999999"))

		time.AfterFunc(time.Second, func() {
			backend.starting.Store(false)
			s.noteStart()
		})
		require.Equal(t, time.Second, kept("wait=3"))
		require.Zero(t, kept("wait=3"))
	})
}
