package peer

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/parcelwise/waybill/internal/base/recycle"
)

// serve sends packets until the link breaks or falls out of use, and returns why it ended.
func (o *outbound) serve(k *link) error {
	if under, ok := socket(k.conn.Conn).(*tcpSocket); ok {
		under.overflow.inUse.Store(true)
	}
	out := o.links.newBraid(k, k.end)
	err := o.pump(k, out)
	out.stop()
	k.end(err)
	if silent, ok := errors.AsType[silence](context.Cause(k.ctx)); ok {
		o.confirm(silent)
	}
	return err
}

func (o *outbound) pump(k *link, conn *braid) error {
	unused := time.NewTimer(o.links.unusedAfter)
	defer unused.Stop()
	var packets []queued
	for k.ctx.Err() == nil {
		if err := k.conn.drain(); err != nil {
			return err
		}
		o.mu.Lock()
		if o.mustGiveWay() {
			o.mu.Unlock()
			k.sayGoodbye(conn)
			return errSuperseded
		}
		packets = o.mu.queue.takeAll(packets)
		o.mu.Unlock()
		if len(packets) > 0 {
			if err := o.flush(conn, packets); err != nil {
				return err
			}
		}

		if timedOut := o.rest(k, conn, unused); timedOut {
			if k.heard.Swap(false) {
				o.lastUsed = time.Now()
			}
			left := o.links.unusedAfter - time.Since(o.lastUsed)
			if left <= 0 {
				k.sayGoodbye(conn)
				return errGoodbye
			}
			unused.Reset(left)
		}
	}
	return context.Cause(k.ctx)
}

// rest leaves the link to Send, until the goroutine is needed again or the timer ends.
func (o *outbound) rest(k *link, conn *braid, timer *time.Timer) (timedOut bool) {
	o.setIdle(conn)
	defer o.setIdle(nil)
	select {
	case <-o.wake:
	case <-k.ctx.Done():
	case <-timer.C:
		return true
	}
	return false
}

// flush writes packets with as few system calls as their size allows.
func (o *outbound) flush(conn *braid, packets []queued) error {
	size := 0
	var unprepared error
	err := writeBuffered(conn, func(out *bufio.Writer) {
		for _, p := range packets {
			// A backlog could take minutes on one lossy connection, so braiding can't wait for its end.
			if conn.isDue() && out.Flush() == nil {
				if unprepared = conn.prepare(); unprepared != nil {
					return
				}
			}
			writeFrame(out, p.packet)
			size += len(p.packet)
			recycle.Put(p.packet)
		}
	})
	err = cmp.Or(unprepared, err)
	clear(packets)
	o.lastUsed = time.Now()
	o.links.counters.noteFlush(len(packets), size, err)
	return err
}

func (c *counters) noteFlush(packets, size int, err error) {
	if err != nil {
		c.droppedUnreachable.Add(uint64(packets))
		return
	}
	c.flushes.Add(1)
	c.packetsSent.Add(uint64(packets))
	c.bytesSent.Add(uint64(size))
}
