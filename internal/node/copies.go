package node

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/transport/ferry"
)

const (
	// ratePiece is the most that one copy sends or reads without a look at the rate. It fits in one of ferry's frames.
	ratePiece = 63 << 10
	// A copy's speed is measured over the last one to two of these. After one without any copy, the count starts again.
	progressPeriod = 5 * time.Second
)

// copies has what a node's snapshots share: connections, the map's copy-rate each way, and the count of their bytes.
type copies struct {
	sender         ferry.Sender
	receiver       ferry.Receiver
	sent, received rate.Limiter

	mu       sync.Mutex
	progress map[cluster.NodeID]*copyProgress
}

// copyProgress is that of an unbroken run of copies to one node.
type copyProgress struct {
	open int
	// sent leaves out the copies that failed. Done counts those that are installed, and doneBytes is their part of it.
	sent, done, doneBytes uint64
	// These count all bytes.
	older, newer, latest copySample
}

type copySample struct {
	at    time.Time
	bytes uint64
}

// keepToRate does not hold up a restore, which no client competes with.
func (n *Node) keepToRate(ctx context.Context, limiter *rate.Limiter, bytes int) error {
	layout := n.catalog.Map()
	if layout.CopyRate == 0 || layout.Restoring() {
		return nil
	}
	if limit := rate.Limit(layout.CopyRate); limiter.Limit() != limit {
		limiter.SetBurst(max(int(layout.CopyRate/20), ratePiece))
		limiter.SetLimit(limit)
	}
	return limiter.WaitN(ctx, bytes)
}

type incomingCopy struct {
	node *Node
	r    io.Reader
}

func (in incomingCopy) Read(p []byte) (int, error) {
	n := in.node
	count, err := in.r.Read(p[:min(len(p), ratePiece)])
	if err == nil {
		err = n.keepToRate(n.failed, &n.host.copies.received, count)
	}
	return count, err
}

type outgoingCopy struct {
	// It keeps to the rate while leisure lasts.
	leisure  context.Context
	node     *Node
	w        io.Writer
	progress *copyProgress
	bytes    uint64
}

func (n *Node) beginCopy(leisure context.Context, to cluster.NodeID, w io.Writer) *outgoingCopy {
	cs, now := &n.host.copies, copySample{at: time.Now()}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if p := cs.progress[to]; p == nil || p.isOver() {
		cs.progress[to] = &copyProgress{older: now, newer: now, latest: now}
	}
	cs.progress[to].open++
	return &outgoingCopy{leisure: leisure, node: n, w: w, progress: cs.progress[to]}
}

func (p *copyProgress) isOver() bool { return p.open == 0 && time.Since(p.latest.at) > progressPeriod }

func (out *outgoingCopy) Write(data []byte) (written int, _ error) {
	cs, p := &out.node.host.copies, out.progress
	for piece := range slices.Chunk(data, ratePiece) {
		_ = out.node.keepToRate(out.leisure, &cs.sent, len(piece)) // It fails only if that ends.
		if _, err := out.w.Write(piece); err != nil {
			return written, err
		}
		size := uint64(len(piece))
		written, out.bytes = written+len(piece), out.bytes+size
		cs.mu.Lock()
		if p.sent, p.latest = p.sent+size, (copySample{time.Now(), p.latest.bytes + size}); p.latest.at.Sub(p.newer.at) > progressPeriod {
			p.older, p.newer = p.newer, p.latest
		}
		cs.mu.Unlock()
	}
	return written, nil
}

func (out *outgoingCopy) end(installed bool) {
	cs, p := &out.node.host.copies, out.progress
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if p.open, p.latest.at = p.open-1, time.Now(); installed {
		p.done, p.doneBytes = p.done+1, p.doneBytes+out.bytes
	} else {
		p.sent -= out.bytes
	}
}

// describe adds the bytes to a report's copies. A copy's size is not known ahead. But keys are
// hashed, so shards are much alike, and it is taken to be that of those done, or else of this node's replicas.
func (cs *copies) describe(report *cluster.Report) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for to, c := range report.Copies {
		size, underWay := (report.Space.Stored+report.LongLog.Bytes)/uint64(max(report.Replicas, 1)), uint64(0)
		if p := cs.progress[to]; p != nil && !p.isOver() {
			c.Sent, c.Rate, underWay = p.sent, float64(p.latest.bytes-p.older.bytes)/time.Since(p.older.at).Seconds(), p.sent-p.doneBytes
			if p.done > 0 {
				size = p.doneBytes / p.done
			}
		}
		c.Left = max(size*uint64(c.Shards), underWay) - underWay
		report.Copies[to] = c
	}
}
