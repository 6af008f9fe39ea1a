package server

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/call"
)

func TestAnInvalidAnswerHasTheChecksumOfWhatWasRead(t *testing.T) {
	shared := api.Refusal(api.Cause_ID_REUSED, "why")
	r := startRig(t, transport{}, func(c *call.Call) { reply(c, shared.Response()) })
	for _, body := range []string{goodWrite, "not json", strings.Replace(goodWrite, `"c"`, `""`, 1)} {
		require.Equal(t, checksumOf([]byte(body)), r.fetch("/v1/write", body).answer(t).Checksum)
	}
	require.Equal(t, checksumOf([]byte("seq=soon")), r.fetch("/v1/outcome?seq=soon", "").answer(t).Checksum)
	for _, w := range []*api.WriteRequest{write(1, "k").GetWrite(), write(1, "").GetWrite()} {
		body, err := proto.Marshal(w)
		require.NoError(t, err)
		require.Equal(t, checksumOf(body), r.dialRPC().write(t.Context(), w).Checksum)
	}
	require.Empty(t, shared.Checksum, "the backend's answer must not be changed")
}

func TestTheLineageGoesBothWays(t *testing.T) {
	first, recovered := cluster.LineageName{Cluster: 7}, cluster.LineageName{Cluster: 7, Recovery: 9}
	got := make(chan cluster.LineageName, 1)
	r := startRig(t, transport{}, func(c *call.Call) { got <- c.Brief().Lineage; apply(c) })
	r.backend.lineage.Store(first.String())
	id := `"client":"c","seq":1799070000123456,"key":"k","lineage":"` + recovered.String() + `"`
	for path, body := range map[string]string{
		"/v1/write":  `{` + id + `,"ops":[{"add":{"field":"f"}}]}`,
		"/v1/writes": `{"writes":[{` + id + `,"ops":[{"add":{"field":"f"}}]}]}`,
		"/v1/cancel": `{` + id + `}`,
		"/v1/outcome?client=c&seq=1799070000123456&key=k&lineage=" + recovered.String(): "",
	} {
		require.Equal(t, 1, strings.Count(r.fetch(path, body).body, `"lineage":"`+first.String()+`"`), path)
		require.Equal(t, recovered, <-got, path)
		spoil := strings.NewReplacer(recovered.String(), "x").Replace
		require.Contains(t, r.fetch(spoil(path), spoil(body)).body, "MALFORMED", path)
	}
	require.Contains(t, r.fetch("/v1/time", "").body, first.String())

	request := write(1, "k")
	request.GetWrite().Lineage = recovered.String()
	p := r.dial(request)
	require.Equal(t, first.String(), p.header.Get(api.LineageHeader))
	response := p.receive()
	require.Empty(t, response.Lineage+response.GetAnswer().Lineage)
	require.Equal(t, recovered, <-got)
	r.backend.lineage.Store(recovered.String())
	require.Equal(t, recovered.String(), p.receive().Lineage)
}

func TestAClientCanAskWhetherItsTokenMayWrite(t *testing.T) {
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, i *issuer) {
		r := start(apply)
		for _, test := range []struct {
			role     token.Role
			client   string
			writable bool
		}{{token.Write, "a/1", true}, {token.Write, "b/1", false}, {token.Read, "a/1", false}} {
			p := r.asRole(i, "a", test.role).dial(&api.Request{Tag: 1, Request: &api.Request_Map{Map: &api.MapRequest{Client: test.client}}})
			require.Equal(t, test.writable, p.receive().GetMap().Writable)
			r.header += "Connection: close\r\n"
			require.Equal(t, test.writable, strings.Contains(r.once("/v1/time?client="+test.client), `"writable":true`))
		}
	})
}
