package peer

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// cuttable is a listener whose sockets can be made to drop all that reaches
// them, unanswered, as a cut network does.
type cuttable struct {
	*net.TCPListener
	mu      sync.Mutex
	sockets []syscall.Conn
}

func (c *cuttable) install(n *node) {
	c.TCPListener = n.server.Listener.(*net.TCPListener)
	c.sockets = []syscall.Conn{c.TCPListener}
	n.server.Listener = c
}

func (c *cuttable) Accept() (net.Conn, error) {
	conn, err := c.AcceptTCP()
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sockets = append(c.sockets, conn)
	return conn, nil
}

func (c *cuttable) setCut(t testing.TB, cut bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	keep := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 30}
	if cut {
		keep.K = 0
	}
	for _, socket := range c.sockets {
		raw, err := socket.SyscallConn()
		require.NoError(t, err)
		raw.Control(func(fd uintptr) {
			program := &unix.SockFprog{Len: 1, Filter: &keep}
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program)
		})
		if errors.Is(err, unix.EPERM) && os.Getenv("CI") != "true" {
			t.Skip("this kernel lets only root filter a TCP socket")
		}
		require.NoError(t, err)
	}
}

// cutAndHeal cuts a busy link for as long as outage runs. It returns when the
// first packet to get through had been sent, and when it came, after the heal.
func cutAndHeal(t testing.TB, outage func(sender *node)) (sent, came time.Duration) {
	var w network
	var listener cuttable
	a, b := w.start(t, 1), w.start(t, 2, listener.install)
	defer a.stop()
	connect(t, a, b)
	listener.setCut(t, true)
	cut := time.Now()
	sendSteadily(t, a, 2, func() uint64 { return uint64(time.Since(cut)) })
	outage(a)
	listener.setCut(t, false)
	healed := time.Since(cut)

	sent = time.Duration(binary.BigEndian.Uint64(await(t, b.packets)))
	require.Empty(t, a.gone, "silence is not death")
	return sent - healed, time.Since(cut) - healed
}

func TestSilentCutHealsWithoutABacklog(t *testing.T) {
	t.Parallel()
	sent, _ := cutAndHeal(t, func(sender *node) {
		// Left to TCP, the packets would all wait in the kernel and the queue.
		eventually(t, func() bool { return sender.Stats().DroppedUnreachable > 0 })
		require.Less(t, sender.Stats().BytesSent, uint64(maxQueued))
		require.Zero(t, sender.Stats().DroppedFull)
	})
	require.GreaterOrEqual(t, sent, -timeout.Silence-timeout.Heartbeat)
}

func TestSilentMachineIsReported(t *testing.T) {
	t.Parallel()
	cutAndHeal(t, func(sender *node) {
		eventually(t, func() bool { return sender.silences.Load() > 0 })
	})
}

// BenchmarkHeal times the first packet after cuts of 0.1 to 4 seconds.
func BenchmarkHeal(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	reportDelays(b, func(t testing.TB) time.Duration {
		_, came := cutAndHeal(t, func(*node) {
			time.Sleep(time.Duration(100+random.IntN(3900)) * time.Millisecond)
		})
		return came
	})
}

// BenchmarkDroppedSYN times a dial whose first SYN gets no answer, as at a port that is just closing.
func BenchmarkDroppedSYN(b *testing.B) {
	reportDelays(b, func(t testing.TB) time.Duration {
		var w network
		var listener cuttable
		a, _ := w.start(t, 1), w.start(t, 2, listener.install)
		listener.setCut(t, true)
		began, dialled := time.Now(), make(chan error)
		go func() {
			conn, err := a.connect(t.Context(), listener.Addr().String(), timeout.Dial)
			if err == nil {
				abort(conn)
			}
			dialled <- err
		}()
		time.Sleep(5 * time.Millisecond)
		listener.setCut(t, false)
		require.NoError(t, await(t, dialled))
		return time.Since(began)
	})
}
