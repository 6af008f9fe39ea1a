package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// peekedConn reads through a buffer.
type peekedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c peekedConn) Read(p []byte) (int, error) { return c.reader.Read(p) }

// dialForPages returns a client whose requests for changes get the status that the node's function gives, and no answer for 0.
func (f *fakeCluster) dialForPages(config Config, status func(*fakeNode) int) *Client {
	return f.dialWithPages(config, func(n *fakeNode) func(peekedConn) {
		code := status(n)
		return func(conn peekedConn) { answerForPages(conn, code) }
	})
}

// dialWithPages calls choose under the lock, for each connection that is no stream.
func (f *fakeCluster) dialWithPages(config Config, choose func(*fakeNode) (serve func(peekedConn))) *Client {
	config = f.complete(config)
	config.Dialer = func(_ context.Context, addr string) (net.Conn, error) {
		near, far := net.Pipe()
		f.wg.Go(func() {
			conn := peekedConn{far, bufio.NewReader(far)}
			start, _ := conn.reader.Peek(len("GET " + api.StreamPath))
			f.mu.Lock()
			n := f.nodes[slices.IndexFunc(f.nodes, func(n *fakeNode) bool { return n.addr == addr })]
			if string(start) == "GET "+api.StreamPath && n.health != killed {
				f.accept(n, conn)
				f.mu.Unlock()
				return
			}
			serve := choose(n)
			f.mu.Unlock()
			serve(conn)
		})
		return near, nil
	}
	c, err := Dial(f.t.Context(), config)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { c.Close() })
	return c
}

func answerForPages(conn peekedConn, status int) {
	defer conn.Close()
	if request, err := http.ReadRequest(conn.reader); err != nil || status == 0 {
		_, _ = io.Copy(io.Discard, conn)
	} else if _, err := io.Copy(io.Discard, request.Body); err == nil {
		body := map[int]string{
			http.StatusOK:           string(api.AppendMessage(nil, &api.ChangePage{Cursor: "next"})),
			http.StatusUnauthorized: `{"outcome":"INVALID","cause":"UNAUTHENTICATED","reason":"bad token"}`,
		}[status]
		time.Sleep(100 * time.Millisecond)
		fmt.Fprintf(conn, "HTTP/1.1 %d X\r\nConnection: close\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s", status, api.ProtobufType, len(body), body)
	}
}

// follow returns the error that keeps a consumer from getting pages for so long.
func follow(t *testing.T, c *Client, span, patience time.Duration) error {
	began := time.Now()
	for _, err := range c.Changes(within(t, span+patience), ChangeOptions{Follow: true}) {
		if err != nil || time.Since(began) > span {
			return err
		}
	}
	return nil
}

func TestAConsumerKeepsToItsGateway(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		for range 20 {
			f.addNode()
		}
		asked := 0
		c := f.dialForPages(Config{}, func(n *fakeNode) int {
			if n.id != 0 {
				return 0
			} else if asked++; asked == 3 {
				return http.StatusBadGateway
			}
			return http.StatusOK
		})
		require.NoError(t, follow(t, c, 0, time.Second))
		require.NoError(t, follow(t, c, time.Second, 10*time.Second))
	})
}

func TestAConsumerLeavesANodeThatAloneRefusesItsToken(t *testing.T) {
	for refusing := 1; refusing <= 3; refusing++ {
		onFake(t, func(t *testing.T, f *fakeCluster) {
			c := f.dialForPages(Config{}, func(n *fakeNode) int {
				if n.id < refusing {
					return http.StatusUnauthorized
				}
				return http.StatusOK
			})
			for range 10 {
				if err := follow(t, c, 0, 10*time.Second); refusing < len(f.nodes) {
					require.NoError(t, err)
				} else {
					requireCause(t, err, api.Cause_UNAUTHENTICATED)
				}
			}
		})
	}
}

func TestAConsumerOutlastsAllTheNodesThatItStartedWith(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dialForPages(Config{}, func(n *fakeNode) int {
			if n.health == killed {
				return http.StatusServiceUnavailable
			}
			return http.StatusOK
		})
		f.later(time.Second, f.addNode)
		f.wg.Go(func() {
			time.Sleep(5 * time.Second)
			for id := range 3 {
				f.fail(id, killed, 0)
			}
		})
		require.NoError(t, follow(t, c, 10*time.Second, time.Minute))
	})
}

func TestAFollowerTakesItsPagesAwayFromItsStream(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		asked := map[int]int{}
		c := f.dialForPages(Config{}, func(n *fakeNode) int {
			asked[n.id]++
			return http.StatusOK
		})
		require.NoError(t, follow(t, c, 3*time.Second, time.Second))
		f.mu.Lock()
		defer f.mu.Unlock()
		require.Len(t, asked, 2)
		require.Less(t, asked[0], 5)
	})
}

func TestAConsumerWaitsForATokenForAsLongAsRenewalFails(t *testing.T) {
	none := errors.New("no new token yet")
	for name, test := range map[string]struct {
		// The first renewal gives a bad token, and so many after it fail. The next gives a good one, if there is any.
		failures int
		good     bool
		check    func(*testing.T, error)
	}{
		"a good one comes": {5, true, func(t *testing.T, err error) { require.NoError(t, err) }},
		"none comes":       {1000, true, func(t *testing.T, err error) { require.ErrorContains(t, err, none.Error()) }},
		"all are bad":      {0, false, func(t *testing.T, err error) { requireCause(t, err, api.Cause_UNAUTHENTICATED) }},
	} {
		t.Run(name, func(t *testing.T) {
			onFake(t, func(t *testing.T, f *fakeCluster) {
				renewals, status := 0, http.StatusUnauthorized
				c := f.dialForPages(Config{RenewToken: func(context.Context) (string, error) {
					f.mu.Lock()
					defer f.mu.Unlock()
					if renewals++; renewals > 1 && renewals <= 1+test.failures {
						return "", none
					} else if renewals > 1 && test.good {
						status = http.StatusOK
					}
					return fmt.Sprint("token", renewals), nil
				}}, func(*fakeNode) int { return status })
				test.check(t, follow(t, c, 0, 30*time.Second))
			})
		})
	}
}

func TestAPageDoesNotOutwaitItsContextBehindAnothersRenewal(t *testing.T) {
	renewing, config := make(chan struct{}), Config{}
	config.RenewToken = func(ctx context.Context) (string, error) {
		close(renewing)
		<-ctx.Done()
		return "", ctx.Err()
	}
	d, first := &dialer{config: &config, renewing: make(chan struct{}, 1)}, make(chan error, 1)
	go func() {
		_, err := d.renew(t.Context(), "")
		first <- err
	}()
	<-renewing
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := d.renew(ctx, "")
	require.ErrorIs(t, err, context.Canceled)
	require.Empty(t, first, "it waited for the other renewal to time out")
}
