package peer

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// victimVariable makes the test binary node 2, and gives node 1's address.
const victimVariable = "WAYBILL_PEER_VICTIM"

// victim answers every packet, to node 1.
type victim struct{ *Links }

func (v *victim) Received(_ cluster.NodeID, packet []byte) { v.Send(1, packet) }
func (v *victim) Silent(cluster.NodeID)                    {}
func (v *victim) Gone(cluster.NodeID)                      {}
func (v *victim) Stream(cluster.NodeID, net.Conn)          {}

func runVictim() {
	v := &victim{}
	address := func(cluster.NodeID) (string, bool) { return os.Getenv(victimVariable), true }
	v.Links = New(Config{Cluster: "test", Self: 2, Address: address, Handler: v})
	mux := http.NewServeMux()
	v.Register(mux)
	fmt.Println(httptest.NewServer(mux).Listener.Addr())
	io.Copy(io.Discard, os.Stdin) // ends with the parent, at the latest
	os.Exit(1)
}

// killIdleNode returns how long it takes for a node that only sends to the
// victim, and one that only hears from it, to both learn of its death.
func killIdleNode(t testing.TB) time.Duration {
	var w network
	receiver, sender := w.start(t, 1), w.start(t, 3)
	process := exec.Command(os.Args[0])
	process.Env = append(os.Environ(), victimVariable+"="+receiver.server.Listener.Addr().String())
	_, err := process.StdinPipe()
	require.NoError(t, err)
	out, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	defer process.Wait()
	defer process.Process.Kill()

	address, err := bufio.NewReader(out).ReadString('\n')
	require.NoError(t, err)
	w.addresses.Store(cluster.NodeID(2), strings.TrimSpace(address))
	eventually(t, func() bool {
		sender.Send(2, []byte("hello"))
		return receiver.Stats().PacketsReceived > 0
	})
	go func() {
		for {
			select {
			case <-receiver.packets:
			case <-receiver.stopping:
				return
			}
		}
	}()

	killed := time.Now()
	require.NoError(t, process.Process.Kill())
	require.EqualValues(t, 2, await(t, sender.gone))
	require.EqualValues(t, 2, await(t, receiver.gone))
	return time.Since(killed)
}

func TestKilledNodeIsGone(t *testing.T) {
	for range 10 {
		killIdleNode(t)
	}
}

func BenchmarkGone(b *testing.B) {
	reportDelays(b, killIdleNode)
}

func reportDelays(b *testing.B, measure func(testing.TB) time.Duration) {
	var total, worst time.Duration
	for b.Loop() {
		delay := measure(b)
		total, worst = total+delay, max(worst, delay)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(total.Seconds()*1000/float64(b.N), "mean-ms")
	b.ReportMetric(worst.Seconds()*1000, "max-ms")
}
