package peer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/verify/drill/rig"
)

const patience = 30 * time.Second

func TestMain(m *testing.M) {
	if os.Getenv(victimVariable) != "" {
		runVictim()
	}
	rig.IsolateTests()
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
	silences atomic.Int64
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

func (n *node) Silent(cluster.NodeID) { n.silences.Add(1) }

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

// connect sends until a packet gets through, since one may go stale on a slow
// machine before the first dial is done.
func connect(t testing.TB, from, to *node) {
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
	connect(t, a, b)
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
	connect(t, sender, middle)
	connect(t, middle, receiver)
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
	go conn.Write(sent)
	echoed, err := io.ReadAll(io.LimitReader(conn, int64(1+len(sent))))
	require.NoError(t, err)
	require.True(t, bytes.Equal(append([]byte{7}, sent...), echoed))
}

func TestSilentStreamFailsAtBothEnds(t *testing.T) {
	var w network
	impatient := func(n *node) { n.streamIdle = 50 * time.Millisecond }
	ends := map[*node]cluster.NodeID{w.start(t, 1, impatient): 2, w.start(t, 2): 1}
	for from, to := range ends {
		conn, err := from.OpenStream(context.Background(), to)
		require.NoError(t, err)
		_, err = io.ReadAll(conn)
		require.Equal(t, to == 2, os.IsTimeout(err), "only the impatient end times out: %v", err)
		conn.Close()
	}
}

func TestUnreadStreamFailsItsWriter(t *testing.T) {
	var w network
	a := w.start(t, 1, func(n *node) { n.streamIdle = 50 * time.Millisecond })
	w.start(t, 2)
	conn, err := a.OpenStream(context.Background(), 2)
	require.NoError(t, err)
	for block := make([]byte, 1<<20); err == nil; {
		_, err = conn.Write(block)
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestUnusedLinkClosesQuietly(t *testing.T) {
	var w network
	a := w.start(t, 1, func(n *node) { n.unusedAfter = 50 * time.Millisecond })
	b := w.start(t, 2)
	for range 2 {
		connect(t, a, b)
		eventually(t, func() bool { return !a.inUse(2) })
	}
	require.GreaterOrEqual(t, a.Stats().Connects, uint64(2))
	require.Zero(t, b.Stats().Connects, "the receiver had no cause to probe")
	require.Empty(t, a.gone)
	require.Empty(t, b.gone)
}

func TestTwoNodesShareOneLink(t *testing.T) {
	var w network
	a, b := w.start(t, 1), w.start(t, 2)
	connect(t, b, a)
	connect(t, a, b)
	require.Zero(t, a.Stats().Connects)

	a.HangUp(2)
	eventually(t, func() bool { return a.Stats().Connects+b.Stats().Connects > 1 })
	a.stop()
	require.EqualValues(t, 1, await(t, b.gone))
}

func TestNodesThatBothDialLoseNothingOnTheirWayToOneLink(t *testing.T) {
	for range 20 {
		var w network
		a, b := w.start(t, 1), w.start(t, 2)
		for number := range uint64(20) {
			a.Send(2, numberedPacket(number, 100))
			b.Send(1, numberedPacket(number, 100))
			require.Equal(t, number, binary.BigEndian.Uint64(await(t, a.packets)))
			require.Equal(t, number, binary.BigEndian.Uint64(await(t, b.packets)))
		}
		require.Equal(t, a.hearsOn(2).conn.LocalAddr().String(), b.hearsOn(1).conn.RemoteAddr().String())
		a.stop()
		b.stop()
	}
}

func (n *node) hearsOn(from cluster.NodeID) *link {
	n.mu.Lock()
	defer n.mu.Unlock()
	if in := n.mu.inbound[from]; in != nil {
		return in.newest
	}
	return nil
}

func (n *node) inUse(to cluster.NodeID) bool {
	o := n.outboundTo(to)
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.mu.running
}

// breakLink resets the connection on which n hears from a node.
func (n *node) breakLink(from cluster.NodeID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	abort(n.mu.inbound[from].newest.conn.Conn)
}

func numberedPacket(number uint64, size int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, size), number)[:size]
}

// sendSteadily sends numbered packets until the test ends.
func sendSteadily(t testing.TB, from *node, to cluster.NodeID, number func() uint64) {
	var sender sync.WaitGroup
	sender.Go(func() {
		for t.Context().Err() == nil {
			for range 10 {
				from.Send(to, numberedPacket(number(), 500))
			}
			time.Sleep(time.Millisecond)
		}
	})
	t.Cleanup(sender.Wait)
}

func TestOrderHoldsAcrossBrokenLinks(t *testing.T) {
	var w network
	a, b := w.start(t, 1), w.start(t, 2)
	var sent, last uint64
	sendSteadily(t, a, 2, func() uint64 { sent++; return sent })
	for range 5 {
		for range 55 {
			number := binary.BigEndian.Uint64(await(t, b.packets))
			require.Greater(t, number, last)
			last = number
		}
		// The old connection's reader is still blocked when the next arrives.
		connects := a.Stats().Connects
		eventually(t, func() bool {
			b.breakLink(1)
			return a.Stats().Connects > connects
		})
	}
	require.Empty(t, a.gone)
	require.Empty(t, b.gone)
}

func TestSlowReceiverKeepsItsLink(t *testing.T) {
	t.Parallel()
	var w network
	a, b := w.start(t, 1), w.start(t, 2)
	connect(t, a, b)
	var accepted []uint64
	// The receiver takes nothing for several times the silence allowed.
	for number, end := uint64(0), time.Now().Add(4*timeout.Silence); time.Now().Before(end) || a.Stats().DroppedFull == 0; number++ {
		dropped := a.Stats().DroppedFull
		a.Send(2, numberedPacket(number, 200<<10))
		if a.Stats().DroppedFull == dropped {
			accepted = append(accepted, number)
		}
		time.Sleep(2 * time.Millisecond)
	}
	for _, number := range accepted {
		require.Equal(t, number, binary.BigEndian.Uint64(await(t, b.packets)))
	}
	require.EqualValues(t, 1, a.Stats().Connects)
	require.Zero(t, a.silences.Load())
}

func TestNothingStaleAfterAnOutage(t *testing.T) {
	t.Parallel()
	var w network
	a, b := w.start(t, 1), w.start(t, 2)
	connect(t, a, b)
	b.stop()
	await(t, a.gone)
	a.Send(2, []byte("stale"))
	a.Send(3, []byte("for a node without an address"))
	eventually(t, func() bool { return !a.inUse(2) && !a.inUse(3) })
	require.EqualValues(t, 2, a.Stats().DroppedUnreachable)
	require.Empty(t, a.gone, "one break is one Gone")

	b = w.start(t, 2)
	connect(t, a, b)
	require.EqualValues(t, 1, b.Stats().PacketsReceived)
}

// Small packets run the receiver's kernel out of memory before its window shuts.
func TestSlowReceiverKeepsItsLinkUnderATrickle(t *testing.T) {
	t.Parallel()
	var w network
	a, b := w.start(t, 1), w.start(t, 2)
	connect(t, a, b)
	var sent uint64
	for end := time.Now().Add(6 * timeout.Silence); time.Now().Before(end); sent++ {
		a.Send(2, numberedPacket(sent, 200))
		time.Sleep(100 * time.Microsecond)
	}
	for number := range sent {
		require.Equal(t, number, binary.BigEndian.Uint64(await(t, b.packets)))
	}
	require.EqualValues(t, 1, a.Stats().Connects)
}

// A node that was paused may find a packet on an old link only after it has begun on a newer one.
func TestAnOldLinkDeliversNothingAfterANewer(t *testing.T) {
	var w network
	a := w.start(t, 1)
	open := func(dialed bool) (*link, net.Conn) {
		near, far := net.Pipe()
		return a.newLink(a.trust(2), linkName{node: 2}, &idleConn{Conn: near, in: near, limit: patience}, dialed), far
	}
	send := func(to net.Conn, text string) {
		out := bufio.NewWriter(to)
		writeFrame(out, []byte(text))
		require.NoError(t, out.Flush())
	}
	older, toOlder := open(true)
	newer, toNewer := open(false)
	a.spawn(func() { a.receive(newer) })
	send(toNewer, "second")
	require.Equal(t, "second", string(await(t, a.packets)))

	ended := make(chan struct{})
	a.spawn(func() { a.receive(older); close(ended) })
	send(toOlder, "first")
	await(t, older.ctx.Done())
	toNewer.Close()
	select {
	case packet := <-a.packets:
		t.Errorf("%q came out of order", packet)
	case <-ended:
	}
}
