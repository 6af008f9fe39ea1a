package peer

import (
	"bufio"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/cluster"
)

const (
	// writeIdle is how long a receiver may take nothing and keep its link.
	writeIdle = 30 * time.Second

	// complaintGap is the least time between two warnings about one node.
	complaintGap = time.Minute
)

// outbound is the link to one node. It has a goroutine only while it is in use.
type outbound struct {
	links *Links
	node  cluster.NodeID
	wake  chan struct{}

	mu struct {
		sync.Mutex
		queue   queue
		running bool
		// suspect means that a link with the node broke, and that no dial has
		// yet shown whether its process is still there.
		suspect bool
	}

	// These belong to the goroutine.
	lastUsed   time.Time
	complained time.Time
}

func (o *outbound) enqueue(packet []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.mu.queue.push(packet, time.Now()) {
		o.links.counters.droppedFull.Add(1)
		return
	}
	o.rouse()
}

// probe has the link find out whether the node's process is gone. If it is
// connected there is nothing to do: that connection would break too.
func (o *outbound) probe() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.mu.running {
		o.mu.suspect = true
		o.rouse()
	}
}

// rouse starts or wakes the goroutine. The caller holds mu.
func (o *outbound) rouse() {
	if !o.mu.running {
		o.mu.running = o.links.spawn(o.run)
	}
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// setSuspect returns the old value.
func (o *outbound) setSuspect(suspect bool) (was bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	was, o.mu.suspect = o.mu.suspect, suspect
	return was
}

// run dials and sends for as long as there is a reason to.
func (o *outbound) run() {
	l := o.links
	o.lastUsed = time.Now()
	pause := time.Duration(0)
	for o.wanted() {
		began := time.Now()
		conn, err := l.dial(l.ctx, o.node, packetsPath, writeIdle)
		o.dropStale()
		if err == nil {
			l.counters.connects.Add(1)
			o.setSuspect(false)
			err = o.serve(conn)
			o.setSuspect(err != errGoodbye)
			if time.Since(began) > maxRedial || pause == 0 {
				// Redial at once, but don't spin on links that keep breaking.
				pause = minRedial / 2
				continue
			}
		} else if o.failed(err) && pause < minRedial {
			pause = minRedial
			continue
		}
		pause = min(max(2*pause, minRedial), maxRedial)
		select {
		case <-time.After(pause - time.Since(began)):
		case <-l.ctx.Done():
		}
	}
}

// wanted reports whether to dial again. If not, the goroutine must end.
func (o *outbound) wanted() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.lastUsed) > o.links.unusedAfter {
		o.mu.suspect = false
	}
	o.mu.running = o.links.ctx.Err() == nil && (o.mu.suspect || len(o.mu.queue.packets) > 0)
	return o.mu.running
}

// failed acts on a dial's error, and reports whether another dial right away
// would say more: a dying process may hang up before it stops listening.
func (o *outbound) failed(err error) (unclear bool) {
	l := o.links
	if refused(err) && o.setSuspect(false) && l.ctx.Err() == nil {
		l.config.Handler.Gone(o.node)
	}
	if time.Since(o.complained) > complaintGap {
		o.complained = time.Now()
		l.warn("can't reach a peer", "error", err)
	}
	return errors.Is(err, io.EOF)
}

func (o *outbound) dropStale() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.links.counters.droppedUnreachable.Add(uint64(o.mu.queue.dropBefore(time.Now().Add(-maxWait))))
}

// serve sends packets until the connection breaks or falls out of use.
func (o *outbound) serve(conn *idleConn) error {
	// The receiver never writes, so a read returns only when the link breaks.
	ctx, broken := context.WithCancel(o.links.ctx)
	var reader sync.WaitGroup
	reader.Go(func() {
		conn.Conn.Read(make([]byte, 1))
		broken()
	})
	stop := context.AfterFunc(ctx, func() { abort(conn.Conn) })
	watched := watch(conn, broken)

	err := o.pump(ctx, watched)
	watched.stop()
	if stop() && err == errGoodbye {
		conn.Close()
	} else {
		abort(conn.Conn)
	}
	reader.Wait()
	return err
}

func (o *outbound) pump(ctx context.Context, conn io.Writer) error {
	unused := time.NewTimer(o.links.unusedAfter)
	defer unused.Stop()
	var packets []queued
	for ctx.Err() == nil {
		o.mu.Lock()
		packets = o.mu.queue.takeAll(packets)
		o.mu.Unlock()
		if len(packets) > 0 {
			if err := o.flush(conn, packets); err != nil {
				return err
			}
		}

		select {
		case <-o.wake:
		case <-ctx.Done():
		case <-unused.C:
			left := o.links.unusedAfter - time.Since(o.lastUsed)
			if left <= 0 {
				conn.Write(appendFrameHeader(nil, goodbye, 0))
				return errGoodbye
			}
			unused.Reset(left)
		}
	}
	return ctx.Err()
}

// flush writes packets with as few system calls as their size allows.
func (o *outbound) flush(conn io.Writer, packets []queued) error {
	out := writeBuffers.Get().(*bufio.Writer)
	out.Reset(conn)
	size := 0
	for _, p := range packets {
		writeFrame(out, p.packet)
		size += len(p.packet)
	}
	err := out.Flush()
	out.Reset(nil)
	writeBuffers.Put(out)
	clear(packets)
	o.lastUsed = time.Now()

	c := &o.links.counters
	if err != nil {
		c.droppedUnreachable.Add(uint64(len(packets)))
		return err
	}
	c.flushes.Add(1)
	c.packetsSent.Add(uint64(len(packets)))
	c.bytesSent.Add(uint64(size))
	return nil
}
