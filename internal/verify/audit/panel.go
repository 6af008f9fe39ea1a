package audit

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/verify/trace"
)

// meetTime is how long a host waits for the others to start.
const meetTime = 5 * time.Minute

// panel is the hosts that share an audit, each with the trace files that it recorded.
//
// Every check after the first pass stays within one shard. So each host judges
// some of the shards, and is sent the others' exchanges about them. In the end
// the first host adds up the findings. A lone auditor is a panel of one.
type panel struct {
	self int
	// seats is indexed by host, and has nil for this one.
	seats []*seat
}

// seat is the connection to another host.
type seat struct {
	addr string
	conn net.Conn
	in   *gob.Decoder

	mu  sync.Mutex
	out *gob.Encoder
}

// greeting shows that two hosts are in the same audit.
type greeting struct {
	Host, Hosts int
	Header      trace.Header
}

// letter has one field set. A host sends any number with exchanges, then one
// that it has scanned its files, and then its findings if the receiver is the first.
type letter struct {
	Exchanges []byte
	Scanned   *scanned
	Findings  *findings
}

// convene dials the hosts before this one, and waits for those after it.
func convene(ctx context.Context, options Options, header trace.Header) (*panel, error) {
	p := &panel{self: options.Host, seats: make([]*seat, max(1, len(options.Hosts)))}
	if len(p.seats) == 1 {
		return p, nil
	}
	if header.Shards == 0 {
		return nil, errors.New("to share an audit, each host's trace must give the number of shards")
	}
	ctx, cancel := context.WithTimeout(ctx, meetTime)
	defer cancel()
	defer context.AfterFunc(ctx, func() { options.Listener.Close() })()
	for i := range len(p.seats) - 1 {
		var conn net.Conn
		var err error
		if i < p.self {
			conn, err = dialUntil(ctx, options.Hosts[i])
		} else {
			conn, err = options.Listener.Accept()
		}
		if err == nil {
			err = p.greet(conn, options.Hosts, header)
		}
		if err != nil {
			p.close()
			return nil, fmt.Errorf("meeting the other hosts: %w", err)
		}
	}
	return p, nil
}

func dialUntil(ctx context.Context, addr string) (net.Conn, error) {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil || ctx.Err() != nil {
			return conn, err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (p *panel) greet(conn net.Conn, hosts []string, header trace.Header) error {
	s := &seat{conn: conn, in: gob.NewDecoder(conn), out: gob.NewEncoder(conn)}
	var theirs greeting
	err := errors.Join(
		conn.SetDeadline(time.Now().Add(meetTime)),
		s.out.Encode(greeting{Host: p.self, Hosts: len(hosts), Header: header}),
		s.in.Decode(&theirs),
		conn.SetDeadline(time.Time{}),
	)
	listed := theirs.Hosts == len(hosts) && theirs.Host >= 0 && theirs.Host < len(hosts)
	switch {
	case err != nil:
	case !listed || theirs.Host == p.self || p.seats[theirs.Host] != nil:
		err = fmt.Errorf("%s has another list of hosts, or a place in it that is taken", conn.RemoteAddr())
	case theirs.Header != header:
		err = fmt.Errorf("the trace on %s gives other settings: audit one run at a time", hosts[theirs.Host])
	default:
		s.addr, p.seats[theirs.Host] = hosts[theirs.Host], s
		return nil
	}
	conn.Close()
	return err
}

func (p *panel) close() {
	for _, s := range p.seats {
		if s != nil {
			s.conn.Close()
		}
	}
}

// withEach deals with all the other hosts at once. A failure hangs up on all, so that none waits for ever.
func (p *panel) withEach(deal func(*seat) error) error {
	var group errgroup.Group
	for _, s := range p.seats {
		if s == nil {
			continue
		}
		group.Go(func() error {
			if err := deal(s); err != nil {
				defer p.close()
				return fmt.Errorf("%s: %w", s.addr, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *seat) send(l letter) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.out.Encode(l)
}

func (s *seat) receive() (l letter, err error) {
	err = s.in.Decode(&l)
	return l, err
}
