package client

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// slowUplink takes perKiB to send each KiB.
type slowUplink struct {
	net.Conn
	perKiB time.Duration
	closed <-chan struct{}
	close  context.CancelFunc
}

func (c slowUplink) Write(p []byte) (int, error) {
	select {
	case <-time.After(time.Duration(len(p)>>10) * c.perKiB):
	case <-c.closed:
	}
	return c.Conn.Write(p)
}

func (c slowUplink) Close() error {
	defer c.close()
	return c.Conn.Close()
}

func dialSlowly(t *testing.T, f *fakeCluster, perKiB time.Duration) *Client {
	config := f.complete(Config{})
	config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := f.connect(ctx, addr)
		open, close := context.WithCancel(context.Background())
		return slowUplink{conn, perKiB, open.Done(), close}, err
	}
	c, err := Dial(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

var largeEvent = strings.Repeat("x", api.MaxEventSize)

func TestALargeWriteGetsThroughASlowLink(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := dialSlowly(t, f, 80*time.Millisecond) // 100 kbit/s
		_, err := c.Write(within(t, 2*time.Minute), key, Append("log", largeEvent))
		require.NoError(t, err)
	})
}

func TestAFullConnectionHoldsWritesBack(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := dialSlowly(t, f, 10*time.Microsecond)
		writes := make([]*future, 3*maxUnsent/len(largeEvent))
		for i := range writes {
			writes[i] = issue(t.Context(), c, key, largeEvent)
		}
		for _, w := range writes {
			require.Equal(t, 1, w.applied(t).receipt.Attempts)
		}
	})
}

func TestALateRefusalCausesNoResend(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		tap := newTap()
		c := f.dial(Config{Tap: tap})
		f.fail(1, killed, 2*time.Second)
		w := issue(t.Context(), c, keyOn(1), "a")
		time.Sleep(100 * time.Millisecond)
		tap.link().Break()
		time.Sleep(time.Second)
		f.with(func() {
			first, second := f.waiting[0], f.waiting[1]
			first.out = second.out
			f.reply(first, refusal(api.Cause_TIMED_OUT))
		})
		require.Equal(t, 2, w.applied(t).receipt.Attempts)
	})
}
