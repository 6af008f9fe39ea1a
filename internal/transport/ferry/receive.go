package ferry

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

var errSenderGone = errors.New("the sender did not come back")

// Receiver takes the copies that come to one node.
type Receiver struct {
	// Take reads a copy, on a goroutine of its own. What it returns is the verdict.
	Take func(from cluster.NodeID, r io.Reader) (taken bool)

	mu       sync.Mutex
	arrivals map[name]*arrival
}

type name struct {
	from cluster.NodeID
	id   uint64
}

// arrival is a copy at its receiver. It is kept for a while after its verdict, which may have been lost.
type arrival struct {
	ctx                context.Context
	received           atomic.Uint64
	progress, attached chan struct{}
	// done is closed once verdict is set, and no leg is read any more.
	done    chan struct{}
	verdict byte
	// leg is the latest.
	leg atomic.Pointer[leg]
}

// leg is a connection's part in one copy.
type leg struct {
	conn net.Conn
	in   *bufio.Reader
	// at is the offset of its next byte, and left counts those that remain of its frame.
	at, left uint64
	// ended is set at the copy's end, and broken at any fault.
	ended, broken bool
}

// Serve takes the copies on a connection until that breaks. It returns once those that began on it have ended, as they do with ctx.
func (r *Receiver) Serve(ctx context.Context, sender cluster.NodeID, conn net.Conn) {
	var taking sync.WaitGroup
	defer taking.Wait()
	defer conn.Close()
	for l := (&leg{conn: conn, in: bufio.NewReader(conn)}); ; {
		id, next, err := l.next()
		if err != nil {
			return
		}
		l = next
		a, isNew := r.find(ctx, name{sender, id})
		if old := a.leg.Swap(l); old != nil && !a.isDone() {
			old.conn.Close()
		}
		if nudge(a.attached); isNew {
			whole := l.at == 0
			taking.Go(func() { r.conclude(name{sender, id}, a, whole && r.Take(sender, a)) })
		}
		if a.report(conn) != nil {
			return
		}
	}
}

func (r *Receiver) find(ctx context.Context, n name) (_ *arrival, isNew bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.arrivals == nil {
		r.arrivals = map[name]*arrival{}
	}
	if isNew = r.arrivals[n] == nil; isNew {
		r.arrivals[n] = &arrival{ctx: ctx, progress: make(chan struct{}, 1), attached: make(chan struct{}, 1), done: make(chan struct{})}
	}
	return r.arrivals[n], isNew
}

func (r *Receiver) conclude(n name, a *arrival, wasTaken bool) {
	if a.verdict = refused; wasTaken {
		a.verdict = taken
	}
	close(a.done)
	time.AfterFunc(timeout.Stuck, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.arrivals, n)
	})
}

func (a *arrival) isDone() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

// report tells the sender how much has been read, and then the verdict.
func (a *arrival) report(conn net.Conn) error {
	alive := time.NewTicker(pulse)
	defer alive.Stop()
	for kind := read; ; {
		if _, err := conn.Write(appendHeader(nil, kind, a.received.Load())); err != nil || kind != read {
			return err
		}
		select {
		case <-alive.C:
		case <-a.progress:
		case <-a.done:
			kind = a.verdict
		}
	}
}

func (a *arrival) Read(p []byte) (int, error) {
	for {
		l, before := a.leg.Load(), a.received.Load()
		if n := l.read(p, before); n > 0 || len(p) == 0 {
			if a.received.Add(uint64(n))/pieceSize > before/pieceSize {
				nudge(a.progress)
			}
			return n, nil
		}
		if l.ended {
			return 0, io.EOF
		}
		select {
		case <-a.attached:
		case <-time.After(timeout.Absence(before) + silence):
			return 0, errSenderGone
		case <-a.ctx.Done():
			return 0, a.ctx.Err()
		}
	}
}

// read gives the bytes from an offset on, and so skips those that an earlier leg has brought. It gives none once the leg is over.
func (l *leg) read(p []byte, offset uint64) (n int) {
	for n == 0 && len(p) > 0 && !l.ended && !l.broken {
		var err error
		switch {
		case l.at > offset:
			l.broken = true
		case l.left == 0:
			var kind byte
			kind, l.left, err = readHeader(l.in)
			l.ended, l.broken = kind == end && err == nil, kind != end && kind != data
		case l.at < offset:
			err = l.skip(min(l.left, offset-l.at))
		default:
			n, err = l.in.Read(p[:min(uint64(len(p)), l.left)])
			l.at, l.left = l.at+uint64(n), l.left-uint64(n)
		}
		if l.broken = l.broken || err != nil; l.broken {
			l.conn.Close()
		}
	}
	return n
}

func (l *leg) skip(count uint64) error {
	skipped, err := l.in.Discard(int(min(count, pieceSize)))
	l.at, l.left = l.at+uint64(skipped), l.left-uint64(skipped)
	return err
}

// next passes over the rest of the leg's copy, and returns the next on its connection.
func (l *leg) next() (id uint64, _ *leg, err error) {
	for err == nil {
		if l.left > 0 {
			err = l.skip(l.left)
			continue
		}
		kind, number, err := readHeader(l.in)
		switch {
		case err != nil:
			return 0, nil, err
		case kind == data:
			l.left = number
		case kind == begin:
			id = number
		case kind == from:
			return id, &leg{conn: l.conn, in: l.in, at: number}, nil
		case kind != end:
			return 0, nil, errors.New("a frame is of no known kind")
		}
	}
	return 0, nil, err
}
