package liveness_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/liveness"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

type node struct {
	*liveness.Table
	id     cluster.NodeID
	disk   identity.Identity
	synced uint64
	own    liveness.Condition
	pace   liveness.Pace
}

// pair is nodes 1 and 2, which watch each other.
type pair struct {
	*require.Assertions
	a, b  *node
	now   time.Duration
	boots uint64
}

func newPair(t *testing.T) *pair {
	p := &pair{Assertions: require.New(t), now: time.Minute}
	p.a, p.b = &node{id: 1, disk: identity.Identity{Disk: 101}}, &node{id: 2, disk: identity.Identity{Disk: 102}}
	p.boot(p.a)
	p.boot(p.b)
	return p
}

func (p *pair) boot(n *node) {
	p.boots++
	p.NoError(n.disk.Begin(p.boots, n.synced))
	n.Table, n.own = liveness.New(n.id, &n.disk), liveness.Condition{Fit: true, Ready: true}
	n.Watch([]cluster.NodeID{3 - n.id})
	p.wait(0)
}

func (p *pair) wait(d time.Duration) {
	p.now += d
	for _, n := range []*node{p.a, p.b} {
		if n.Table != nil {
			n.Advance(p.now, n.own, n.pace)
		}
	}
}

func (n *node) heartbeat() []byte {
	h := n.Heartbeat(3-n.id, n.synced)
	return h.Append(nil)
}

func (p *pair) deliver(to *node, packet []byte) liveness.Receipt {
	r := codec.NewReader(packet)
	h := liveness.ReadHeartbeat(&r)
	p.NoError(r.Err())
	defer p.wait(0)
	return to.Receive(3-to.id, &h, to.disk.Judge(to.Evidence(3-to.id, &h)), p.now)
}

func (p *pair) send(from, to *node) liveness.Receipt { return p.deliver(to, from.heartbeat()) }

func (p *pair) talk() {
	for range 4 {
		p.wait(time.Millisecond)
		p.send(p.a, p.b)
		p.send(p.b, p.a)
	}
}

func livePair(t *testing.T) *pair {
	p := newPair(t)
	p.talk()
	p.True(p.a.Live(2) && p.b.Live(1))
	return p
}

func TestContactLapsesALeaseAfterTheAckedHeartbeat(t *testing.T) {
	p := livePair(t)
	for range timeout.Contact/timeout.Heartbeat - 1 {
		p.wait(timeout.Heartbeat)
	}
	p.wait(timeout.Heartbeat - 1)
	p.True(p.a.Live(2))
	p.Equal(p.b.disk.Disk, p.a.Disk(2))

	p.True(p.a.Advance(p.now+1, p.a.own, p.a.pace), "the change must be reported")
	p.True(p.a.Down(2) && p.a.Alone())
	p.Zero(p.a.Disk(2))
	p.False(p.a.Down(3), "the silence of a node that is not watched tells nothing")
}

func TestOneWayCutEndsContactOnBothSides(t *testing.T) {
	p := livePair(t)
	for range timeout.Contact / timeout.Heartbeat {
		p.wait(timeout.Heartbeat)
		p.send(p.a, p.b)
	}
	p.False(p.a.InContact(2))
	p.False(p.b.InContact(1), "it hears its peer, and is not heard")
}

func TestASleeperGivesItsPeersTheRestOfTheirTime(t *testing.T) {
	p := livePair(t)
	queued := p.b.heartbeat()
	p.wait(20 * time.Second)
	p.True(p.a.InContact(2), "it was not listening")

	receipt := p.deliver(p.a, queued)
	p.GreaterOrEqual(receipt.Age, 20*time.Second)
	for range timeout.Contact / timeout.Heartbeat {
		p.wait(timeout.Heartbeat)
	}
	p.False(p.a.InContact(2), "what waited in its socket proves nothing")

	p.talk()
	p.True(p.a.Live(2))
	p.False(p.a.LiveFor(2, time.Second))
}

func TestOnlySilenceThatMayBeOurOwnIsIsolation(t *testing.T) {
	p := livePair(t)
	p.a.Watch([]cluster.NodeID{2, 3})
	p.a.Silent(2, p.now)
	p.wait(0)
	p.True(p.a.Isolated())

	p.a.Gone(3, p.now)
	p.wait(0)
	p.True(p.a.Alone())
	p.False(p.a.Isolated(), "one node of three can do nothing without us")
}

func TestGoneEndsContactAtOnceDespiteLastWords(t *testing.T) {
	p := livePair(t)
	last := p.b.heartbeat()
	p.a.Gone(2, p.now)
	p.deliver(p.a, last)
	p.False(p.a.InContact(2))

	p.boot(p.b)
	p.talk()
	p.True(p.a.Live(2))
}

func TestUnfitNodeIsInContactAndNotLive(t *testing.T) {
	p := livePair(t)
	overtaken := p.b.heartbeat()
	p.b.own.Fit = false
	p.talk()
	p.deliver(p.a, overtaken)
	p.True(p.a.InContact(2))
	p.False(p.a.Live(2) || p.b.Live(2))
}

func TestHeartbeatsAreDueOnceAnInterval(t *testing.T) {
	p := livePair(t)
	p.a.heartbeat()
	p.Empty(p.a.Due(nil))
	p.wait(timeout.Heartbeat)
	p.Equal([]cluster.NodeID{2}, p.a.Due(nil))
}

func TestRestartedNodeIsTrustedOnlyOnceItHasMetItsMark(t *testing.T) {
	p := livePair(t)
	p.boot(p.b)
	p.False(p.send(p.b, p.a).Trusted)
	p.False(p.b.Answered(p.a.id))
	p.send(p.a, p.b)
	p.True(p.b.Answered(p.a.id))
	p.True(p.send(p.b, p.a).Trusted)
}

func TestRollBackIsProvedByAWitnessThatHasItselfRestarted(t *testing.T) {
	p := livePair(t)
	p.b.synced = 900
	p.talk()
	marks := liveness.Marks{}
	p.NoError(marks.Replay(p.a.AppendMarks(nil, false)))
	p.Empty(p.a.AppendMarks(nil, false), "nothing has changed since")
	p.boot(p.a)
	p.a.Restore(marks)

	p.b.synced = 899
	p.boot(p.b)
	p.False(p.send(p.b, p.a).Trusted)
	p.False(p.send(p.a, p.b).Trusted)
	p.Equal(identity.Behind, p.b.Verdict(p.a.id))
}

func TestALostPacketShowsAtBothEnds(t *testing.T) {
	for name, lose := range map[string]func(*node){
		"on the way":     func(n *node) { n.heartbeat() },
		"before it left": func(n *node) { n.Dropped(2) },
	} {
		p := livePair(t)
		sent := p.now
		p.talk()
		p.False(p.a.LostSince(2, sent) || p.b.LostSince(1, sent))
		lose(p.a)
		p.talk()
		p.True(p.a.LostSince(2, sent) && p.b.LostSince(1, sent), name)

		sent = p.now
		p.talk()
		p.False(p.a.LostSince(2, sent) || p.b.LostSince(1, sent), "a loss counts once")
	}
}

func TestSilentJoinersLeaveNobodyAlone(t *testing.T) {
	p := livePair(t)
	p.a.Watch([]cluster.NodeID{2, 3}, 2, 3)
	p.a.Silent(2, p.now)
	p.wait(0)
	p.False(p.a.Alone() || p.a.Isolated())
}
