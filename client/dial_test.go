package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// farAway returns a dialer whose connections take a round trip to open, and as long to bring each answer.
func (f *fakeCluster) farAway(roundTrip time.Duration) func(context.Context, string) (net.Conn, error) {
	type packet struct {
		due  time.Time
		data []byte
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		time.Sleep(roundTrip)
		conn, err := f.connect(ctx, addr)
		if err != nil {
			return nil, err
		}
		late, writer := net.Pipe()
		packets := make(chan packet, 1000)
		f.wg.Go(func() {
			defer close(packets)
			for {
				data := make([]byte, 4096)
				n, err := conn.Read(data)
				if err != nil {
					return
				}
				packets <- packet{time.Now().Add(roundTrip), data[:n]}
			}
		})
		f.wg.Go(func() {
			defer writer.Close()
			for p := range packets {
				time.Sleep(time.Until(p.due))
				_, _ = writer.Write(p.data) // The client may have left.
			}
		})
		return splitConn{Conn: late, out: conn}, nil
	}
}

// splitConn reads from one connection and writes to another.
type splitConn struct {
	net.Conn
	out net.Conn
}

func (c splitConn) Write(data []byte) (int, error) { return c.out.Write(data) }

func (c splitConn) Close() error {
	c.out.Close()
	return c.Conn.Close()
}

func TestAClientConnectsOverARoundTripOfSeconds(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		const roundTrip = 3 * time.Second
		f.with(func() {
			for _, n := range f.nodes {
				n.handshake = roundTrip // for TLS
			}
		})
		config = f.complete(config)
		config.Dialer = f.farAway(roundTrip)
		c, err := Dial(within(t, 5*roundTrip), config)
		require.NoError(t, err)
		defer c.Close()
		require.Less(t, issue(t.Context(), c, key, "a").applied(t).took, 2*roundTrip)
	})
}
