package node

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/transport/pace"
)

// A snapshot goes as a copy of package ferry: a byte that says if it is urgent, its summary, and then its data. The receiver takes it once the replica durably holds them.

const (
	// A snapshot gives up its place among the streams while it waits to be installed, which
	// takes several times as long. Otherwise sender and receiver would take turns at idling.
	maxStreaming, maxReceiving = 8, 256
	// These are the budget that it takes to have a place. A stream holds a few blocks of each segment, and a receiver a frame or two.
	memoryPerStream, memoryPerReceiver = 64 << 20, 8 << 20
	maxSummarySize                     = 64 << 10
	// roomTime bounds the wait for a place.
	roomTime = 20 * time.Second
)

type snapshotLimits struct {
	streaming, receiving *semaphore.Weighted
	// urgent has the places of the streams that clients wait for.
	urgent *semaphore.Weighted
	// stalled has those of the streams whose receivers are out of reach.
	stalled *semaphore.Weighted
	// Backups, restores and exports have places of their own, for snapshots and for reading the log, so no repair waits for them.
	copying, extracting *semaphore.Weighted
}

func newSnapshotLimits(memory int64) snapshotLimits {
	places := max(memory/memoryPerStream, 1)
	return snapshotLimits{
		streaming: semaphore.NewWeighted(min(places, maxStreaming)),
		receiving: semaphore.NewWeighted(min(max(memory/memoryPerReceiver, 1), maxReceiving)),
		urgent:    semaphore.NewWeighted(min(places, maxStreaming)),
		stalled:   semaphore.NewWeighted(min(places, maxStreaming)),

		copying:    semaphore.NewWeighted(min(places, maxStreaming)),
		extracting: semaphore.NewWeighted(2),
	}
}

// snapshotStream implements core.Stream.
type snapshotStream struct {
	// wanted ends when the stream is abandoned, and leisure also once it is urgent.
	wanted, leisure context.Context
	abandon, hurry  context.CancelFunc
	held            atomic.Bool
}

func newSnapshotStream(ctx context.Context) *snapshotStream {
	s := new(snapshotStream)
	s.wanted, s.abandon = context.WithCancel(ctx)
	s.leisure, s.hurry = context.WithCancel(s.wanted)
	return s
}

func (s *snapshotStream) Hurry()         { s.hurry() }
func (s *snapshotStream) Hold(held bool) { s.held.Store(held) }
func (s *snapshotStream) Abandon()       { s.abandon() }

// takePlace waits among the ordinary streams, until this one is urgent.
func (s *snapshotStream) takePlace(limits *snapshotLimits) (leave func(), err error) {
	if leave, err = takePlace(s.leisure, limits.streaming); s.leisure.Err() != nil && err != nil {
		return takePlace(s.wanted, limits.urgent)
	}
	return leave, err
}

func (h *host) SendSnapshot(to cluster.NodeID, summary state.Summary, snapshot state.Snapshot, urgent bool, done func(bool)) core.Stream {
	n := h.node
	stream := newSnapshotStream(n.failed)
	if urgent {
		stream.Hurry()
	}
	h.working.Go(func() {
		defer stream.Abandon()
		err := errors.Join(h.sendSnapshot(stream, to, summary, snapshot), snapshot.Close())
		if errors.Is(err, state.ErrDamaged) || errors.Is(err, state.ErrBadBlock) {
			n.fail(err)
		} else if err != nil {
			n.config.Logger.Debug("could not send a snapshot", "shard", summary.Shard, "to", to, "error", err)
		}
		n.inbox.addDone(func() { done(err == nil) })
	})
	return stream
}

func (h *host) sendSnapshot(stream *snapshotStream, to cluster.NodeID, summary state.Summary, snapshot state.Snapshot) (err error) {
	ctx, limits := stream.wanted, &h.snapshots
	leave, err := stream.takePlace(limits)
	if err != nil {
		return err
	}
	defer func() { leave() }()
	carried := h.copies.sender.Send(ctx, to)
	defer carried.Close()
	// A copy whose receiver is away lets one to another node have its place, if there is memory for what it keeps meanwhile.
	aside := false
	carried.Stalled = func(stalled bool) error {
		if stalled && !aside && limits.stalled.TryAcquire(1) {
			leave()
			aside, leave = true, sync.OnceFunc(func() { limits.stalled.Release(1) })
		}
		for !stalled && aside && ctx.Err() == nil {
			if next, err := stream.takePlace(limits); err == nil {
				leave()
				aside, leave = false, next
			}
		}
		return ctx.Err()
	}
	out := h.node.beginCopy(stream.leisure, to, carried)
	defer func() { out.end(err == nil) }()

	header := binary.LittleEndian.AppendUint32([]byte{byte(oneIf(stream.leisure.Err() != nil))}, uint32(len(summary.Data)))
	header = binary.LittleEndian.AppendUint32(header, crc32.ChecksumIEEE(summary.Data))
	if err := stream.write(out, &h.node.background, append(header, summary.Data...), snapshot); err != nil {
		return err
	}
	if err := carried.End(); err != nil {
		return err
	}
	leave()
	return carried.Verdict()
}

// write charges only the processor's time. A small shard's copy mostly waits for the disk, and
// if that counted too, a busy node would send about one a second: journal/bugs/cold-copies-crawl.md.
func (s *snapshotStream) write(out io.Writer, budget *pace.Budget, header []byte, data io.WriterTo) error {
	return pace.Working(func(clock func() time.Time) error {
		w := &paced{ctx: s.wanted, leisure: s.leisure, held: &s.held, w: out, budget: budget, clock: clock, since: clock()}
		if _, err := w.Write(header); err != nil {
			return err
		}
		_, err := data.WriteTo(w)
		return err
	})
}

// takePlace waits for a place, and returns what gives it up. That may be called more than once.
func takePlace(ctx context.Context, places *semaphore.Weighted) (leave func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, roomTime)
	defer cancel()
	if err := places.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return sync.OnceFunc(func() { places.Release(1) }), nil
}

func (h *host) initCopies() {
	n := h.node
	h.copies.progress = map[cluster.NodeID]*copyProgress{}
	h.copies.sender.Dial = func(ctx context.Context, to cluster.NodeID) (net.Conn, error) { return n.links.OpenStream(ctx, to) }
	h.copies.receiver.Take = func(from cluster.NodeID, r io.Reader) bool {
		installed, err := h.receiveSnapshot(r)
		if err != nil {
			n.config.Logger.Warn("could not receive a snapshot", "from", from, "error", err)
		}
		return installed
	}
}

func (h *host) receiveSnapshot(r io.Reader) (installed bool, _ error) {
	n := h.node
	doneReceiving, err := takePlace(n.failed, h.snapshots.receiving)
	if err != nil {
		return false, nil // The sender tries again.
	}
	defer doneReceiving()
	var urgent [1]byte
	if _, err := io.ReadFull(r, urgent[:]); err != nil {
		return false, err
	} else if urgent[0] == 0 {
		r = incomingCopy{n, r}
	}
	r = bufio.NewReaderSize(r, ratePiece)
	summary, err := readSummary(r)
	if err != nil {
		return false, err
	}
	staged, err := n.stage(&summary, r)
	if errors.Is(err, errStillNoRoom) {
		return false, nil // The log has told of the last try.
	} else if errors.Is(err, errNotNeeded) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return n.install(summary, staged), nil
}

func (n *Node) install(summary shard.Summary, staged state.Staged) (installed bool) {
	verdict := make(chan bool, 1)
	n.inbox.addDone(func() {
		n.core.ReceiveSnapshot(summary, staged, func(installed bool) { verdict <- installed })
	})
	select {
	case installed = <-verdict:
	case <-n.failed.Done():
	}
	return installed
}

func readSummary(r io.Reader) (shard.Summary, error) {
	var header [8]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return shard.Summary{}, err
	}
	data := make([]byte, min(binary.LittleEndian.Uint32(header[:]), maxSummarySize))
	if _, err := io.ReadFull(r, data); err != nil {
		return shard.Summary{}, err
	}
	if crc32.ChecksumIEEE(data) != binary.LittleEndian.Uint32(header[4:]) {
		return shard.Summary{}, errors.New("the snapshot's summary fails its checksum")
	}
	return shard.DecodeSummary(data)
}

// paced charges the time between writes, in which a snapshot is read and merged, to the node's budget.
type paced struct {
	// The charging ends with leisure, and the writing with ctx.
	ctx, leisure context.Context
	// held, if set, keeps it waiting for as long as it is true and leisure lasts.
	held   *atomic.Bool
	w      io.Writer
	budget *pace.Budget
	// since is when the work on the next bytes began, by clock.
	since time.Time
	clock func() time.Time
}

func (p *paced) Write(data []byte) (int, error) {
	if p.leisure.Err() == nil {
		_ = p.budget.Spend(p.leisure, p.clock().Sub(p.since)) // It fails only if that ends.
	}
	for p.held != nil && p.held.Load() && p.leisure.Err() == nil {
		_ = sleep.For(p.leisure, timeout.Heartbeat/4)
	}
	if err := p.ctx.Err(); err != nil {
		return 0, err
	}
	defer func() { p.since = p.clock() }()
	return p.w.Write(data)
}
