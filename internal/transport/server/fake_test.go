package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/route"
	"github.com/parcelwise/waybill/internal/model/call"
)

func TestMain(m *testing.M) {
	if plan := os.Getenv(clientPlanVariable); plan != "" {
		runClients(plan)
		return
	}
	goleak.VerifyTestMain(m)
}

const (
	testNow    = 1_799_070_000_000_000
	testShards = 64
	// eventually bounds a wait for something that must happen.
	eventually = 30 * time.Second
)

// fakeBackend gives every call to submit.
type fakeBackend struct {
	lap                           atomic.Int64
	submit                        func(*call.Call)
	starting, searching, standsIn atomic.Bool
	unfounded, retired            atomic.Bool
	gather                        atomic.Int64
	overloaded, halted            atomic.Bool
	lineage                       atomic.Value
	submits                       atomic.Int64
}

func (b *fakeBackend) Submit(calls ...*call.Call) {
	b.submits.Add(1)
	for _, c := range calls {
		b.submit(c)
	}
}

// nobody carries a stream that a test drives by hand.
type nobody struct{}

func (nobody) wake()            {}
func (nobody) hangUp()          {}
func (nobody) delivered() int64 { return 0 }

func (b *fakeBackend) Now() uint64 {
	if b.starting.Load() {
		return 0
	}
	return testNow
}

func (b *fakeBackend) Ready() error {
	if b.starting.Load() {
		return errors.New("still starting")
	}
	if b.retired.Load() {
		return cluster.ErrRetired
	}
	if b.standsIn.Load() {
		return cluster.TakesTraffic.Because("searching")
	}
	if b.searching.Load() {
		return cluster.Spare.Because("searching")
	}
	return nil
}

func (b *fakeBackend) Cluster() string {
	if b.unfounded.Load() {
		return ""
	}
	return "ours"
}

func (b *fakeBackend) Map(bool) *api.ShardMap {
	if b.starting.Load() {
		return nil
	}
	return &api.ShardMap{Shards: testShards, WindowMicros: 60e6}
}

func reply(c *call.Call, response *api.Response) {
	response.Now = testNow
	c.Reply(response)
}

func apply(c *call.Call) { reply(c, (&api.Answer{Outcome: api.Outcome_APPLIED}).Response()) }

func write(tag uint64, key string) *api.Request {
	add := &api.Op{Op: &api.Op_Add{Add: &api.Add{Field: "bags", Amount: 1}}}
	body := &api.WriteRequest{Client: "scanner-17", Seq: testNow + tag, Key: key, Ops: []*api.Op{add}}
	return &api.Request{Tag: tag, Request: &api.Request_Write{Write: body}}
}

func ping(tag uint64) *api.Request {
	return &api.Request{Tag: tag, Request: &api.Request_Ping{Ping: &api.Empty{}}}
}

// transport is one way in which a stream can be carried.
type transport struct {
	name   string
	secure bool
	pumped bool // and not polled, even on Linux
	tokens *token.Checker
	memory int64 // for calls, unless 0
}

var transports = []transport{
	{name: "tcp"},
	{name: "tls", secure: true},
	{name: "tcp-pump", pumped: true},
	{name: "tls-pump", secure: true, pumped: true},
}

// opaqueListener hides that its connections are TCP, so that they get pumps.
type opaqueListener struct{ net.Listener }

func (l opaqueListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return struct{ net.Conn }{conn}, err
}

func eachTransport(t *testing.T, test func(*testing.T, transport)) {
	for _, via := range transports {
		t.Run(via.name, func(t *testing.T) {
			t.Parallel()
			test(t, via)
		})
	}
}

// rig is a running server with a fake backend.
type rig struct {
	*Server
	t       testing.TB
	backend *fakeBackend
	address string
	tls     *tls.Config // the client's
	header  string      // a line to add to each upgrade
	news    *route.News
}

func startRig(t testing.TB, via transport, submit func(*call.Call)) *rig {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	r := &rig{t: t, backend: &fakeBackend{submit: submit}, address: listener.Addr().String()}
	extra := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) })
	config := Config{Backend: r.backend, Extra: extra, Tokens: via.tokens, CallMemory: via.memory, HostNames: []string{"store.example"}}
	config.Gather = func() time.Duration { return time.Duration(r.backend.gather.Load()) }
	began := time.Now()
	config.Turn = func() (time.Time, time.Duration) { return began, time.Duration(r.backend.lap.Load()) }
	config.Overloaded, config.Halted = r.backend.overloaded.Load, r.backend.halted.Load
	config.Lineage = func() string { lineage, _ := r.backend.lineage.Load().(string); return lineage }
	r.news = route.NewNews(1000)
	config.News = func() *route.News { return r.news }
	if via.secure {
		config.TLS, r.tls = testCertificate()
	}
	if via.pumped {
		listener = opaqueListener{listener}
	}
	r.Server = New(config)
	if via.tokens != nil {
		r.maxConnections = 400 // A test must be able to fill the room for strangers before the first times out.
	}
	served := make(chan error, 1)
	go func() { served <- r.Serve(listener) }()
	t.Cleanup(func() {
		r.stopNow()
		require.NoError(t, <-served)
		r.await("connections are all forgotten", func() bool { return r.connections.Load() == 0 })
		r.await("buffers are all given back", func() bool { return r.buffered.Used() == 0 })
		require.Zero(t, r.calls.held.Load())
	})
	r.await("the port knows the window", func() bool { return r.window.Load() > 0 })
	return r
}

// testCertificate borrows the one that httptest has for loopback.
func testCertificate() (server, client *tls.Config) {
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	return lender.TLS, lender.Client().Transport.(*http.Transport).TLSClientConfig
}

func (r *rig) stopNow() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = r.Shutdown(ctx)
}

func (r *rig) await(what string, condition func() bool) {
	r.t.Helper()
	require.Eventually(r.t, condition, eventually, time.Millisecond, what)
}

// peer is the client's end of a stream.
type peer struct {
	t      testing.TB
	conn   net.Conn
	reader *bufio.Reader
	// header is that of the upgrade.
	header http.Header
}

// dial opens a stream, and sends the early requests along with the upgrade.
func (r *rig) dial(early ...*api.Request) *peer {
	conn, err := net.Dial("tcp", r.address)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { conn.Close() })
	require.NoError(r.t, conn.SetDeadline(time.Now().Add(2*eventually)))
	p := &peer{t: r.t, conn: conn}
	if r.tls != nil {
		config := r.tls.Clone()
		config.ServerName = "127.0.0.1"
		p.conn = tls.Client(conn, config)
	}
	p.reader = bufio.NewReaderSize(p.conn, 256)
	p.sendBytes(append([]byte(strings.TrimSuffix(upgradeRequest, "\r\n")+r.header+"\r\n"), frames(early...)...))
	response, err := http.ReadResponse(p.reader, nil)
	require.NoError(r.t, err)
	require.Equal(r.t, http.StatusSwitchingProtocols, response.StatusCode)
	p.header = response.Header
	return p
}

const upgradeRequest = "GET " + api.StreamPath + " HTTP/1.1\r\nHost: node\r\n" +
	"Connection: Upgrade\r\nUpgrade: " + api.StreamProtocol + "\r\n\r\n"

func frames(requests ...*api.Request) (encoded []byte) {
	for _, request := range requests {
		encoded = api.AppendFrame(encoded, request)
	}
	return encoded
}

func (p *peer) send(requests ...*api.Request) { p.sendBytes(frames(requests...)) }

func (p *peer) sendBytes(data []byte) {
	_, err := p.conn.Write(data)
	require.NoError(p.t, err)
}

func (p *peer) read() (*api.Response, error) {
	header, err := p.reader.Peek(api.FrameHeaderSize)
	if err != nil {
		return nil, err
	}
	frame := make([]byte, api.FrameHeaderSize+binary.LittleEndian.Uint32(header))
	if _, err := io.ReadFull(p.reader, frame); err != nil {
		return nil, err
	}
	message, _, err := api.CutFrame(frame)
	if err != nil {
		return nil, err
	}
	response := &api.Response{}
	return response, response.UnmarshalVT(message)
}

// receive skips word that a large frame is still arriving, which only a slow machine sees.
func (p *peer) receive() *api.Response {
	p.t.Helper()
	for {
		response, err := p.read()
		require.NoError(p.t, err)
		if response.Tag != 0 || response.Response != nil || response.RetryAfterMicros == 0 {
			return response
		}
	}
}

// receiveAnswer skips notices.
func (p *peer) receiveAnswer() *api.Response {
	p.t.Helper()
	for {
		if response := p.receive(); response.Tag != 0 {
			return response
		}
	}
}
