package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/call/fair"
)

// waysIn names each operation of HTTP, each method of gRPC and each request of the stream, as the schemas have them.
func waysIn() (names []string) {
	var path string
	for _, line := range regexp.MustCompile(`(?m)^  (/.*):$|^    (get|post|put|patch|delete):$`).FindAllStringSubmatch(api.OpenAPI, -1) {
		if line[1] != "" {
			path = line[1]
		} else {
			names = append(names, strings.ToUpper(line[2])+" "+path)
		}
	}
	methods := api.File_waybill_proto.Services().ByName("Waybill").Methods()
	for i := range methods.Len() {
		names = append(names, "gRPC "+string(methods.Get(i).Name()))
	}
	requests := new(api.Request).ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
	for i := range requests.Len() {
		names = append(names, "stream "+string(requests.Get(i).Name()))
	}
	return names
}

// A cost is the most that a way in can take of a node. Each includes those before it.
type cost int

const (
	onlyAChore cost = iota
	someWork
	aPage
)

// sample is a request for one way in: a query or a body for HTTP, or else a message.
type sample struct {
	cost    cost
	request any
}

func samples() map[string]sample {
	id := &api.WriteID{Client: "a", Seq: testNow, Key: "k"}
	idText := fmt.Sprintf(`"client":"a","seq":%d,"key":"k"`, id.Seq)
	w, writeText := writeAs("a", 1, "k").GetWrite(), `{`+idText+`,"ops":[{"add":{"field":"f","amount":1}}]}`
	key, history := &api.KeyRequest{Key: "k"}, &api.HistoryRequest{Key: "k", Field: "f"}
	return map[string]sample{
		"POST /v1/write":    {someWork, writeText},
		"POST /v1/writes":   {someWork, `{"writes":[` + writeText + `]}`},
		"POST /v1/cancel":   {someWork, `{` + idText + `}`},
		"GET /v1/outcome":   {someWork, fmt.Sprint("client=a&key=k&seq=", id.Seq)},
		"POST /v1/outcomes": {someWork, `{"ids":[{` + idText + `}]}`},
		"GET /v1/record":    {someWork, "key=k"},
		"GET /v1/records":   {aPage, ""},
		"POST /v1/records":  {aPage, `{"keys":["k"],"last":1}`},
		"POST /v1/changes":  {someWork, `{}`}, // The node lends the memory of its pages.
		"GET /v1/history":   {aPage, "key=k&field=f"},
		"GET /v1/route":     {someWork, "key=k"},
		"GET /v1/time":      {onlyAChore, ""},
		"GET /readyz":       {onlyAChore, ""},
		"GET /livez":        {onlyAChore, ""},

		"gRPC Write":       {someWork, w},
		"gRPC Writes":      {someWork, &api.WriteBatch{Writes: []*api.WriteRequest{w}}},
		"gRPC Cancel":      {someWork, id},
		"gRPC GetOutcome":  {someWork, id},
		"gRPC GetOutcomes": {someWork, &api.IDBatch{Ids: []*api.WriteID{id}}},
		"gRPC GetRecord":   {someWork, key},
		"gRPC GetRecords":  {aPage, &api.RecordsRequest{Keys: []string{"k"}, Last: 1}},
		"gRPC ListRecords": {aPage, &api.ListRequest{}},
		"gRPC GetChanges":  {someWork, &api.ChangesRequest{}},
		"gRPC GetHistory":  {aPage, history},
		"gRPC GetRoute":    {someWork, key},
		"gRPC GetTime":     {onlyAChore, &api.Empty{}},

		"stream write":    {someWork, &api.Request{Request: &api.Request_Write{Write: w}}},
		"stream cancel":   {someWork, &api.Request{Request: &api.Request_Cancel{Cancel: id}}},
		"stream outcome":  {someWork, &api.Request{Request: &api.Request_Outcome{Outcome: id}}},
		"stream record":   {someWork, &api.Request{Request: &api.Request_Record{Record: key}}},
		"stream history":  {aPage, &api.Request{Request: &api.Request_History{History: history}}},
		"stream route":    {someWork, routeOf("k")},
		"stream map":      {onlyAChore, &api.Request{Request: &api.Request_Map{Map: &api.MapRequest{}}}},
		"stream ping":     {onlyAChore, ping(0)},
		"stream delivery": {onlyAChore, &api.Request{Request: &api.Request_Delivery{Delivery: &api.Delivery{}}}},
		"stream import":   {onlyAChore, &api.Request{Request: &api.Request_Import{Import: &api.Import{}}}},
		"stream refused":  {onlyAChore, &api.Request{Request: &api.Request_Refused{Refused: &api.RefusedRequest{}}}},
	}
}

// connectBy returns what sends a request by a way in, and gives its answer as text.
func (r *rig) connectBy(way string, request any) func() string {
	switch kind, name, _ := strings.Cut(way, " "); kind {
	case "gRPC":
		p := r.dialRPC()
		return func() string {
			return fmt.Sprint(p.call(r.bearing(), name, request.(proto.Message), new(emptypb.Empty)))
		}
	case "stream":
		p := r.dial()
		return func() string {
			request.(*api.Request).Tag++
			p.send(request.(*api.Request))
			return p.receiveAnswer().String()
		}
	case http.MethodGet:
		return func() string { return r.exchange(kind, name+"?"+request.(string), "") }
	default:
		return func() string { return r.exchange(kind, name, request.(string)) }
	}
}

// begin sends a request that lacks so many bytes, on a connection of its own.
func (r *rig) begin(method, path, body string, lacking int) *tls.Conn {
	conn, err := tls.Dial("tcp", r.address, r.tls)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { conn.Close() })
	require.NoError(r.t, conn.SetDeadline(time.Now().Add(eventually)))
	_, err = fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: node\r\n%sContent-Length: %d\r\n\r\n%s", method, path, r.header, len(body)+lacking, body)
	require.NoError(r.t, err)
	return conn
}

func (r *rig) exchange(method, path, body string) string {
	response, err := http.ReadResponse(bufio.NewReader(r.begin(method, path, body, 0)), nil)
	require.NoError(r.t, err)
	answer, err := io.ReadAll(response.Body)
	require.NoError(r.t, err)
	return string(answer)
}

func TestEveryWayInIsChargedToItsName(t *testing.T) {
	all, large := samples(), strings.Repeat("x", 2*smallBodySize)
	require.Len(t, all, len(waysIn()))
	for _, way := range waysIn() {
		t.Run(way, func(t *testing.T) {
			require.Contains(t, all, way)
			via, i := guarded(transports[1])
			charged := make(chan call.Sender, 2)
			var a *account
			r := startRig(t, via, func(c *call.Call) {
				if a.open.Load() > 0 {
					charged <- c.Sender
				}
				if c.History() == nil {
					apply(c)
				} else {
					reply(c, &api.Response{Response: &api.Response_History{History: &api.HistoryPage{Cursor: large}}})
				}
			})
			r.accounts.mu.Lock()
			r.list = func(ctx context.Context, _ *api.ListRequest) (*api.RecordPage, *api.Answer) {
				charged <- fair.SenderOf(ctx)
				return &api.RecordPage{Next: large}, nil
			}
			r.changes = func(ctx context.Context, _ *api.ChangesRequest, _ renderChanges) ([]byte, *api.Answer) {
				charged <- fair.SenderOf(ctx)
				return nil, nil
			}
			// Its ration does not grow back, so each chore shows.
			a = r.accounts.open("a", choresPerClient)
			a.chores.SetLimit(1e-9)
			a.pay(1)
			r.accounts.mu.Unlock()
			ask := r.as(i, "a").connectBy(way, all[way].request)

			ration := a.chores.Tokens()
			require.NotContains(t, ask(), tooManyAnswers)
			if all[way].cost == onlyAChore {
				require.Empty(t, charged)
				r.await("the chore is paid for", func() bool { return a.chores.Tokens() < ration-0.5 })
				return
			}
			require.Len(t, charged, 1)
			require.Equal(t, call.SenderOf("a"), <-charged)
			if all[way].cost == aPage {
				a.buffered.Add(a.buffered.limit() + 1)
				defer a.buffered.Add(-a.buffered.limit() - 1)
				require.Contains(t, ask(), tooManyAnswers)
			}
		})
	}
}

func TestUnfinishedRequestsOfManyNamesGiveWayToAnother(t *testing.T) {
	const hostile, each, size = 8, 2, 1 << 20
	via, i := guarded(transports[1])
	via.memory = 2 * hostile * each * size * 8 / 7
	r := startRig(t, via, apply)
	// Names that grow side by side could take as much. These would be refused on their way there, so the node seems emptier meanwhile.
	r.buffered.part(0).Add(-via.memory)
	ended := make(chan error, hostile*each)
	for n := range hostile * each {
		conn := r.as(i, fmt.Sprint("hostile-", n/each)).begin(http.MethodPost, "/v1/write", strings.Repeat(" ", size), 1)
		go func() {
			_, err := io.ReadAll(conn)
			ended <- err
		}()
	}
	r.await("they are counted", func() bool { return r.buffered.Used()+via.memory == hostile*each*size })
	r.buffered.part(0).Add(via.memory)

	write := samples()["POST /v1/write"].request.(string) + strings.Repeat(" ", size)
	require.Contains(t, r.as(i, "a").exchange(http.MethodPost, "/v1/write", write), "APPLIED")
	require.NotErrorIs(t, <-ended, os.ErrDeadlineExceeded)
}

func TestARecalledRequestEndsThoughItsClientReadsNothing(t *testing.T) {
	for path, contentType := range map[string]string{api.ChangesPath: api.ProtobufType, "/" + serviceName + "/GetChanges": "application/grpc"} {
		t.Run(contentType, func(t *testing.T) {
			via, i := guarded(transports[1])
			r, memory := startRig(t, via, apply).as(i, "a"), &fair.Memory{Limit: 32 << 20}
			r.accounts.mu.Lock()
			r.changes = func(ctx context.Context, _ *api.ChangesRequest, _ renderChanges) ([]byte, *api.Answer) {
				page := memory.Open(fair.SenderOf(ctx)).Lend(ctx)
				page.Resize(memory.Limit)
				context.AfterFunc(ctx, func() { page.Resize(0) })
				return make([]byte, memory.Limit), nil
			}
			r.accounts.mu.Unlock()
			protocols, body := new(http.Protocols), ""
			if protocols.SetHTTP1(path == api.ChangesPath); !protocols.HTTP1() {
				protocols.SetHTTP2(true)
				body = string(make([]byte, envelopeSize))
			}
			web := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: r.tls.RootCAs}, Protocols: protocols}
			defer web.CloseIdleConnections()
			request, err := http.NewRequest(http.MethodPost, "https://"+r.address+path, strings.NewReader(body))
			require.NoError(t, err)
			request.Header = http.Header{"Content-Type": {contentType}, "Authorization": {strings.TrimSpace(strings.TrimPrefix(r.header, "Authorization:"))}}
			response, err := web.RoundTrip(request)
			require.NoError(t, err)
			defer response.Body.Close()

			require.True(t, memory.Open(call.SenderOf("b")).Claim(1<<20))
			r.await("the page is given back", func() bool { return memory.Used() == 0 })
			_, err = io.Copy(io.Discard, response.Body)
			require.Error(t, err)
		})
	}
}

func TestANameWithLittleOpenGetsThroughAFullDoor(t *testing.T) {
	d := &door{Server: new(Server)}
	d.calls.capacity = 4096
	d.quota = d.calls.newQuota()
	enters := func(p *pass) bool {
		return (&visit{door: d, pass: p, from: queryOf("")}).take(func([]byte) *api.Answer { return nil }) == nil
	}
	for busy := (&pass{account: new(account)}); enters(busy); {
	}
	require.True(t, enters(&pass{account: new(account)}))
	for enters(&pass{account: new(account)}) {
		require.Less(t, d.calls.work.Load(), d.calls.capacity)
	}
}
