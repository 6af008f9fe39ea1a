package server

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/prefetch"
)

const (
	// turnReads lets a turn get through the copies that lie between a crude
	// client's writes, so that all their answers share one packet.
	turnReads = 32
	// A turn that is not over after smallReads has met such copies, and reads in bulk.
	smallReads = 3
)

// link is a stream in the care of a poller. Its methods are for whoever makes the poller's pass, but for those of a carrier.
type link struct {
	poller *poller
	conn   net.Conn // the socket, or TLS on top of it
	socket *socket
	tls    *tlsMemory // nil without TLS

	gatheringSince time.Time // zero unless it is in the poller's gathering

	sending int  // bytes of the outbox that were written, but are partly in socket.rest
	unread  bool // conn may have input, which TLS can hold when the socket has none
	queued  bool
	closed  bool
	doomed  atomic.Bool // it was told to hang up
	resting atomic.Bool // its client has asked for too many chores

	stream
}

func newLink(p *poller, pass *pass, socket *socket, early []byte) *link {
	l := &link{poller: p, conn: pass.conn, socket: socket, tls: findTLSMemory(pass.conn), unread: true}
	l.start(p.server, pass, early, l)
	l.quota, l.intake, l.replies = p.quota, &p.intake, &p.replies
	return l
}

func (l *link) wake() { l.poller.wake(l) }

func (l *link) hangUp() {
	l.doomed.Store(true)
	l.wake()
}

func (l *link) delivered() int64 { return l.socket.acknowledged() }

// prefetchSocket follows prefetch.
func (l *link) prefetchSocket() {
	prefetch.ObjectToChange(l.socket)
	prefetch.Object(l.tls)
	l.prefetchAccess()
}

// wantsTurn leaves out a client that is behind with its answers.
func (l *link) wantsTurn() bool {
	return !l.closed && !l.failed.Load() && !l.resting.Load() && (l.unread || l.in.ready()) && !l.out.backedUp()
}

// receive takes a turn, and reads whenever it has no request in hand. It returns how much of the turn it has used.
func (l *link) receive(now time.Time) (used int) {
	l.in.borrow(&l.poller.input)
	turn := l.beginTurn(now)
	size := turn.left
	for reads := 0; turn.left > 0 && reads < turnReads && l.wantsTurn(); reads++ {
		if !l.in.ready() {
			l.fill(reads >= smallReads)
		}
		if l.in.ready() {
			turn.take()
		}
	}
	turn.end()
	l.in.giveBack()
	if rest := l.payForChores(); rest > 0 {
		l.resting.Store(true)
		time.AfterFunc(rest, func() {
			l.resting.Store(false)
			l.poller.wake(l)
		})
	}
	return size - turn.left
}

func (l *link) fill(bulk bool) {
	room := l.room(bulk)
	if room == nil {
		return
	}
	n, err := l.read(room)
	l.in.filled(n)
	l.received.Store(l.socket.received)
	if n == 0 && err != nil {
		l.close()
	}
}

// read fills room as far as it can without waiting. TLS yields one record at a time.
func (l *link) read(room []byte) (filled int, err error) {
	for filled < len(room) && err == nil {
		var n int
		n, err = l.conn.Read(room[filled:])
		filled += n
	}
	if err == errWouldBlock {
		l.unread = false
		return filled, nil
	}
	return filled, err
}

// send writes until the outbox is empty, or the kernel is full. An event says when it has room again.
func (l *link) send() {
	if l.closed {
		return
	}
	err := l.socket.flush()
	for err == nil && len(l.socket.rest) == 0 {
		l.out.advance(l.sending)
		l.sending = 0
		chunk := l.out.next()
		if len(chunk) == 0 {
			break
		}
		l.sending, err = l.conn.Write(chunk)
	}
	if err != nil || l.doomed.Load() {
		l.close()
	}
}

func (l *link) close() {
	l.closed = true
	l.poller.links[l.socket.fd] = nil
	l.poller.epoll.remove(l.socket.fd)
	_ = l.socket.dropPeeked() // Unread input would make this a reset.
	l.socket.closeDetached()
	l.end()
}
