package peer

import (
	"bufio"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/recycle"
)

// serve sends packets until the connection breaks or falls out of use.
func (o *outbound) serve(conn *idleConn) error {
	// The receiver never writes, so a read returns only when the link breaks.
	ctx, broken := context.WithCancelCause(o.links.ctx)
	var reader sync.WaitGroup
	reader.Go(func() {
		conn.Conn.Read(make([]byte, 1))
		broken(nil)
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
	if silent, ok := errors.AsType[silence](context.Cause(ctx)); ok {
		o.confirm(silent)
	}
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
		recycle.Put(p.packet)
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
