package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// onSlowLink takes as long as 40 kbit/s do for so many bytes.
func onSlowLink(bytes int) { time.Sleep(time.Duration(bytes) * 200 * time.Microsecond) }

func slowRead(conn net.Conn, p []byte) (int, error) {
	n, err := conn.Read(p[:min(len(p), 1000)])
	onSlowLink(n)
	return n, err
}

// tellingUplink tells of its progress as a node does.
type tellingUplink struct {
	net.Conn
	far net.Conn
}

func (c tellingUplink) Write(p []byte) (int, error) {
	for left := len(p); left > 1000; left -= 1000 {
		onSlowLink(1000)
		if _, err := c.far.Write(api.AppendFrame(nil, &api.Response{RetryAfterMicros: 1e6})); err != nil {
			return 0, err
		}
	}
	return c.Conn.Write(p)
}

func TestALargeWriteGetsThroughASlowLinkAtTheFirstAttempt(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		config := f.complete(Config{})
		config.Dialer = func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			f.with(func() { f.accept(f.nodes[0], far) })
			return tellingUplink{near, far}, nil
		}
		c, err := Dial(t.Context(), config)
		require.NoError(t, err)
		defer c.Close()
		event := Append("log", string(make([]byte, api.MaxEventSize)))
		receipt, err := c.Write(within(t, 2*time.Minute), key, event, event, event, event)
		require.NoError(t, err)
		require.Equal(t, 1, receipt.Attempts)
	})
}

func TestPartOfATLSRecordIsASignOfLife(t *testing.T) {
	source := httptest.NewTLSServer(nil) // for its certificate
	source.Close()
	roots := x509.NewCertPool()
	roots.AddCert(source.Certificate())
	synctest.Test(t, func(t *testing.T) {
		f := newFakeCluster(t)
		config := f.complete(Config{TLS: &tls.Config{RootCAs: roots, ServerName: "example.com"}})
		dials := 0
		config.Dialer = func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			secure := tls.Server(slowWriter{far}, &tls.Config{Certificates: source.TLS.Certificates, DynamicRecordSizingDisabled: true})
			f.with(func() { dials++; f.accept(f.nodes[0], secure) })
			return near, nil
		}
		c, err := Dial(t.Context(), config)
		require.NoError(t, err)
		defer c.Close()
		issue(t.Context(), c, key, largeEvent).applied(t)
		_, err = c.History(within(t, 5*time.Minute), key, "log", 0, 1)
		require.NoError(t, err)
		f.with(func() { require.Equal(t, 1, dials) })
	})
}

type slowWriter struct{ net.Conn }

func (c slowWriter) Write(p []byte) (sent int, err error) {
	for n := 0; sent < len(p) && err == nil; sent += n {
		packet := p[sent:min(sent+1000, len(p))]
		onSlowLink(len(packet))
		n, err = c.Conn.Write(packet)
	}
	return sent, err
}

func TestAConsumerFitsItsPagesToItsLink(t *testing.T) {
	for name, slow := range map[string]bool{"slow": true, "fast": false} {
		t.Run(name, func(t *testing.T) {
			onFake(t, func(t *testing.T, f *fakeCluster) {
				f.answer = func(_ *fakeNode, r *api.Request) *api.Response {
					if r.GetHistory() == nil {
						return nil
					}
					page := &api.HistoryPage{}
					for range r.GetHistory().Limit {
						page.Events = append(page.Events, &api.Event{Event: string(make([]byte, 400))})
					}
					return &api.Response{Response: &api.Response_History{History: page}}
				}
				read := net.Conn.Read
				if slow {
					read = slowRead
				}
				consumer, events := dialOver(t, f, read).Consume(key, "log", ""), 0
				for range 5 {
					page, err := consumer.Next(within(t, 15*time.Second))
					require.NoError(t, err)
					events = len(page.Events)
				}
				require.Equal(t, !slow, events == api.MaxPageEvents)
			})
		})
	}
}

func TestALongRoundTripKeepsNoPageSmall(t *testing.T) {
	consumer := new(Client).Consume(key, "log", "")
	for range 3 {
		consumer.resize(&api.HistoryPage{Events: make([]*api.Event, consumer.next.Limit)}, 1500*time.Millisecond)
	}
	require.EqualValues(t, api.MaxPageEvents, consumer.next.Limit)
}
