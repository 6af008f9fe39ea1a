package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/transport/server"
)

// yesNode stands behind the real client port, and says APPLIED to everything.
type yesNode struct{}

func (yesNode) Now() uint64  { return uint64(time.Now().UnixMicro()) }
func (yesNode) Ready() error { return nil }

func (yesNode) Cluster() string { return "fake" }

func (yesNode) Map(bool) *api.ShardMap {
	return &api.ShardMap{Shards: 2000, WindowMicros: uint64(time.Hour.Microseconds())}
}

func (n yesNode) Submit(calls ...*call.Call) {
	for _, c := range calls {
		n.answer(c)
	}
}

func (n yesNode) answer(c *call.Call) {
	response := (&api.Answer{Outcome: api.Outcome_APPLIED}).Response()
	response.Now = n.Now()
	c.Reply(response)
}

func serveYes(t testing.TB, config *tls.Config) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	if config != nil {
		listener = tls.NewListener(listener, config)
	}
	s := server.New(server.Config{Backend: yesNode{}})
	go s.Serve(listener)
	t.Cleanup(func() { s.Shutdown(context.Background()) })
	return listener.Addr().String()
}

func dial(t testing.TB, config client.Config) *client.Client {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config.Name = "test"
	c, err := client.Dial(ctx, config)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func TestTLS(t *testing.T) {
	source := httptest.NewTLSServer(nil) // for its certificate
	source.Close()
	addr := serveYes(t, &tls.Config{Certificates: source.TLS.Certificates})
	roots := x509.NewCertPool()
	roots.AddCert(source.Certificate())

	c := dial(t, client.Config{Addrs: []string{addr}, TLS: &tls.Config{RootCAs: roots}})
	_, err := c.Write(t.Context(), "key", client.Add("n", 1))
	require.NoError(t, err)
}

// heldConn counts writes to the socket, and makes them wait for a lock.
type heldConn struct {
	net.Conn
	hold   *sync.Mutex
	writes *atomic.Int64
}

func (c heldConn) Write(p []byte) (int, error) {
	c.hold.Lock()
	c.writes.Add(1)
	c.hold.Unlock()
	return c.Conn.Write(p)
}

func TestFramesThatAreReadyShareOneWrite(t *testing.T) {
	var hold sync.Mutex
	var writes atomic.Int64
	c := dial(t, client.Config{
		Addrs: []string{serveYes(t, nil)},
		Dialer: func(_ context.Context, addr string) (net.Conn, error) {
			conn, err := net.Dial("tcp", addr)
			return heldConn{conn, &hold, &writes}, err
		},
	})
	ended := make(chan error, 200)
	hold.Lock()
	for range cap(ended) {
		require.NoError(t, c.WriteAsync(t.Context(), "key", []client.Op{client.Add("n", 1)},
			func(_ client.Receipt, err error) { ended <- err }))
	}
	hold.Unlock()
	for range cap(ended) {
		require.NoError(t, <-ended)
	}
	require.Less(t, writes.Load(), int64(cap(ended)/4))
}

// BenchmarkWriteAsync counts the client port's work too, since it is in this process.
func BenchmarkWriteAsync(b *testing.B) {
	for _, load := range []struct {
		name     string
		inFlight int
	}{{"alone", 1}, {"pipelined", 256}} {
		b.Run(load.name, func(b *testing.B) {
			c := dial(b, client.Config{Addrs: []string{serveYes(b, nil)}})
			ops := []client.Op{client.Move("state", "sorted", "loaded"), client.Append("history", string(make([]byte, 100)))}
			room := make(chan struct{}, load.inFlight)
			done := func(client.Receipt, error) { <-room }
			b.ReportAllocs()
			for b.Loop() {
				room <- struct{}{}
				if err := c.WriteAsync(context.Background(), "parcel/1Z999", ops, done); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
