package session

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// hubInAnOutage returns a hub server that has lost its connection, and has writes for nine owners.
func hubInAnOutage(t *testing.T) (*Session, *void) {
	const nodes, writes = 9, 100
	shards := &api.ShardMap{Shards: nodes}
	for id := uint32(1); id <= nodes; id++ {
		shards.Nodes = append(shards.Nodes, &api.NodeAddress{Id: id, Address: fmt.Sprint("n", id)})
		shards.Owners, shards.Terms = append(shards.Owners, id), append(shards.Terms, 1)
	}
	host := &void{}
	s := New(Config{Name: "hub", Addrs: []string{"n1"}, Direct: true, MaxInFlight: 256, MaxQueued: 256, Rand: rand.New(rand.NewPCG(1, 2))}, host)
	first := &Call{Kind: Map}
	require.NoError(t, s.Submit(1, first))
	link := s.Dialled(1, host.dial, host, 0)
	s.Received(1, link, &api.Response{Tag: first.Request.Tag, Now: epoch, Response: &api.Response_Map{Map: shards}})
	s.Broke(1, link, io.EOF)
	for i := range writes {
		w := new(Call)
		w.Init(Write, "", 0, 0, fmt.Sprint("key", i), nil)
		require.NoError(t, s.Submit(time.Second, w))
	}
	return s, host
}

func TestAHubServerDialsNoMoreOwnersThanItHasConnections(t *testing.T) {
	s, host := hubInAnOutage(t)
	require.Len(t, s.links.pending, 1, "any node will do at first")

	link := s.Dialled(time.Second, host.dial, host, 0)
	require.Nil(t, s.stalled.first())
	require.NotNil(t, link.out.first, "the backlog does not wait for its owners")
	require.Len(t, s.links.pending, 1)

	s.Dialled(time.Second, host.dial, host, 0)
	for i := range 100 {
		w := new(Call)
		w.Init(Write, "", 0, 0, fmt.Sprint("later", i), nil)
		require.NoError(t, s.Submit(time.Second, w))
	}
	require.Len(t, s.links.pending, 2)
}

func TestAHubServerDialsForAsLongAsItsCallsWait(t *testing.T) {
	s, host := hubInAnOutage(t)
	for now := time.Second; now < time.Minute; now += 2 * maxBackoff {
		failed := host.dial
		s.DialFailed(now, failed, io.EOF)
		s.Tick(now + 3*maxBackoff/2)
		require.NotSame(t, failed, host.dial)
	}
}

func TestAfterALongOutageAHubServerWaitsForANodeAndThenLetsOthersConnect(t *testing.T) {
	for _, took := range []time.Duration{time.Millisecond, time.Second} {
		letsOthersConnect(t, took)
	}
}

func letsOthersConnect(t *testing.T, took time.Duration) {
	s, host := hubInAnOutage(t)
	now := time.Second
	for range eagerDials {
		require.False(t, host.dial.Patient, "another node may be serving")
		s.DialFailed(now, host.dial, io.EOF)
	}
	now += maxBackoff
	s.Tick(now)
	require.True(t, host.dial.Patient)

	s.Dialled(now+took, host.dial, host, 0)
	require.Equal(t, leastWindow, s.window.size(now+took))
	owner := choose(s.cluster.nodes, s.config.Rand, now, func(n *node) bool { return n.link == nil && n.failures == 0 })
	s.links.dialOwner(owner, now+took+5900*time.Millisecond)
	require.Empty(t, s.links.pending)
	s.links.dialOwner(owner, now+took+10*time.Second)
	require.Len(t, s.links.pending, 1)
}

func TestAHubServerStopsForwardingThroughANodeThatStaysBehind(t *testing.T) {
	s, host := hubInAnOutage(t)
	link := s.Dialled(time.Second, host.dial, host, 0)
	s.links.ownersAt = s.now + firstConnections
	s.cut(link)
	require.Greater(t, s.links.ownersAt, s.now, "a node that has just started is always behind")
	s.now += firstConnections / 2
	s.cut(link)
	require.Equal(t, s.now, s.links.ownersAt)
}

// A node that turns calls away, as a slow one does, makes its zone look worse than one that has gone silent.
func TestAHubServerForwardsThroughANodeThatHasJustAnswered(t *testing.T) {
	const cut, found = time.Second, 1800 * time.Millisecond
	host := &void{}
	ls := links{host: host, rand: rand.New(rand.NewPCG(1, 2))}
	var nodes []*node
	for i := range 30 {
		n := &node{zone: fmt.Sprint(i % 3)}
		n.link = &Link{conn: host, node: n}
		nodes, ls.open = append(nodes, n), append(ls.open, n.link)
		ls.served(n.link, cut)
	}
	for _, slow := range nodes[1:3] {
		ls.leave(nodes, slow.link, true, false, cut)
	}
	ls.served(nodes[4].link, found-100*time.Millisecond)
	ls.close(nodes[0].link)
	ls.failed(nodes[0], found)

	link, _ := ls.forwarder(nodes, nil, found)
	require.Same(t, nodes[4].link, link)
}

// hubAmidSilence returns a hub server whose three dials have had no answer for seconds.
func hubAmidSilence(t *testing.T) (s *Session, host *void, now time.Duration) {
	s, host = hubInAnOutage(t)
	for now = time.Second; len(s.links.pending) < eagerDials; now += firstBackoff {
		s.Tick(now)
	}
	return s, host, now + 3*time.Second
}

func TestDialsThatPiledUpInASilentOutageCostOneHandshake(t *testing.T) {
	s, _, now := hubAmidSilence(t)
	first, second := s.links.pending[0], s.links.pending[1]
	s.Accepted(now, first)
	require.Equal(t, []*Dial{first}, s.links.pending)
	require.True(t, first.Patient, "the other nodes are starting too")

	s.Accepted(now, second) // It was too late to call off.
	s.Tick(now + 2*time.Second)
	require.Equal(t, []*Dial{first}, s.links.pending)

	require.LessOrEqual(t, s.alarm, now+5*longBackoff/4, "that node may be paused")
	s.Tick(now + 5*longBackoff/4)
	require.Len(t, s.links.pending, 2)
}

func TestANodeThatAcceptsAndNeverServesCallsOffOtherDialsOnlyOnce(t *testing.T) {
	s, host, now := hubAmidSilence(t)
	s.Accepted(now, host.dial)
	s.DialFailed(now, host.dial, io.EOF)
	for ; len(s.links.pending) < eagerDials; now += firstBackoff {
		s.Tick(now)
	}
	s.Accepted(now, host.dial)
	require.Len(t, s.links.pending, eagerDials)
}
