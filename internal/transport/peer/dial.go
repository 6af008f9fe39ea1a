package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// errSlowHandshake means that the node's machine took the connection, and the handshake then ran out of time.
var errSlowHandshake = errors.New("it took too long")

// dial opens a connection to a node, and shakes hands on it for as long as its patience lasts.
// If the node is not where its name now leads, it is sought where it last was. Only the name's failure is told: a stranger may have the old address.
func (l *Links) dial(ctx context.Context, to cluster.NodeID, path string, link uint64, patience, idle time.Duration) (*idleConn, error) {
	address, known := l.config.Address(to)
	if !known {
		return nil, errors.New("the peer has no known address")
	}
	try := func(at string, toConnect time.Duration) (*idleConn, error) {
		began := time.Now()
		conn, err := l.connect(ctx, at, toConnect)
		if err != nil {
			return nil, err
		}
		there := haunt{address: address, at: farEnd(conn), roundTrip: min(time.Since(began), timeout.MaxRedial)}
		greeted, err := l.shakeHands(ctx, conn, address, to, path, link, patience, idle)
		if err == nil {
			l.haunts.reached(to, there)
		}
		return greeted, err
	}
	conn, failure := try(address, timeout.Dial)
	if failure == nil {
		return conn, nil
	}
	if last, missed := l.haunts.missed(to, address, l.names); missed {
		if conn, err := try(last.at.String(), lastCall(last.roundTrip)); err == nil {
			return conn, nil
		}
	}
	return nil, failure
}

// lastCall is how long a machine that is probably gone has to answer a dial.
func lastCall(roundTrip time.Duration) time.Duration {
	return min(timeout.LastCall+2*roundTrip, timeout.Dial)
}

// shakeHands closes the connection if it fails.
func (l *Links) shakeHands(ctx context.Context, conn net.Conn, address string, to cluster.NodeID, path string, link uint64, patience, idle time.Duration) (*idleConn, error) {
	if l.config.TLS != nil {
		conn = tls.Client(conn, l.tlsFor(address))
	}

	ctx, cancel := context.WithTimeoutCause(ctx, patience, errSlowHandshake)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { abort(conn) })
	in, err := l.greet(conn, address, path, to, link)
	if !stop() {
		err = context.Cause(ctx)
	}
	if secure, ok := conn.(*tls.Conn); ok && err == nil {
		err = l.config.Vouch(to, secure.ConnectionState())
	}
	if err != nil {
		abort(conn)
		return nil, fmt.Errorf("%s: handshake: %w", address, err)
	}
	return &idleConn{Conn: conn, in: in, limit: idle}, nil
}

func (l *Links) tlsFor(address string) *tls.Config {
	config := l.config.TLS.Clone()
	config.NextProtos = []string{"http/1.1"} // HTTP/2 has no upgrades
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	return config
}

// connect opens a TCP connection. The kernel waits a second before it repeats
// a lost SYN, which is too long to notice that a cut has healed. So while there
// is no answer, more attempts start beside the first. The second comes early: a
// port that is just closing may drop a SYN, and that is the dial that tells of a death.
func (l *Links) connect(ctx context.Context, address string, limit time.Duration) (net.Conn, error) {
	dialer := byname.Dialer{Book: l.names}
	if l.config.LocalIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: l.config.LocalIP}
	}
	type result struct {
		conn net.Conn
		err  error
	}
	first, decided := make(chan result), make(chan struct{})
	var attempts sync.WaitGroup
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer attempts.Wait()
	defer cancel()
	defer close(decided)

	for gap := timeout.MinRedial; ; gap = timeout.MaxRedial {
		attempts.Go(func() {
			conn, err := dialer.DialContext(ctx, "tcp", address)
			select {
			case first <- result{conn, err}:
			case <-decided:
				if err == nil {
					abort(conn)
				}
			}
		})
		select {
		case r := <-first:
			return asSocket(r.conn, r.err)
		case <-time.After(gap):
		}
	}
}

// refused reports whether a dial failed because the machine is there and
// nothing on it listens, or what listened ended during the handshake.
func refused(err error) bool {
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET)
}
