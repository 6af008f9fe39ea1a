package server

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

// wake has the server take the rest of the test for the moment after a pause.
func (r *rig) wake() { r.pauses.wokeAt.Store(new(time.Now().Add(time.Hour))) }

func TestAGapInRunningIsAPause(t *testing.T) {
	var p pauses
	require.False(t, p.justWoke())
	p.ranAt.Store(new(time.Now().Add(-2 * leastPause)))
	require.True(t, p.justWoke(), "before the gap is noted")
	p.noteRunning()
	require.NotNil(t, p.wokeAt.Load())
}

func TestAWokenNodeDropsTheRequestsOfClientsThatHaveGone(t *testing.T) {
	r := startRig(t, transports[0], func(c *call.Call) { t.Error("it was submitted"); apply(c) })
	r.wake()
	gone, leave := context.WithCancel(t.Context())
	leave()
	for _, k := range []kind{kindWrite, kindRead} {
		v := &visit{door: r.door, ctx: gone, pass: &pass{}, kind: k, from: queryOf("")}
		response := v.lead(func([]byte) (*api.Request, *api.Answer) { return write(1, "k"), nil })
		require.Equal(t, api.Outcome_UNKNOWN, response.GetAnswer().GetOutcome())
	}
	require.Zero(t, r.calls.work.Load()+r.door.quota.work.Load())
}

func TestAWokenNodeServesTheClientsThatHaveStayed(t *testing.T) {
	r := startRig(t, transports[0], apply)
	r.wake()
	require.Equal(t, http.StatusOK, r.fetch("/v1/write", goodWrite).status)
	require.Equal(t, api.Outcome_APPLIED, r.dialRPC().write(t.Context(), write(1, "k").GetWrite()).Outcome)
}
