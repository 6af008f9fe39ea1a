package conformance

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func init() { wayCases = append(wayCases, testCase{"dark-machines", time.Hour, darkMachines}) }

// machine passes connections on to a proxy, until it loses its power.
type machine struct {
	mu      sync.Mutex
	sockets []syscall.Conn
}

func newMachine(t *testing.T, proxy string) (m *machine, address string) {
	// With Multipath TCP, which Go's listeners use by default, a socket takes no filter.
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	m = &machine{sockets: []syscall.Conn{listener.(syscall.Conn)}}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			m.mu.Lock()
			m.sockets = append(m.sockets, conn.(syscall.Conn))
			m.mu.Unlock()
			go passOn(t, conn, proxy)
		}
	}()
	return m, listener.Addr().String()
}

func passOn(t *testing.T, conn net.Conn, proxy string) {
	defer conn.Close()
	onward, err := net.Dial("tcp", proxy)
	if err != nil {
		return
	}
	defer onward.Close()
	ended := make(chan struct{}, 2)
	for _, way := range [][2]net.Conn{{conn, onward}, {onward, conn}} {
		go func() {
			_, _ = io.Copy(way[0], way[1])
			ended <- struct{}{}
		}()
	}
	select {
	case <-ended:
	case <-t.Context().Done():
	}
}

// darken has the kernel drop all that comes for the machine, dials too.
func (m *machine) darken(t *testing.T) {
	m.mu.Lock()
	defer m.mu.Unlock()
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	for _, socket := range m.sockets {
		raw, err := socket.SyscallConn()
		require.NoError(t, err)
		_ = raw.Control(func(fd uintptr) { // It fails for a connection that has ended.
			require.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
		})
	}
}

// darkMachines cuts the power of the machine that the device is connected to, while two more of its addresses are dark.
// A library that only waits for 10 s of silence is never quicker than that. A busy machine may delay any, so there are three cuts.
func darkMachines(t *testing.T, r *rig) {
	const addresses, darkAtFirst, cuts, silence = 8, 2, 3, 10 * time.Second
	machines, urls := map[string]*machine{}, []string{}
	for n := range addresses {
		m, address := newMachine(t, r.network.proxies[n%len(r.network.proxies)].Listener.Addr().String())
		if machines[address], urls = m, append(urls, "https://"+address); n < darkAtFirst {
			m.darken(t)
		}
	}
	var inUse atomic.Value
	r.network.change(func() {
		r.network.meddle = func(_ http.ResponseWriter, request *http.Request) bool {
			if request.Method == http.MethodPost {
				inUse.Store(request.Host)
			}
			return false
		}
	})
	d := r.start(object{"nodes": urls, "timeout_ms": patience.Milliseconds()})
	events, quickest := []string{"first"}, patience
	requireApplied(t, d.write(parcel, collect("first")...), collected(1)...)
	for n := 0; n < cuts && quickest >= silence; n++ {
		machines[inUse.Load().(string)].darken(t)
		began := time.Now()
		events = append(events, fmt.Sprint("after cut ", n))
		requireApplied(t, d.write(parcel, collect(events[n+1])...), collected(n+2)...)
		quickest = time.Since(began)
		t.Log("the write took", quickest)
	}
	require.Less(t, quickest, silence)
	r.requireStored(parcel, events...)
}
