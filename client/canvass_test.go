package client

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/session"
)

// withStranger gives the first node's address to another cluster, which answers sooner than the client's own.
func withStranger(f *fakeCluster, config Config, prefix string) Config {
	f.with(func() {
		f.nodes[0].cluster, f.nodes[0].listsNothing = "theirs", true
		f.nodes[1].handshake, f.nodes[2].handshake = 600*time.Millisecond, 600*time.Millisecond
		f.handOver(0, 1)
	})
	config.Addrs = []string{prefix + "n0:7400", prefix + "n1:7400", prefix + "n2:7400"}
	config = f.complete(config)
	config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
		return f.connect(ctx, strings.TrimPrefix(addr, prefix))
	}
	return config
}

func clusterOf(c *Client) string {
	c.driver.lock()
	defer c.driver.unlock()
	cluster, _ := c.driver.session.Addrs()
	return cluster
}

func TestANewClientTakesTheClusterThatListsItsAddresses(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		config = withStranger(f, config, "")
		for range 20 {
			c, err := New(config)
			require.NoError(t, err)
			defer c.Close()
			_ = c.Connect(within(t, 300*time.Millisecond)) // A caller that gives up must not end the canvass.
			require.NoError(t, c.Connect(within(t, time.Minute)))
			require.Equal(t, f.nodes[1].cluster, clusterOf(c))
		}
	})
}

func TestANewClientSendsNothingWhileItsGatewaysLeadToTwoClusters(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		c, err := New(withStranger(f, config, "gateway-"))
		require.NoError(t, err)
		defer c.Close()
		write := issue(t.Context(), c, key, "a")
		time.Sleep(time.Minute)
		require.ErrorContains(t, c.Trouble(), "more than one cluster")

		// It does not forget that when only the stranger answers.
		f.with(func() { f.nodes[1].health, f.nodes[2].health = killed, killed })
		time.Sleep(time.Minute)
		require.Zero(t, f.count(writes))
		f.with(func() { f.nodes[0].health, f.nodes[1].health, f.nodes[2].health = killed, healthy, healthy })
		write.applied(t)
	})
}

func TestANewClientAsksNamelessGatewaysAboutAStranger(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		config = withStranger(f, config, "gateway-")
		f.with(func() { f.nodes[1].nameless, f.nodes[2].nameless = true, true })
		var c *Client
		for range 60 {
			var err error
			c, err = New(config)
			require.NoError(t, err)
			defer c.Close()
			require.NoError(t, c.Connect(within(t, time.Minute)))
			require.NotEqual(t, "theirs", clusterOf(c))
		}
		named := &session.Dial{Cluster: "theirs", Compared: config.Addrs}
		require.ErrorContains(t, c.driver.canvass(t.Context(), named, 0), "more than one cluster")
		named.Cluster = f.nodes[1].cluster
		require.NoError(t, c.driver.canvass(t.Context(), named, 0), "the gateways must bear out their own cluster's name")
	})
}

// The first node is an old machine. A hub server has a connection to it from before the recovery.
func TestAClientThatHasSeenARecoveryLeavesTheOldMachines(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		f.with(func() {
			for _, n := range f.nodes {
				n.lineage = "founded"
			}
		})
		config.Addrs = allNodes
		c := f.dial(config)
		for node := range 3 {
			issue(t.Context(), c, keyOn(uint32(node)), "before").applied(t)
		}
		f.with(func() { f.nodes[1].lineage, f.nodes[2].lineage = "founded, recovered", "founded, recovered" })
		set := func(how health, nodes ...int) {
			for _, node := range nodes {
				f.fail(node, how, time.Hour)
			}
		}
		set(killed, 1, 2)
		set(healthy, 1, 2)
		if !config.Direct {
			set(killed, 0) // A scanner's one connection must go to the recovered side.
		}
		for range 20 {
			issue(t.Context(), c, keyOn(1), "after").applied(t)
			time.Sleep(time.Second)
		}

		set(healthy, 0)
		set(killed, 1, 2)
		_, err := c.Get(within(t, 30*time.Second), keyOn(0))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		set(healthy, 1, 2)
		_, err = c.Get(within(t, 5*time.Minute), keyOn(0))
		require.NoError(t, err)
	})
}

// Pages go over HTTP, and may be asked for before the client has any stream.
func TestANewClientTakesNoPageFromAStranger(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c, err := New(withStranger(f, Config{}, ""))
		require.NoError(t, err)
		defer c.Close()
		source := newPageSource(c, nil)
		answer := func(addr string, header http.Header) (*http.Request, error) {
			request := &http.Request{Host: addr, Header: http.Header{}}
			return request, source.aim(request)(t.Context(), &http.Response{Header: header})
		}
		_, err = answer("n0:7400", http.Header{api.ClusterHeader: {"theirs"}})
		require.ErrorContains(t, err, "more than one cluster")
		_, err = answer("n1:7400", http.Header{
			api.ClusterHeader: {"ours"}, api.ListedHeader: {"true"}, api.LineageHeader: {"recovered"},
		})
		require.NoError(t, err)
		next, _ := answer("n0:7400", nil)
		require.Equal(t, "ours", next.Header.Get(api.ClusterHeader))
		require.Equal(t, "recovered", next.Header.Get(api.LineageHeader))
	})
}
