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

		select {
		case <-o.wake:
		case <-k.ctx.Done():
		case <-unused.C:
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
