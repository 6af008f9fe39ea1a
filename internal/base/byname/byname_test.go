package byname

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// service is a name service that knows one name.
type service struct {
	answer atomic.Pointer[func() ([]netip.Addr, error)]
	book   *Book
}

const name = "node.wb.test"

func newService() *service {
	s := new(service)
	s.book = New(func(_ context.Context, host string) ([]netip.Addr, error) {
		if strings.TrimSuffix(host, ".") != name {
			return nil, &net.DNSError{IsNotFound: true}
		}
		return (*s.answer.Load())()
	})
	return s
}

// lead gives the name these addresses, or none. Each look-up first waits for gate, if that is set.
func (s *service) lead(gate chan struct{}, ips ...string) {
	answer := func() (addrs []netip.Addr, err error) {
		if gate != nil {
			<-gate
		}
		for _, ip := range ips {
			addrs = append(addrs, netip.MustParseAddr(ip))
		}
		if addrs == nil {
			err = &net.DNSError{Err: "no such host", Name: name, IsNotFound: true}
		}
		return addrs, err
	}
	s.answer.Store(&answer)
}

// serve starts servers at 127.0.0.1 and 127.0.0.2, which answer with their addresses, and returns the name with their port.
func serve(t *testing.T) string {
	first, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	_, port, _ := net.SplitHostPort(first.Addr().String())
	second, err := net.Listen("tcp", "127.0.0.2:"+port)
	if err != nil {
		t.Skip("no second loopback address:", err)
	}
	for ip, listener := range map[string]net.Listener{"127.0.0.1": first, "127.0.0.2": second} {
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, ip) })}
		go server.Serve(listener)
		t.Cleanup(func() { server.Close() })
	}
	return name + ":" + port
}

func reach(d *Dialer, address string) string {
	conn, err := d.DialContext(context.Background(), "tcp", address)
	if err != nil {
		return err.Error()
	}
	defer conn.Close()
	return conn.RemoteAddr().(*net.TCPAddr).IP.String()
}

func TestOnlyAnAnswerReplacesAnAnswer(t *testing.T) {
	s, address := newService(), serve(t)
	d := &Dialer{Book: s.book}
	s.lead(nil)
	require.Contains(t, reach(d, address), "no such host")
	s.lead(nil, "127.0.0.3", "127.0.0.1")
	require.Equal(t, "127.0.0.1", reach(d, address), "the first address refuses")
	s.lead(nil)
	require.Equal(t, "127.0.0.1", reach(d, address), "the name is missing")
	gate := make(chan struct{})
	s.lead(gate, "127.0.0.2")
	require.Equal(t, "127.0.0.1", reach(d, address), "the service hangs")
	close(gate)
	require.Eventually(t, func() bool { return reach(d, address) == "127.0.0.2" }, 10*time.Second, time.Millisecond)
}

func TestANameThatIsAlwaysSlowerThanADialIsReached(t *testing.T) {
	s, address := newService(), serve(t)
	d := &Dialer{Book: s.book, Dialer: net.Dialer{Timeout: 4 * grace}}
	gate := make(chan struct{})
	defer close(gate)
	s.lead(gate, "127.0.0.1")
	require.Contains(t, reach(d, address), "no answer yet")
	gate <- struct{}{} // Only the look-up whose dial has given up ever ends.
	require.Eventually(t, func() bool { return reach(d, address) == "127.0.0.1" }, 10*time.Second, time.Millisecond)
}

func TestAPoolLeavesWhatAWrongNameLedTo(t *testing.T) {
	t.Parallel()
	s, address := newService(), serve(t)
	client := http.Client{Transport: Follow{&http.Transport{DialContext: (&Dialer{Book: s.book}).DialPooled}}}
	defer client.CloseIdleConnections()
	ask := func() string {
		response, err := client.Post("http://"+address, "text/plain", strings.NewReader("a body"))
		require.NoError(t, err)
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return string(body)
	}
	s.lead(nil, "127.0.0.2")
	require.Equal(t, "127.0.0.2", ask())
	s.lead(nil, "127.0.0.1")
	require.Eventually(t, func() bool { return ask() == "127.0.0.1" }, 4*recheck, 20*time.Millisecond)
}

func TestALibraryThatTakesNoDialerOutlastsAnOutage(t *testing.T) {
	s := newService()
	lookUp := func() []string {
		found, _ := s.book.Resolver(s.book.Held).LookupHost(t.Context(), name)
		return found
	}
	s.lead(nil)
	require.Empty(t, lookUp())
	s.lead(nil, "127.0.0.1", "::1")
	require.Eventually(t, func() bool { return len(lookUp()) == 2 }, 10*time.Second, time.Millisecond)
	gate := make(chan struct{})
	defer close(gate)
	s.lead(gate)
	require.ElementsMatch(t, []string{"127.0.0.1", "::1"}, lookUp())
}
