package peer

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/parcelwise/waybill/internal/cluster"
)

const patience = 30 * time.Second

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m)
}

// network is the address book of a test's nodes.
type network struct{ addresses sync.Map }

func (n *network) address(id cluster.NodeID) (string, bool) {
	address, ok := n.addresses.Load(id)
	if !ok {
		return "", false
	}
	return address.(string), true
}

// node is Links behind a server, with a Handler that echoes streams.
type node struct {
	*Links
	server   *httptest.Server
	packets  chan []byte
	gone     chan cluster.NodeID
	stopping chan struct{}
	stop     func()
}

func (n *node) Received(_ cluster.NodeID, packet []byte) {
	select {
	case n.packets <- packet:
	case <-n.stopping:
	}
}

func (n *node) Gone(id cluster.NodeID) { n.gone <- id }

func (n *node) Stream(from cluster.NodeID, conn net.Conn) {
	conn.Write([]byte{byte(from)})
	io.Copy(conn, conn)
}

func (w *network) start(t testing.TB, id cluster.NodeID, options ...func(*node)) *node {
	n := &node{packets: make(chan []byte), gone: make(chan cluster.NodeID, 100), stopping: make(chan struct{})}
	n.Links = New(Config{Cluster: "test", Self: id, Address: w.address, Handler: n, Logger: slog.New(slog.DiscardHandler)})
	mux := http.NewServeMux()
	n.Register(mux)
	n.server = httptest.NewUnstartedServer(mux)
	for _, option := range options {
		option(n)
	}
	if n.server.URL == "" {
		n.server.Start()
	}
	w.addresses.Store(id, n.server.Listener.Addr().String())
	n.stop = sync.OnceFunc(func() {
		close(n.stopping)
		n.server.Close()
		require.NoError(t, n.Close())
	})
	t.Cleanup(n.stop)
	return n
}

func await[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case value := <-c:
		return value
	case <-time.After(patience):
		require.FailNow(t, "nothing came")
		panic("unreachable")
	}
}

func eventually(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, patience, time.Millisecond)
}

// link sends until a packet gets through, since one may go stale on a slow
// machine before the first dial is done.
func link(t testing.TB, from, to *node) {
	t.Helper()
	dropped := from.Stats().DroppedUnreachable
	from.Send(to.config.Self, []byte("hello"))
	eventually(t, func() bool {
		if now := from.Stats().DroppedUnreachable; now > dropped {
			dropped = now
			from.Send(to.config.Self, []byte("hello"))
		}
		select {
		case packet := <-to.packets:
			return string(packet) == "hello"
		default:
			return false
		}
	})
}

func TestPacketsArriveWholeAndInOrder(t *testing.T) {
	var w network
	a, b := w.start(t, 1), w.start(t, 2)
	link(t, a, b)
	sizes := []int{0, 1, 100, smallBuffer - frameHeaderSize, smallBuffer, 3, largeBuffer - 1, largeBuffer, 9, 3 << 20, 5, MaxPacket}
	total := len("hello")
	for i, size := range sizes {
		a.Send(2, bytes.Repeat([]byte{byte(i)}, size))
		total += size
	}
	for i, size := range sizes {
		require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(i)}, size), await(t, b.packets)), "packet %d", i)
	}
	eventually(t, func() bool { return a.Stats().BytesSent == uint64(total) })
	require.EqualValues(t, total, b.Stats().BytesReceived)
	require.EqualValues(t, len(sizes)+1, b.Stats().PacketsReceived)

	a.Send(2, make([]byte, MaxPacket+1))
	require.EqualValues(t, 1, a.Stats().DroppedFull)
}

func TestStoppedNodeIsGone(t *testing.T) {
	var w network
	sender, middle, receiver := w.start(t, 1), w.start(t, 2), w.start(t, 3)
	link(t, sender, middle)
	link(t, middle, receiver)
	middle.stop()
	require.EqualValues(t, 2, await(t, sender.gone))
	require.EqualValues(t, 2, await(t, receiver.gone))
}

func TestStreamCarriesBytesBothWays(t *testing.T) {
	var w network
	a := w.start(t, 7)
	w.start(t, 2)
	conn, err := a.OpenStream(context.Background(), 2)
	require.NoError(t, err)
	defer conn.Close()
	sent := bytes.Repeat([]byte("snapshot"), 1<<18)
	go func() {
		conn.Write(sent)
		conn.(interface{ CloseWrite() error }).CloseWrite()
	}()
	echoed, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.True(t, bytes.Equal(append([]byte{7}, sent...), echoed))
}
