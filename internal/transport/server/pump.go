package server

import (
	"crypto/tls"
	"io"
	"net"
	"time"
)

// pump moves a stream's bytes with two goroutines, a reader and a writer. It
// works on any connection and any system, at a higher cost than a poller.
type pump struct {
	*stream
	conn net.Conn

	filled    chan struct{} // the outbox has frames
	drained   chan struct{} // the writer has sent some
	readDone  chan struct{}
	writeDone chan struct{}
}

// newPump returns a stream on a connection, and the function that starts it.
func newPump(s *Server, pass *pass, early []byte) (st *stream, start func() error) {
	p := &pump{
		conn:      pass.conn,
		filled:    make(chan struct{}, 1),
		drained:   make(chan struct{}, 1),
		readDone:  make(chan struct{}),
		writeDone: make(chan struct{}),
	}
	p.stream = newStream(s, pass, early, p)
	return p.stream, func() error {
		s.routines.Go(p.runReader)
		s.routines.Go(p.runWriter)
		return nil
	}
}

func (p *pump) wake() { signal(p.filled) }

// hangUp skips the farewell of TLS, which would wait for a client that does not read.
func (p *pump) hangUp() {
	if secure, ok := p.conn.(*tls.Conn); ok {
		secure.NetConn().Close()
		return
	}
	p.conn.Close()
}

func (p *pump) delivered() int64 { return p.out.sent.Load() }

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (p *pump) runReader() {
	for !p.failed.Load() && p.step() {
	}
	if p.failed.Load() {
		_, _ = io.Copy(io.Discard, p.conn) // Until either side hangs up.
	}
	p.hangUp()
	close(p.readDone)
	<-p.writeDone
	p.end()
}

// step does the reader's next piece of work, and reports whether the connection is still good.
func (p *pump) step() bool {
	switch {
	case p.chores > 0:
		time.Sleep(p.payForChores())
	case !p.in.ready():
		n, err := p.conn.Read(p.room(false))
		p.in.filled(n)
		p.received.Add(int64(n))
		return n > 0 || err == nil
	case p.out.backedUp():
		select {
		case <-p.drained:
		case <-p.writeDone:
			return false
		}
	case p.awaitsAnswers():
		p.hold(true)
		time.Sleep(time.Millisecond)
		return !p.server.hasStopped()
	case p.quota.full() || len(p.server.firstPump) > 0:
		p.queueForTurn()
	default:
		p.hold(false)
		p.takeTurn(time.Now())
	}
	return true
}

// queueForTurn relies on a channel serving its senders in order. Only the first
// in the queue watches the quota.
func (p *pump) queueForTurn() {
	p.hold(true)
	p.server.firstPump <- struct{}{}
	for p.quota.full() {
		time.Sleep(time.Millisecond)
	}
	p.takeTurn(time.Now())
	p.hold(false)
	<-p.server.firstPump
}

func (p *pump) runWriter() {
	defer close(p.writeDone)
	defer p.hangUp()
	for {
		select {
		case <-p.filled:
		case <-p.readDone:
			return
		}
		for chunk := p.out.next(); len(chunk) > 0; chunk = p.out.next() {
			n, err := p.conn.Write(chunk)
			p.out.advance(n)
			if err != nil {
				return
			}
			signal(p.drained)
		}
	}
}
