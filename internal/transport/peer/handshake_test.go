package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestHandshakeSaysWhatIsWrong(t *testing.T) {
	var w network
	var log bytes.Buffer
	a := w.start(t, 1)
	b := w.start(t, 2, func(n *node) { n.config.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
	stranger := w.start(t, 4, func(n *node) { n.config.Cluster = "other" })
	w.addresses.Store(cluster.NodeID(3), b.server.Listener.Addr().String())

	_, err := stranger.OpenStream(context.Background(), 2)
	require.ErrorContains(t, err, `belongs to cluster "test", not "other"`)
	twin := w.start(t, 5, func(n *node) { n.config.At = "elsewhere:7401" })
	_, err = twin.OpenStream(context.Background(), 2)
	require.ErrorContains(t, err, `not at "elsewhere:7401"`)
	_, err = a.OpenStream(context.Background(), 9)
	require.ErrorContains(t, err, "the peer has no known address")

	request, err := http.NewRequest("GET", b.server.URL+packetsPath+"?cluster=test&from=1&to=2", nil)
	require.NoError(t, err)
	request.Header.Set("Upgrade", "waybill-peer/1")
	answer, err := b.server.Client().Do(request)
	require.NoError(t, err)
	defer answer.Body.Close()
	reason, err := io.ReadAll(answer.Body)
	require.NoError(t, err)
	require.Contains(t, string(reason), `speaks "`+Protocol+`", not "waybill-peer/1"`)

	const tries = 200
	for range tries {
		_, err = a.OpenStream(context.Background(), 3)
		require.ErrorContains(t, err, "this is not the node that was dialed")
	}
	b.stop()
	require.Contains(t, log.String(), "this is not the node that was dialed")
	require.Less(t, strings.Count(log.String(), "\n"), tries/4)
}

func TestHandshakeTellsOfOtherRecoveries(t *testing.T) {
	for _, refused := range []bool{false, true} {
		var w network
		told := make(chan string, 10)
		start := func(id cluster.NodeID, clusterID string, recoveries uint64) *node {
			return w.start(t, id, func(n *node) {
				if n.config.At = n.server.Listener.Addr().String(); refused {
					n.config.At = fmt.Sprint("moved:", id)
				}
				n.config.Cluster, n.config.Recoveries = clusterID, func() uint64 { return recoveries }
				n.config.Differs = func(address string) { told <- fmt.Sprint(id, " asks ", address) }
			})
		}
		old, survivor, stranger := start(1, "test", 0), start(2, "test", 7), start(3, "other", 9)

		_, err := old.OpenStream(t.Context(), 2)
		require.ErrorContains(t, err, "other recoveries")
		require.Equal(t, "1 asks "+survivor.server.Listener.Addr().String(), await(t, told))
		survivor.OpenStream(t.Context(), 1)
		require.Equal(t, "1 asks "+survivor.config.At, await(t, told))
		old.OpenStream(t.Context(), 3)
		stranger.OpenStream(t.Context(), 1)
		require.Empty(t, told)

		// Each may have a recovery that the other lacks.
		rival := start(4, "test", 5)
		rival.OpenStream(t.Context(), 2)
		require.ElementsMatch(t, []string{"2 asks " + rival.config.At, "4 asks " + survivor.server.Listener.Addr().String()}, []string{await(t, told), await(t, told)})
		start(5, "test", 7).OpenStream(t.Context(), 2)
		require.Empty(t, told)
	}
}

func withTLS(n *node) {
	n.server.EnableHTTP2 = true
	n.server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelInfo)
	n.server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	n.server.StartTLS()
	n.config.TLS = n.server.Client().Transport.(*http.Transport).TLSClientConfig
	n.config.Vouch = func(cluster.NodeID, tls.ConnectionState) error { return nil }
}

func TestBothEndsMustBeVouchedFor(t *testing.T) {
	var w network
	doubting := func(n *node) {
		withTLS(n)
		n.config.Vouch = func(id cluster.NodeID, _ tls.ConnectionState) error { return fmt.Errorf("not node %d", id) }
	}
	a, b := w.start(t, 1, withTLS), w.start(t, 2, doubting)
	_, err := a.OpenStream(context.Background(), 2)
	require.ErrorContains(t, err, "not node 1")
	_, err = b.OpenStream(context.Background(), 1)
	require.ErrorContains(t, err, "not node 1")
}

func TestTLS(t *testing.T) {
	var w network
	a, b, plain := w.start(t, 1, withTLS), w.start(t, 2, withTLS), w.start(t, 3)
	connect(t, a, b)
	conn, err := a.OpenStream(context.Background(), 2)
	require.NoError(t, err)
	_, err = io.ReadFull(conn, make([]byte, 1))
	require.NoError(t, err)

	_, err = plain.OpenStream(context.Background(), 2)
	require.Error(t, err)
	w.start(t, 4, func(n *node) { n.config.TLS = a.config.TLS })
	_, err = plain.OpenStream(context.Background(), 4)
	require.ErrorContains(t, err, "requires TLS")

	b.stop()
	require.EqualValues(t, 2, await(t, a.gone))
}

func TestDialsFromLocalIP(t *testing.T) {
	probe, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Skip("this machine has only one loopback address")
	}
	probe.Close()
	var w network
	a := w.start(t, 1, func(n *node) { n.config.LocalIP = net.ParseIP("127.0.0.2") })
	w.start(t, 2)
	conn, err := a.OpenStream(context.Background(), 2)
	require.NoError(t, err)
	require.Equal(t, "127.0.0.2", conn.LocalAddr().(*net.TCPAddr).IP.String())
}

func TestBadPacketBreaksItsLink(t *testing.T) {
	var w network
	a, b := w.start(t, 1), w.start(t, 2)
	conn, err := a.dial(context.Background(), 2, packetsPath, 0, timeout.Dial, patience)
	require.NoError(t, err)
	defer conn.Close()
	frame := framed([]byte("collected $40"))
	frame[len(frame)-2] = '9'
	_, err = conn.Write(frame)
	require.NoError(t, err)
	_, err = conn.Read(make([]byte, 1))
	require.Error(t, err)
	require.Equal(t, Stats{BadPackets: 1}, b.Stats())
}

// So do all nodes when many start together on few processors. Each try that is given up adds to their work.
func TestNodeThatIsAlwaysSlowToShakeHandsIsReached(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	var w network
	a, b := w.start(t, 1), w.start(t, 2, func(n *node) {
		prompt := n.server.Config.Handler
		n.server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			select {
			case <-time.After(timeout.Dial + timeout.Dial/10):
				prompt.ServeHTTP(w, r)
			case <-r.Context().Done():
			}
		})
	})
	connect(t, a, b)
}

func TestLateHandshakesTakeTurnsAndHoldUpNoNodeThatDials(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	var w network
	a := w.start(t, 1)
	defer a.stop()
	var tries [maxSlowDials + 4]atomic.Int64
	var deaf []*node
	var begun, ended atomic.Int64
	for i := range tries {
		deaf = append(deaf, w.start(t, cluster.NodeID(2+i), func(n *node) {
			n.server.Config.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				tries[i].Add(1)
				begun.Add(1)
				<-r.Context().Done()
				ended.Add(1)
			})
		}))
	}
	eventually(t, func() bool {
		for _, n := range deaf {
			a.Send(n.config.Self, []byte("hello"))
		}
		return ended.Load() >= int64(len(deaf)) && begun.Load() >= int64(len(deaf)+maxSlowDials)
	})
	time.Sleep(timeout.MaxRedial) // More would begin by then.
	require.EqualValues(t, len(deaf)+maxSlowDials, begun.Load())

	for i, n := range deaf {
		if tries[i].Load() == 1 {
			connect(t, n, a)
			connect(t, a, n)
			require.EqualValues(t, 1, tries[i].Load())
		}
	}
}

// A paused node's kernel takes the connection. If the node then drops that during a cut, the dialer never hears of it.
func TestALostHandshakeGivesWayToTheNodesOwnLink(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	var w network
	var tries atomic.Int64
	// The second handshake outlasts the test, so a packet can leave only if that handshake gives way.
	a, b := w.start(t, 1, func(n *node) { n.slowDialFor = time.Hour }), w.start(t, 2, func(n *node) {
		n.server.Config.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			tries.Add(1)
			<-r.Context().Done()
		})
	})
	defer a.stop()
	eventually(t, func() bool {
		a.Send(2, []byte("hello"))
		return tries.Load() >= 2
	})
	connect(t, b, a)
	eventually(t, func() bool {
		a.Send(2, []byte("hello"))
		return a.Stats().PacketsSent > 0
	})
}
