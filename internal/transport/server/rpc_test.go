package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

// rpcPeer is a client of gRPC's own library, which shares no code with the server.
type rpcPeer struct {
	*grpc.ClientConn
	t testing.TB
}

func (r *rig) dialRPC(options ...grpc.DialOption) rpcPeer {
	security := insecure.NewCredentials()
	if r.tls != nil {
		security = credentials.NewTLS(&tls.Config{RootCAs: r.tls.RootCAs})
	}
	conn, err := grpc.NewClient(r.address, append(options, grpc.WithTransportCredentials(security))...)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { conn.Close() })
	return rpcPeer{conn, r.t}
}

// bearing returns a context with the rig's present token.
func (r *rig) bearing() context.Context {
	token := strings.TrimSpace(strings.TrimPrefix(r.header, "Authorization:"))
	return metadata.AppendToOutgoingContext(r.t.Context(), "authorization", token)
}

func (p rpcPeer) call(ctx context.Context, method string, in, out proto.Message) error {
	return p.Invoke(ctx, "/"+serviceName+"/"+method, in, out)
}

func (p rpcPeer) write(ctx context.Context, in proto.Message) *api.Answer {
	answer := &api.Answer{}
	assert.NoError(p.t, p.call(ctx, "Write", in, answer))
	return answer
}

func TestRPCServesEveryMethodOfTheSchema(t *testing.T) {
	r := startRig(t, transports[0], apply)
	methods := api.File_waybill_proto.Services().ByName("Waybill").Methods()
	require.Len(t, r.rpc.methods, methods.Len())
	for i := range methods.Len() {
		require.Contains(t, r.rpc.methods, "/"+serviceName+"/"+string(methods.Get(i).Name()))
	}
}

func TestRPCGivesEveryOutcomeAsAnAnswer(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		r := startRig(t, via, func(c *call.Call) {
			reply(c, api.Refusal(api.Cause(api.Cause_value[c.Request().Key()]), "because").Response())
		})
		p := r.dialRPC()
		for name, cause := range api.Cause_value {
			answer := p.write(t.Context(), write(1, name).GetWrite())
			require.EqualValues(t, cause, answer.Cause)
			require.EqualValues(t, testNow, answer.Now)
		}

		refusal := status.Convert(p.call(t.Context(), "GetRecord", &api.KeyRequest{Key: "NO_OWNER"}, &api.Record{}))
		require.Equal(t, codes.Unavailable, refusal.Code())
		require.Equal(t, api.Cause_NO_OWNER, refusal.Details()[0].(*api.Answer).Cause)
		for _, lostPlace := range []string{"TRIMMED", "REPLACED", "REWOUND"} {
			err := p.call(t.Context(), "GetHistory", &api.HistoryRequest{Key: lostPlace, Field: "events"}, &api.HistoryPage{})
			require.Equal(t, codes.InvalidArgument, status.Code(err), lostPlace)
		}
	})
}

func TestRPCRefusesBadMessagesWithAnswers(t *testing.T) {
	p := startRig(t, transports[0], func(c *call.Call) { t.Error("a bad message got in"); apply(c) }).dialRPC()
	unknown, huge, garbage := write(1, "k").GetWrite(), write(1, "k").GetWrite(), &api.Empty{}
	unknown.Ops[0].GetAdd().ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	huge.Key = strings.Repeat("k", 3*api.MaxFrameSize)
	garbage.ProtoReflect().SetUnknown([]byte{0xff})

	require.Contains(t, p.write(t.Context(), unknown).Reason, "Add has a field")
	require.Equal(t, api.Cause_TOO_LARGE, p.write(t.Context(), huge).Cause)
	require.Equal(t, api.Cause_MALFORMED, p.write(t.Context(), garbage).Cause)
	require.Equal(t, api.Cause_MALFORMED, p.write(t.Context(), &api.WriteRequest{}).Cause)
}

func TestRPCInflatesGzipOnlyUpToTheLimit(t *testing.T) {
	r := startRig(t, transports[0], apply)
	p := r.dialRPC(grpc.WithDefaultCallOptions(grpc.UseCompressor(gzip.Name)))
	require.Equal(t, api.Outcome_APPLIED, p.write(t.Context(), bigWrite(1, api.MaxEventSize).GetWrite()).Outcome)
	require.NoError(t, p.call(t.Context(), "GetTime", &api.Empty{}, &api.Time{}))
	_, err := health.NewHealthClient(p).Check(t.Context(), &health.HealthCheckRequest{})
	require.NoError(t, err)

	var part bytes.Buffer
	zip, _ := encoding.GetCompressor(gzip.Name).Compress(&part)
	_, err = zip.Write(make([]byte, 1<<20))
	require.NoError(t, errors.Join(err, zip.Close()))
	bomb := envelope(rawMessage(bytes.Repeat(part.Bytes(), 500)))
	bomb[0] = 1 // It is compressed.
	require.Less(t, len(bomb), api.MaxFrameSize)
	require.Equal(t, api.Cause_TOO_LARGE, r.writeBy(true, bytes.NewReader(bomb)).Cause)

	r.buffered.part(0).Add(r.buffered.limit)
	defer r.buffered.part(0).Add(-r.buffered.limit)
	small := bigWrite(1, api.MaxEventSize).GetWrite()
	require.Equal(t, api.Cause_OVERLOADED, p.write(t.Context(), small).Cause, "it counts at its inflated size")
}

func TestRPCChecksEachCallsOwnToken(t *testing.T) {
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, i *issuer) {
		r := start(apply)
		p := r.dialRPC()
		var callers sync.WaitGroup
		for _, name := range []string{"a", "b", "c", "d"} {
			ctx := r.as(i, name).bearing()
			callers.Go(func() {
				for range 50 {
					assert.Equal(t, api.Outcome_APPLIED, p.write(ctx, writeAs(name, 1, "k").GetWrite()).Outcome)
					if name != "a" {
						assert.Equal(t, api.Cause_FORBIDDEN, p.write(ctx, writeAs("a", 1, "k").GetWrite()).Cause)
					}
				}
			})
		}
		callers.Wait()

		i.revoked.Store(true)
		require.Equal(t, api.Cause_UNAUTHENTICATED, p.write(r.bearing(), writeAs("d", 1, "k").GetWrite()).Cause)
		require.Equal(t, api.Cause_UNAUTHENTICATED, r.dialRPC().write(t.Context(), write(1, "k").GetWrite()).Cause)
		for _, path := range []string{serviceName + "/GetTime", serviceName + "/GetRecord", "grpc.reflection.v1.ServerReflection/ServerReflectionInfo"} {
			require.Equal(t, codes.Unauthenticated, status.Code(r.dialRPC().Invoke(t.Context(), "/"+path, &api.Empty{}, &api.Empty{})), path)
		}
		_, err := health.NewHealthClient(r.dialRPC()).Check(t.Context(), &health.HealthCheckRequest{})
		require.NoError(t, err, "health needs no token")
		r.await("refused connections are closed", func() bool { return r.connections.Load() == 0 })
		r.accounts.mu.Lock()
		defer r.accounts.mu.Unlock()
		for name, a := range r.accounts.byName {
			require.Zero(t, a.connections.Load()|a.open.Load(), name)
		}
	})
}

func TestRPCCountsAgainstTheClientsOpenWork(t *testing.T) {
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, i *issuer) {
		const calls, kib = 100, 60
		held, refused := make(chan *call.Call, calls), make(chan api.Cause, calls)
		r := start(func(c *call.Call) { held <- c }).as(i, "a")
		p, large := r.dialRPC(), writeAs("a", 1, "k").GetWrite()
		large.Ops[0].Op = &api.Op_Append{Append: &api.Append{Field: "history", Event: strings.Repeat("x", kib<<10)}}
		var callers sync.WaitGroup
		for sent := range calls {
			callers.Go(func() { refused <- p.write(r.bearing(), large).Cause })
			r.await("the call is held or refused", func() bool { return len(held)+len(refused) > sent })
		}
		require.LessOrEqual(t, (len(held)-1)*kib, maxPerClient)
		require.Equal(t, api.Cause_OVERLOADED, <-refused)
		for len(held) > 0 {
			apply(<-held)
		}
		callers.Wait()
	})
}

func TestRPCBoundsAnswersThatAreNotRead(t *testing.T) {
	const calls = 64
	page := &api.HistoryPage{Events: []*api.Event{{Event: strings.Repeat("x", api.MaxPageSize)}}}
	answered := make(chan struct{}, calls)
	r := startRig(t, transports[0], func(c *call.Call) {
		reply(c, &api.Response{Response: &api.Response_History{History: page}})
		answered <- struct{}{}
	})
	p := r.dialRPC(grpc.WithStaticStreamWindowSize(64 << 10))
	for range calls {
		stream, err := p.NewStream(t.Context(), &grpc.StreamDesc{}, "/"+serviceName+"/GetHistory")
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(&api.HistoryRequest{Key: "k", Field: "history"}))
		<-answered
		_, err = stream.Header()
		require.NoError(t, err)
	}
	require.Positive(t, r.buffered.Used())
	require.LessOrEqual(t, r.buffered.Used(), int64(maxHeldPerConnection))
}

func TestRPCHealthFollowsReadiness(t *testing.T) {
	r := startRig(t, transports[0], apply)
	checker := health.NewHealthClient(r.dialRPC())
	r.backend.searching.Store(true) // That holds up only whoever would take a node away.
	for starting, want := range map[bool]string{true: "NOT_SERVING", false: "SERVING"} {
		r.backend.starting.Store(starting)
		got, err := checker.Check(t.Context(), &health.HealthCheckRequest{Service: serviceName})
		require.NoError(t, err)
		require.Equal(t, want, got.Status.String())
	}
}

func TestHTTP2IsOnlyForRPC(t *testing.T) {
	secure := startRig(t, transports[1], apply)
	secure.tls = &tls.Config{RootCAs: secure.tls.RootCAs, NextProtos: []string{"h2", "http/1.1"}}
	require.Equal(t, api.Outcome_APPLIED, secure.dial(write(1, "k")).receiveAnswer().GetAnswer().GetOutcome())

	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get("http://" + startRig(t, transports[0], apply).address + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	require.Contains(t, string(body), "use HTTP/1.1")
}

func TestRPCAnswersInPartABatchWhoseAnswersAreTooLarge(t *testing.T) {
	results := slices.Repeat([]*api.Result{{Result: &api.Result_State{State: strings.Repeat("s", api.MaxStateSize)}}}, api.MaxOps)
	p := startRig(t, transports[0], func(c *call.Call) {
		reply(c, (&api.Answer{Outcome: api.Outcome_APPLIED, Results: results}).Response())
	}).dialRPC()
	writes, ids := new(api.WriteBatch), new(api.IDBatch)
	for i := range uint64(api.MaxBatch) {
		w := write(i, "k").GetWrite()
		writes.Writes, ids.Ids = append(writes.Writes, w), append(ids.Ids, &api.WriteID{Client: w.Client, Seq: w.Seq, Key: w.Key})
	}
	for method, in := range map[string]proto.Message{"Writes": writes, "GetOutcomes": ids} {
		all := new(api.AnswerBatch)
		require.NoError(t, p.call(t.Context(), method, in, all), method)
		require.Len(t, all.Answers, api.MaxBatch)
		require.Len(t, all.Answers[0].Results, api.MaxOps)
		last := all.Answers[api.MaxBatch-1]
		require.Equal(t, api.Cause_OVERLOADED, last.Cause)
		require.EqualValues(t, testNow, last.Now)
	}
}
