package client

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANewClientThatFirstMeetsAStrangerSendsItNothing(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		var first sync.Once
		var stranger *fakeNode
		config.Addrs = []string{"n0:7400", "n1:7400", "n2:7400"}
		config = f.complete(config)
		config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
			first.Do(func() {
				f.with(func() {
					stranger = f.nodes[addr[1]-'0']
					stranger.cluster = "theirs"
					f.handOver(stranger.id, (stranger.id+1)%3)
				})
			})
			return f.connect(ctx, addr)
		}
		c, err := New(config)
		require.NoError(t, err)
		defer c.Close()
		write := issue(t.Context(), c, key, "a")
		time.Sleep(time.Minute)
		require.ErrorContains(t, c.Trouble(), "more than one cluster")

		// It does not forget that when only the stranger answers.
		only := func(strange bool) {
			f.with(func() {
				for _, n := range f.nodes {
					if n.health = killed; (n == stranger) == strange {
						n.health = healthy
					}
				}
			})
		}
		only(true)
		time.Sleep(time.Minute)
		require.Zero(t, f.count(writes))
		only(false)
		write.applied(t)
	})
}
