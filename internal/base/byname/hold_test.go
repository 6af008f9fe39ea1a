package byname

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAHeldAddressComesFirstIfItsNameOnceLedThere(t *testing.T) {
	s := newService()
	tries := func(ips ...string) {
		var want []netip.Addr
		for _, ip := range ips {
			want = append(want, netip.MustParseAddr(ip))
		}
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			known := s.book.ask(name, 0)
			require.Equal(c, want, known.toTry())
		}, time.Minute, time.Millisecond)
	}
	s.lead(nil, "127.0.0.1")
	tries("127.0.0.1")
	link, end := context.WithCancel(t.Context())
	s.book.Hold(link, name+":1", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	s.book.Hold(t.Context(), name+":1", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 6)})
	s.lead(nil, "127.0.0.2")
	tries("127.0.0.1", "127.0.0.2")
	end()
	tries("127.0.0.2")
	require.Empty(t, s.book.Held())
}
