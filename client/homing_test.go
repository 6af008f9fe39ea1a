package client

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// farConn is a round trip away.
type farConn struct {
	net.Conn
	distance time.Duration
}

func (c farConn) Read(p []byte) (int, error) {
	defer time.Sleep(c.distance)
	return c.Conn.Read(p)
}

// regions has three zones of some nodes each. Zone 1 is at home, and zone 2 is the next nearest.
type regions struct {
	*fakeCluster
	*testing.T
	client *Client
}

func inRegions(t *testing.T, nodesEach int, test func(regions)) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		f.with(func() {
			for len(f.nodes) < 3*nodesEach {
				f.addNode()
			}
		})
		config.Addrs = []string{f.nodes[0].addr}
		config = f.complete(config)
		direct := config.Dialer
		config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
			zone := slices.IndexFunc(f.nodes, func(n *fakeNode) bool { return n.addr == addr }) % 3
			distance := []time.Duration{25 * time.Millisecond, time.Millisecond, 12 * time.Millisecond}[zone]
			time.Sleep(distance)
			conn, err := direct(ctx, addr)
			return farConn{conn, distance}, err
		}
		c, err := Dial(t.Context(), config)
		require.NoError(t, err)
		defer c.Close()
		time.Sleep(3 * time.Second)
		r := regions{f, t, c}
		require.Equal(t, 1, r.zoneInUse())
		test(r)
	})
}

// zoneInUse is where a stale read goes, which for a scanner is where everything does.
func (r regions) zoneInUse() (zone int) {
	r.with(func() {
		r.answer = func(n *fakeNode, request *api.Request) *api.Response {
			if request.GetRecord().GetMaxStaleMillis() != 1500 || n.health != healthy {
				return nil
			}
			zone = n.id % 3
			return &api.Response{Response: &api.Response_Record{Record: &api.Record{}}}
		}
	})
	_, err := r.client.MaxStale(1500*time.Millisecond).Get(within(r.T, 10*time.Second), key)
	require.NoError(r.T, err)
	return zone
}

func TestAClientAtHomeLooksNoFurther(t *testing.T) {
	inRegions(t, 2, func(r regions) {
		dialled, pinged := r.count(dials), r.count(pings)
		time.Sleep(3 * time.Hour)
		require.Equal(r.T, [2]int{dialled, pinged}, [2]int{r.count(dials), r.count(pings)})
	})
}

func TestABrokenConnectionIsNoReasonToLeave(t *testing.T) {
	for _, nodesEach := range []int{1, 3} {
		inRegions(t, nodesEach, func(r regions) {
			for range 5 {
				r.with(func() {
					for id := 1; id < len(r.nodes); id += 3 {
						for conn := range r.nodes[id].conns {
							conn.Close()
						}
					}
				})
				time.Sleep(50 * time.Millisecond)
				require.Equal(r.T, 1, r.zoneInUse())
				time.Sleep(time.Minute)
			}
		})
	}
}

func TestAClientGoesHomeAfterTrouble(t *testing.T) {
	for _, how := range []health{killed, paused, isolated} {
		inRegions(t, 2, func(r regions) {
			r.fail(1, how, 0)
			r.fail(4, how, 0)
			require.NotEqual(r.T, 1, r.zoneInUse())
			for range 10 {
				time.Sleep(time.Second)
				r.zoneInUse()
			}
			require.Equal(r.T, 2, r.zoneInUse(), "the next nearest")
			time.Sleep(10 * time.Minute)
			require.Less(r.T, r.count(dials), 100)
			r.with(func() { r.nodes[1].health, r.nodes[4].health = healthy, healthy })
			time.Sleep(40 * time.Second)
			require.Equal(r.T, 1, r.zoneInUse())
			issue(r.Context(), r.client, key, "home").applied(r.T)
		})
	}
}

// A hub server's only busy connections may all be far away.
func TestTroubleElsewhereDrawsNoClientAway(t *testing.T) {
	inRegions(t, 1, func(r regions) {
		r.with(func() { r.owners[0], r.terms[0] = 2, 2 })
		for i := range 1000 {
			if issue(r.Context(), r.client, key, "a").applied(r.T); i == 300 {
				r.fail(0, killed, 0)
			}
		}
		require.Equal(r.T, 1, r.zoneInUse())
	})
}
