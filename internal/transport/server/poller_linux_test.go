package server

import (
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/transport/turn"
)

// A stream may join, and be told to hang up, within one pass of a poller that is short of CPU.
func TestAStreamThatEndsInThePassThatItJoinedIsClosedOnce(t *testing.T) {
	r := startRig(t, transport{}, apply)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	conn, err := pollable(listener).Accept()
	require.NoError(t, err)

	epoll, err := newEpoll()
	require.NoError(t, err)
	p := &poller{server: r.Server, epoll: epoll, replies: replies{added: epoll.interrupt}}
	l := newLink(p, &pass{conn: conn}, socketUnder(conn), nil)
	r.countConnection(conn, http.StateNew)
	require.NoError(t, p.add(l))
	l.hangUp()
	p.sendReplies(time.Now())
	require.True(t, l.closed)
	require.NotPanics(t, p.stop)
}

func (ps *pollers) quotas() (quotas []*quota) {
	for _, p := range ps.all {
		quotas = append(quotas, p.quota)
	}
	return quotas
}

// dry is a connection with nothing more to read.
type dry struct{ net.Conn }

func (dry) Read([]byte) (int, error) { return 0, errWouldBlock }

// lapAfterALongWait returns the keys in the order of their reading. A stream that has had three notices is first
// in the queue, and a thousand scanners follow with a write each.
func lapAfterALongWait(t *testing.T, backlog int) (order []string) {
	server := New(Config{Backend: &fakeBackend{submit: func(c *call.Call) { order = append(order, c.Request().Key()); apply(c) }}})
	defer server.Shutdown(t.Context())
	p := &poller{server: server, epoll: new(epoll), replies: replies{added: func() {}}, quota: &quota{all: &openWork{capacity: 1 << 20, quotas: 1}}}
	join := func(key string, writes int) *link {
		var sent []byte
		for tag := range uint64(writes) {
			sent = api.AppendFrame(sent, write(tag+1, key))
		}
		l := newLink(p, &pass{conn: dry{}}, new(socket), sent)
		p.enqueue(l)
		return l
	}
	join("hub", backlog).toldToWait.Store(int64(4 * time.Second))
	for range 1000 {
		join("scanner", 1)
	}
	for len(order) < backlog+1000 {
		p.giveTurns()
	}
	return order
}

func TestAStreamThatHasWaitedLongIsReadWithinTheLap(t *testing.T) {
	order := lapAfterALongWait(t, 4*turn.Frames)
	require.Equal(t, "scanner", order[len(order)-1], "the hub server's last write has waited for another lap")
	ahead := 0
	for _, key := range order {
		if ahead++; key == "scanner" {
			ahead -= 2
		}
		require.LessOrEqual(t, ahead, 2*turn.Frames, "the scanners get half of the reading")
	}
}

func TestAFloodIsOwedNoMoreThanItsWaitHasEarned(t *testing.T) {
	order := lapAfterALongWait(t, 20*turn.Frames)
	lastScanner := len(order) - 1
	for order[lastScanner] != "scanner" {
		lastScanner--
	}
	require.InDelta(t, 4*turn.Frames, lastScanner+1-1000, turn.Frames)
}

func TestNoReplyIsMissedByAPollerThatWaits(t *testing.T) {
	epoll, err := newEpoll()
	require.NoError(t, err)
	defer epoll.close()
	rs, began := replies{added: epoll.interrupt}, time.Now()
	for range 1000 {
		go rs.add(nil)
		for !rs.any() {
			epoll.wait(time.Minute, rs.any)
		}
		rs.calls = nil
	}
	require.Less(t, time.Since(began), time.Minute)
}

func TestAStreamWhoseClientHasGivenUpIsNotRead(t *testing.T) {
	t.Run("after a pause", func(t *testing.T) { giveUpStreams(t, 1, func(r *rig, _ *link) { r.wake() }) })
	t.Run("in an overload", func(t *testing.T) { giveUpStreams(t, 1, func(_ *rig, l *link) { l.hold(true) }) })
	t.Run("queued before a pause, with more hang-ups than one poll brings", func(t *testing.T) {
		giveUpStreams(t, maxEvents+1, func(r *rig, l *link) {
			r.wake()
			l.socket.readable, l.queued, l.poller.lap.Queue = true, true, slices.Insert(l.poller.lap.Queue, 0, l)
		})
	})
}

func giveUpStreams(t *testing.T, count int, keepWaiting func(*rig, *link)) {
	r := startRig(t, transport{}, func(c *call.Call) { t.Error("it was submitted"); apply(c) })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	epoll, err := newEpoll()
	require.NoError(t, err)
	p := &poller{server: r.Server, quota: r.calls.newQuota(), epoll: epoll, replies: replies{added: epoll.interrupt}}
	defer p.stop()
	for range count {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		conn, err := pollable(listener).Accept()
		require.NoError(t, err)
		_, err = client.Write(frames(write(1, "k"), write(2, "k")))
		require.NoError(t, err)
		require.NoError(t, client.Close())

		l := newLink(p, &pass{conn: conn}, socketUnder(conn), nil)
		r.countConnection(conn, http.StateNew)
		require.NoError(t, p.add(l))
		r.await("the hang-up has arrived", func() bool {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(l.socket.fd), Events: unix.POLLRDHUP}}, 0)
			return ready > 0
		})
		keepWaiting(r, l)
	}
	for p.receive() {
	}
	require.Zero(t, r.connections.Load())
}
