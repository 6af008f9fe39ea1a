package sim

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// The window is measured here in true time, from an id's first send. It is
// promised for ids that were stamped with cluster time, whatever happens to
// wall clocks under a running cluster. Nodes that start with no running peer
// to ask must trust their wall clocks, so what time jumps by then is not counted.

// timeline follows cluster time across all nodes.
type timeline struct {
	// ahead is how far, in µs, the fastest node's cluster time was last seen ahead of true time.
	ahead int64
	// highest is the latest time that any node has had. It may be in a log, and so come back after a cold start has set time back.
	highest uint64
	// jumped sums the jumps forward at cold starts.
	jumped time.Duration
	// stepped is set once any wall clock has been stepped.
	stepped bool
}

// stamp is what was so when an id was first sent.
type stamp struct {
	sent, jumped time.Duration
	// fresh is set if the seq was nearly the fastest node's time, or later.
	fresh bool
}

func (w *world) trueTime() int64 { return epoch + w.now.Microseconds() }

// clusterTimes returns the range of the times of the nodes that have one, or zeros.
func (w *world) clusterTimes() (slowest, fastest uint64) {
	for _, m := range w.machines {
		if p := m.process; p != nil && p.knowsTime {
			now := p.clusterTime()
			fastest = max(fastest, now)
			if slowest == 0 || now < slowest {
				slowest = now
			}
		}
	}
	return slowest, fastest
}

// frontier returns the latest time that any owner could go by now.
func (w *world) frontier() uint64 {
	if _, fastest := w.clusterTimes(); fastest != 0 {
		w.time.ahead = int64(fastest) - w.trueTime()
	}
	w.time.highest = max(w.time.highest, uint64(w.trueTime()+w.time.ahead))
	return w.time.highest
}

func (w *world) stamp(seq uint64) stamp {
	// Half the grace is left for steering and drift.
	lag := uint64(w.shape.window.Microseconds()) / 30
	return stamp{sent: w.now, jumped: w.time.jumped, fresh: seq+lag >= w.frontier()}
}

// noteTime sees a node settle on a cluster time.
func (w *world) noteTime(p *process) {
	jump := time.Duration(int64(p.clusterTime())-int64(w.frontier())) * time.Microsecond
	ahead := time.Duration(int64(p.clusterTime())-w.trueTime()) * time.Microsecond
	p.knowsTime = true
	w.logf("%v takes the time to be true time %+v", p.machine, ahead)
	// A peer's time is never ahead of the frontier, so only a cold start can jump.
	if jump > time.Minute && w.shape.nodes > 1 && !slices.ContainsFunc(w.machines, p.startsBeside) {
		w.violate(FullWindow, "%v has trusted its own wall clock alone", p.machine)
	}
	if min(jump, ahead) > time.Minute && !w.mostWereAhead(p.machine.layout.Nodes) {
		w.violate(FullWindow, "%v has trusted a minority of the wall clocks", p.machine)
	}
	w.time.jumped += max(jump, 0)
}

// mostWereAhead reports whether over half of the nodes have ever had wall clocks ahead of true time.
func (w *world) mostWereAhead(nodes []cluster.Node) bool {
	ahead := 0
	for _, node := range nodes {
		if w.machine(node.ID).wasAhead {
			ahead++
		}
	}
	return 2*ahead > len(nodes)
}

// startsBeside reports whether m is another machine that has been without the time since p started.
func (p *process) startsBeside(m *machine) bool {
	return m != p.machine && m.timelessAt != 0 && m.timelessAt >= p.started
}

func (w *world) checkExpired(a *attempt) {
	s, lasts := a.write.stamp, w.shape.window
	if a.request.GetOutcome() != nil {
		lasts = w.shape.keepOutcomes
	}
	// Cluster time may be steered by a hundredth. Over the window, the grace covers that.
	lasts -= (lasts - w.shape.window) / 50
	if age := w.now - s.sent + w.time.jumped - s.jumped; s.fresh && age < lasts {
		w.violate(FullWindow, "the %v is called expired %v after its first send", a, age)
	}
	// However it was stamped, some node must have had a time that much later.
	if age := time.Duration(int64(w.frontier())-int64(a.write.request.Seq)) * time.Microsecond; age < lasts {
		w.violate(FullWindow, "the %v is called expired, and no node has had a time more than %v after it", a, age)
	}
}

// tooOld reports whether an id is 1.2 windows old on every node's clock, with a second to spare for nodes yet to start.
func (w *world) tooOld(wr *write) bool {
	slowest, _ := w.clusterTimes()
	return !w.time.stepped && slowest > wr.request.Seq+uint64((w.shape.window*6/5+time.Second).Microseconds())
}

func (w *world) checkInWindow(a *attempt) {
	if a.tooOld && !w.time.stepped && a.request.GetOutcome() == nil {
		w.violate(FullWindow, "the %v is not rejected, though it is past its window", a)
	}
}
