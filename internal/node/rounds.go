package node

import (
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/cores"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/storage/rundir"
)

var (
	errNoCluster = errors.New("looking for the cluster")
	errChecking  = cluster.Spare.Because("checking the store for damage")
	errDisplaced = errors.New("the map has a node of this name at another address")
	errOtherMap  = errors.New("the map does not follow from the one that this node started with")
	errStopped   = errors.New("the node has stopped")
)

// status is what other goroutines may know of the core.
type status struct {
	// These turn the monotonic clock into cluster time, and into that of most wall clocks. They are 0 while unknown.
	offset, wallsOffset uint64
	ready               error
	overloaded, slow    bool
	room                int
	rebooted            bool
}

// smallMachine is the most cores of a machine that has none to spare for bursts of other work.
const smallMachine = 2

// runRounds is the one goroutine that drives the core.
func (n *Node) runRounds() {
	alarm, err := sleep.NewAlarm()
	if err != nil {
		n.fail(err)
		return
	}
	defer alarm.Close()
	var in core.Input
	var took, noteAliveAt time.Duration
	var hurried bool
	timer, count := time.NewTimer(0), cores.Count()
	for {
		select {
		case <-n.inbox.wake:
		case <-timer.C:
		case <-n.failed.Done():
			return
		}
		began, pacing := n.mono(), n.pacer.Pacing()
		// A busy node's rounds read the peers' sockets, which saves wake-ups. On a small machine they serve the clients' too.
		busy := pacing.Round > 0
		if busy {
			n.front.Receive()
		}
		n.links.Collect(n.inbox.maxPacketBytes, n.inbox.addCollected)
		n.inbox.swap(&in)
		in.Mono, in.Wall = n.clocks.read()
		in.Boot = rundir.SinceBoot()
		in.Took, in.Taken, in.Unread = took, n.rivals.Taken(), n.front.Behind()
		in.Beside, n.host.inLanes = max(took-n.host.inLanes, 0), 0
		in.Lap, in.Space = pacing.Lap(), n.room.Load()
		in.ReadWait, in.DiskShort = n.disk.reads.wait(in.Mono), n.host.disk.Short(in.Mono, pacing)
		if err := n.core.Round(&in); err != nil {
			n.fail(err)
			return
		}
		n.host.sendPackets()
		n.publishStatus()
		if in.Mono >= noteAliveAt && n.core.TakesPart() {
			n.mark.NoteAlive(rundir.SinceBoot())
			noteAliveAt = in.Mono + timeout.Heartbeat
		}
		lastTurn, lap := n.core.Turn()
		n.lastTurn.Store(int64(lastTurn))
		n.lap.Store(int64(lap))
		n.witnessed.Store(n.core.Witnessed())
		n.reckoned.Store(n.core.Reckoned())
		n.roundMono.Store(int64(in.Mono))
		n.roundWall.Store(int64(in.Wall))
		took = n.mono() - in.Mono
		n.timings.rounds.Observe(took.Seconds())

		if count == 1 {
			// The packets and the sync would wait for the clients' replies, and for all further rounds that are overdue.
			runtime.Gosched()
		}
		if lent := n.links.Borrow(busy); busy && (n.front.Send() || lent) {
			n.inbox.signal()
		}
		// Input gathers until the pace allows another round. If none comes, the core's timers bring one.
		earliest := began + pacing.Round
		if n.core.Gathers() {
			earliest = max(earliest, n.core.NextRound())
		}
		if lap > 0 {
			// A write now waits for several of these sleeps in a row, and clients time their packets by the turn.
			hurried = n.sleepInLap(alarm, min(earliest, lastTurn+lap), !hurried)
		} else {
			time.Sleep(earliest - n.mono())
		}
		timer.Reset(n.core.NextRound() - n.mono())
	}
}

// sleepInLap reports whether the end of a sync has cut the sleep short, so that its acknowledgements can leave at once.
// That may not happen twice in a row, or a node that syncs in every round would have no pace.
func (n *Node) sleepInLap(alarm *sleep.Alarm, until time.Duration, mayHurry bool) (hurried bool) {
	if mayHurry {
		n.host.awaitsSync.Store(alarm)
		defer n.host.awaitsSync.Store(nil)
	}
	alarm.Sleep(until - n.mono())
	return n.mono() < until
}

// roundsAreLate reports whether a busy node's last two rounds have taken twice as long as its pace asks.
func (n *Node) roundsAreLate() bool {
	round := n.pacer.Pacing().Round
	return round > 0 && n.mono()-time.Duration(n.roundMono.Load()) > 4*round
}

func (n *Node) publishStatus() {
	pressure := n.core.Pressure()
	was := *n.status.Load()
	is := status{ready: n.core.Ready(), overloaded: pressure.Overloaded, room: pressure.Room, slow: n.core.Slow()}
	if is.ready == nil && !n.checked() {
		// Whoever waits for this node may take another away next. A load balancer need not wait, as this may take hours.
		is.ready = errChecking
	} else if is.ready == cluster.ErrRetired && !n.catalog.Map().Retired {
		// The core can't tell the two apart, but a restore takes that for proof that this node will serve no more.
		if is.ready = errHalted; n.catalog.Held() {
			is.ready = errHeld
		}
	}
	if now := n.core.Now(); now.Told() != 0 {
		mono := uint64(now.Mono.Microseconds())
		is.offset, is.wallsOffset = now.Cluster-mono, n.core.Walls()-mono
	}
	is.rebooted = n.core.Rebooted()
	if is != was {
		n.status.Store(&is)
	}
	n.vouchForMember()
	n.logChanges(was, is)
}

func (n *Node) logChanges(was, is status) {
	if is.slow && !was.slow {
		n.config.Logger.Warn("this node is much slower than its peers, and gives them its shards", "why", n.core.Report().SlowBecause, "pace", n.core.Stats().Pace)
	} else if was.slow && !is.slow {
		n.config.Logger.Info("this node takes its shards back")
	}
	switch {
	case is.ready == was.ready:
	case is.ready == nil:
		n.config.Logger.Info("ready")
	default:
		n.config.Logger.Info("not ready", "because", is.ready)
	}
}

// layout returns the map for the core. A node that disputes another's acts as a retired one: it serves nobody, and makes up no majority.
func (n *Node) layout() *cluster.Map {
	// In this order, a dispute that a new map ends can't open the old one.
	halted := n.Halted() || n.catalog.Held()
	layout := n.catalog.Map()
	if halted {
		closed := *layout
		closed.Retired = true
		return &closed
	}
	return layout
}

// followCatalog passes new maps to the core, and calls stop if one lacks this node, or its history is given up.
func (n *Node) followCatalog(opened *cluster.Map, stop func()) {
	self, _ := opened.NodeNamed(n.config.Catalog.Name)
	for last := opened; ; {
		n.store.PurgeWithin(last.PurgeTimes())
		select {
		case <-n.catalog.Replaced():
			n.fail(catalog.ErrReplaced)
			return
		case <-n.catalog.Changed():
			layout := n.layout()
			named, listed := layout.NodeNamed(self.Name)
			switch {
			case n.catalog.Disputed() == catalog.ErrGivenUp || n.catalog.MustEnrol():
				stop()
				return
			case !listed || named.ID != self.ID && named.ClientAddr != self.ClientAddr:
				n.config.Logger.Warn("this node was removed from the cluster, and stops")
				stop()
				return
			case named.ClientAddr != self.ClientAddr:
				n.fail(errDisplaced)
				return
			case named.ID != self.ID || layout.Revision < last.Revision:
				n.fail(errOtherMap)
				return
			}
			last = layout
			if err := n.requireFormat(layout); err != nil {
				n.fail(err)
				return
			}
			n.inbox.add(func(in *core.Input) { in.Map = layout })
		case <-n.failed.Done():
			return
		}
	}
}

// ask runs question between two rounds, and returns its answer.
func ask[T any](ctx context.Context, n *Node, question func(*core.Core) T) (T, error) {
	var none T
	if !n.running.Load() {
		return none, errNoCluster
	}
	answer := make(chan T, 1)
	n.inbox.addDone(func() { answer <- question(n.core) })
	select {
	case value := <-answer:
		return value, nil
	case <-ctx.Done():
		return none, ctx.Err()
	case <-n.failed.Done():
		return none, errStopped
	}
}
