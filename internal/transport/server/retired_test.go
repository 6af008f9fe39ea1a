package server

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

func restoring(c *call.Call) { reply(c, api.Refusal(api.Cause_RESTORING, "closed").Response()) }

func TestARetiredNodeSendsCallsElsewhere(t *testing.T) {
	r := startRig(t, transports[0], restoring)
	p := r.dialRPC()
	require.Equal(t, api.Cause_RESTORING, r.fetch("/v1/write", goodWrite).answer(t).Cause)
	require.Equal(t, api.Cause_RESTORING, p.write(t.Context(), write(1, "k").GetWrite()).Cause)

	r.backend.retired.Store(true)
	require.Equal(t, api.Cause_NOT_SERVING, r.fetch("/v1/write", goodWrite).answer(t).Cause)
	require.Equal(t, api.Cause_NOT_SERVING, p.write(t.Context(), write(1, "k").GetWrite()).Cause)
	r.await("gRPC's connection is closed", func() bool { return r.connections.Load() == 0 })
}

func TestAHaltedNodeSendsCallsElsewhere(t *testing.T) {
	r := startRig(t, transports[0], restoring)
	p := r.dialRPC()
	r.dial()
	r.backend.halted.Store(true)
	for _, answer := range []*api.Answer{r.fetch("/v1/write", goodWrite).answer(t), p.write(t.Context(), write(1, "k").GetWrite())} {
		require.Equal(t, api.Cause_NOT_SERVING, answer.Cause)
		require.NotContains(t, answer.Reason, "retired")
	}
	r.await("the stream and gRPC's connection are closed", func() bool { return r.connections.Load() == 0 })

	r.backend.halted.Store(false)
	r.dial()
}

func TestARetiredNodeKeepsNoStream(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		calls := make(chan *call.Call, 1)
		r := startRig(t, via, func(c *call.Call) { calls <- c })
		p := r.dial(write(1, "k"))
		open := <-calls
		r.backend.retired.Store(true)
		r.await("further requests are refused", func() bool {
			p.send(ping(2))
			return p.receiveAnswer().GetAnswer().GetCause() == api.Cause_NOT_SERVING
		})
		apply(open)
		require.Equal(t, api.Outcome_APPLIED, p.receiveAnswer().GetAnswer().GetOutcome())
		r.await("the stream has ended", func() bool { return r.connections.Load() == 0 })

		r.backend.retired.Store(false)
		r.dial()
	})
}

func TestARetiredNodeOpensNoStream(t *testing.T) {
	r := startRig(t, transports[0], restoring)
	r.backend.retired.Store(true)
	request, err := http.NewRequest("GET", "http://"+r.address+api.StreamPath, nil)
	require.NoError(t, err)
	request.Header.Set("Upgrade", api.StreamProtocol)
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}

// A new client takes the first cluster that it hears of for its own.
func TestARetiredNodeNamesNoClusterAndNoTime(t *testing.T) {
	r := startRig(t, transports[0], restoring)
	require.NotEmpty(t, r.fetch("/v1/time", "").header.Get(api.ClusterHeader))

	r.backend.retired.Store(true)
	for path, body := range map[string]string{"/v1/time": "", "/v1/record?key=k": "", "/v1/write": goodWrite} {
		reply := r.fetch(path, body)
		require.Empty(t, reply.header.Get(api.ClusterHeader), path)
		require.Equal(t, api.Cause_NOT_SERVING, reply.answer(t).Cause, path)
		require.Zero(t, reply.answer(t).Now, path)
	}
}
