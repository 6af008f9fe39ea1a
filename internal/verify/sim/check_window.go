package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/clock"
)

// The window is measured here in true time, from an id's first send. It is promised for ids that were stamped with
// the time of the sound nodes, whatever happens to a minority's clocks, and to any wall clocks under a running cluster.
// Only if most wall clocks have been wrong may a start of all cost an id or a record some of its time, and never at once.

// timeline follows cluster time across the nodes whose monotonic clocks are sound.
type timeline struct {
	// ahead is how far, in µs, the fastest node's cluster time was last seen ahead of true time.
	ahead int64
	// highest is the latest time that any node has had. It may be in a log, and so come back after a cold start has set time back.
	highest uint64
	// jumped sums the jumps forward that most wall clocks caused.
	jumped time.Duration
	// skipped also has those that only came back to a time that had been reached, or to true time. Doubted is the part that the nodes have yet to get over.
	skipped, doubted time.Duration
	// resumed is the cluster time after the latest jump or start of a majority, which was at resumedAt.
	resumed   uint64
	resumedAt time.Duration
	// caughtUp is the latest time to which a node has jumped from one that it had been sure of, and that was behind, or that it has lost and then taken from the wall clocks.
	caughtUp uint64
	// stepped is set once any wall clock has been stepped, and the others once over half have been ahead, or off either way.
	stepped, mostAhead, mostOff bool
	// unseen is set after one of those jumps that the nodes could not tell: most disks had never held the time, as in the older format.
	unseen bool
	// refuted is the most that any node has found cluster time to be ahead of the wall clocks, after a start of all.
	refuted uint64
	// skip covers all that the nodes have allowed for. BehindFrom is the earliest cluster time that a wall clock has been well ahead of.
	skip       clock.Skip
	behindFrom uint64
	// overtaken is set once most wall clocks have been seconds ahead of a node's time. Nothing tells since when that was behind.
	overtaken bool
	// stood is set once a machine has been suspended and left with its wall clock behind. To the others, that is as if all had been slow.
	stood bool
}

// stamp is what was so when an id was first sent.
type stamp struct {
	sent, jumped, skipped time.Duration
	// fresh is set if the seq was nearly the fastest node's time, or later. SetBack is set if that was behind an earlier time.
	fresh, setBack bool
}

func (w *world) trueTime() int64 { return epoch + w.now.Microseconds() }

func (p *process) hasSoundTime() bool {
	return p != nil && p.knowsTime && p.core.Now().Sure() && !p.machine.wrongClock
}

// clusterTimes returns the range of the times of the sound nodes that have one, or zeros.
func (w *world) clusterTimes() (slowest, fastest uint64) {
	for _, m := range w.machines {
		if p := m.process; p.hasSoundTime() {
			now := p.clusterTime()
			fastest = max(fastest, now)
			if slowest == 0 || now < slowest {
				slowest = now
			}
		}
	}
	return slowest, fastest
}

// frontier returns the latest time that any sound owner could go by now.
func (w *world) frontier() uint64 {
	if _, fastest := w.clusterTimes(); fastest != 0 {
		w.time.ahead = int64(fastest) - w.trueTime()
	}
	w.time.highest = max(w.time.highest, uint64(w.trueTime()+w.time.ahead))
	return w.time.highest
}

// front is the frontier and the fastest node's lead, as of before a round. An answer that is checked within the round moves the timeline's on.
type front struct {
	highest uint64
	ahead   time.Duration
}

func (w *world) front() front {
	highest := w.frontier()
	return front{highest, time.Duration(w.time.ahead) * time.Microsecond}
}

func (w *world) stamp(seq uint64) stamp {
	// Half the grace is left for steering and drift.
	lag := uint64(w.shape.window.Microseconds()) / 30
	s := stamp{sent: w.now, jumped: w.time.jumped, skipped: w.time.skipped, fresh: seq+lag >= w.frontier()}
	if _, fastest := w.clusterTimes(); !s.fresh && fastest != 0 && seq+lag >= fastest {
		s.fresh, s.setBack = true, true
	}
	return s
}

// noteTime sees a node's cluster time after a round.
func (w *world) noteTime(p *process, before front) {
	now, first := p.core.Now(), !p.knowsTime
	if !now.Sure() {
		p.machine.timelessAt = w.now
		return
	}
	if errors.Is(p.core.CheckFence(nil), clock.ErrTied) {
		p.machine.tiedAt = w.now
	}
	p.knowsTime, w.time.refuted = true, max(w.time.refuted, now.Refuted)
	w.time.mostAhead = w.time.mostAhead || w.mostWereAhead(p.core.Map().Nodes)
	w.time.mostOff = w.time.mostOff || w.most(p.core.Map().Nodes, func(m *machine) bool { return m.wasOff })
	w.noteSkip(p, now)
	jump := time.Duration(int64(now.Cluster)-int64(before.highest)) * time.Microsecond
	ahead := time.Duration(int64(now.Cluster)-w.trueTime()) * time.Microsecond
	if first {
		w.logf("%v takes the time to be true time %+v, with the doubts %+v", p.machine, ahead, now.Doubt)
	}
	// A peer's time is never ahead of the frontier, so only a cold start can jump, or the end of a tie, which takes most wall clocks.
	together := first && (w.shape.nodes == 1 || slices.ContainsFunc(w.machines, p.startsBeside))
	if first && jump > time.Minute && !together && !w.endsTie(p) {
		w.violate(FullWindow, "%v has trusted its own wall clock alone", p.machine)
	}
	if first && min(jump, ahead) > time.Minute && !w.mostWereAhead(p.machine.layout.Nodes) {
		w.violate(FullWindow, "%v has trusted a minority of the wall clocks", p.machine)
	}
	if !w.time.mostAhead && ahead > w.mayBeAhead() {
		w.violate(FullWindow, "a minority of the clocks has put the time of %v ahead by %v", p.machine, ahead)
	}
	// The node's word that it went by the wall clocks is needed, but is never enough.
	fromWalls := w.resumesWithMost(p) && now.Cluster < now.Resumed+500_000
	if !first && (ahead-p.ahead > time.Second*2/5 && p.ahead < -time.Second/3 || fromWalls) {
		w.time.caughtUp = max(w.time.caughtUp, min(now.Cluster, uint64(w.trueTime())))
	}
	w.checkSkip(p, now.Skip, ahead)
	p.ahead, p.sureAt = ahead, w.now
	w.noteWait(p, first, ahead-before.ahead)
	if w.time.mostOff && jump > time.Second/10 {
		w.time.jumped += jump
		blank := func(m *machine) bool { return m.process != nil && !m.process.savedTime }
		w.time.unseen = w.time.unseen || w.most(p.core.Map().Nodes, blank)
	}
}

func (w *world) noteSkip(p *process, now clock.Now) {
	t := &w.time
	t.overtaken = t.overtaken || w.most(p.core.Map().Present(p.machine.id), func(m *machine) bool { return m.wall() > now.Cluster+2_500_000 })
	if s := now.Skip; s.Length != 0 {
		t.skip.Length, t.skip.Start, t.skip.End = max(t.skip.Length, s.Length), min(cmp.Or(t.skip.Start, s.Start), s.Start), max(t.skip.End, s.End)
		t.skip.Undated = max(t.skip.Undated, s.Undated)
	}
	if now.Skip.Undated+now.Skip.Earlier.Undated != 0 && !(t.overtaken && (t.mostOff || t.stood)) {
		w.violate(OnTime, "%v puts off all earlier deadlines, though most wall clocks were never wrong, or never ahead of the time", p.machine)
	}
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.wall() > now.Cluster+400_000 }) {
		t.behindFrom = min(cmp.Or(t.behindFrom, now.Cluster), now.Cluster)
	}
}

// resumesWithMost reports whether a node has only just found the time, and most have been without it meanwhile.
func (w *world) resumesWithMost(p *process) bool {
	since := max(p.started, p.sureAt)
	timeless := func(m *machine) bool { return m == p.machine || m.timelessAt >= since }
	return p.justFoundTime() && w.most(p.core.Map().Present(p.machine.id), timeless)
}

func (p *process) justFoundTime() bool { return p.sureAt == 0 || p.machine.timelessAt > p.sureAt }

// noteWait follows the wait after a jump. A node has just moved the time on by skip.
func (w *world) noteWait(p *process, first bool, skip time.Duration) {
	t, nodes := &w.time, p.core.Map().Present(p.machine.id)
	skips := skip > time.Second/10 && !p.machine.wrongClock
	if skips && t.mostOff {
		t.skipped, t.doubted = t.skipped+skip, t.doubted+skip
	}
	started := func(m *machine) bool { return m == p.machine || p.startsBeside(m) }
	if skips || first && w.most(nodes, started) {
		t.resumed, t.resumedAt = max(t.resumed, p.clusterTime()), w.now
	}
	// Until a window has passed, the clocks may yet take it back.
	agrees := func(m *machine) bool {
		return m.process.hasSoundTime() && m.wall()+uint64(w.ownersDiffer().Microseconds()) >= m.process.clusterTime()
	}
	if t.doubted > 0 && w.now > max(t.trialEnd(), t.resumedAt+w.shape.window*6/5)+time.Second && w.most(nodes, agrees) {
		t.doubted = 0
	}
}

// gap is the most that the nodes may doubt. The outages themselves add to it, and were all before resumedAt.
func (t *timeline) gap() time.Duration { return t.doubted + t.resumedAt }

func (t *timeline) trialEnd() time.Duration { return t.resumedAt + min(t.gap()/8, 10*time.Minute) }

// endsTie reports whether a node has joined others whose clocks were tied, and most wall clocks have reached its time.
func (w *world) endsTie(p *process) bool {
	tied := func(m *machine) bool { return m != p.machine && m.tiedAt != 0 && m.tiedAt >= p.started }
	reached := func(m *machine) bool {
		// A reading counts for 2 s, and may be from before a step back.
		return m.wall()+uint64(w.ownersDiffer().Microseconds()) >= p.clusterTime() || m.wasAhead && m.steppedAt >= max(p.started, w.now-3*time.Second)
	}
	return slices.ContainsFunc(w.machines, tied) && w.most(p.core.Map().Nodes, reached)
}

// mayBeAhead returns how far a node's time may be ahead while most clocks are right. A wrong monotonic clock may
// gain two seconds unseen, and a tenth while no majority is heard. What it logs meanwhile is a floor for the next start.
func (w *world) mayBeAhead() time.Duration {
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.wrongClock }) {
		return w.ownersDiffer() + 2*time.Second + w.now/10
	}
	return w.ownersDiffer()
}

func (w *world) ownersDiffer() time.Duration {
	return time.Second/2 + time.Duration(w.shape.drift*float64(w.now))
}

// mostWereAhead reports whether over half of the nodes have ever had wall clocks ahead of true time.
func (w *world) mostWereAhead(nodes []cluster.Node) bool {
	return w.most(nodes, func(m *machine) bool { return m.wasAhead })
}

func (w *world) most(nodes []cluster.Node, holds func(*machine) bool) bool {
	count := 0
	for _, node := range nodes {
		if holds(w.machine(node.ID)) {
			count++
		}
	}
	return 2*count > len(nodes)
}

// startsBeside reports whether m is another machine that has been without the time since p started.
func (p *process) startsBeside(m *machine) bool {
	return m != p.machine && m.timelessAt != 0 && m.timelessAt >= p.started
}

func (w *world) checkExpired(a *attempt) {
	s, lasts := a.write.stamp, w.shape.window
	age := w.now - s.sent
	if a.request.GetOutcome() != nil {
		lasts = w.shape.keepOutcomes
	}
	// A jump counts once the clocks have had their time to be mended.
	jumped := w.time.jumped - s.jumped
	if s.setBack {
		jumped = w.time.skipped - s.skipped
	}
	if age >= min(w.shape.window, jumped/10) || w.time.unseen {
		age += jumped
	}
	if s.fresh && age < lasts {
		w.violate(FullWindow, "the %v is called expired %v after its first send", a, age)
	}
	// However it was stamped, some sound node must have had a time that much later.
	if age := time.Duration(int64(w.frontier())-int64(a.write.request.Seq)) * time.Microsecond; age < lasts {
		w.violate(FullWindow, "the %v is called expired, and no node has had a time more than %v after it", a, age)
	}
}

// checkErasedOnTime holds an erasure to the shard's time, and to true time unless most clocks have been ahead.
func (w *world) checkErasedOnTime(key string, d deadline, e *loggedEntry) {
	deadline := d.expiresAt
	early := time.Duration(int64(deadline)-w.trueTime()) * time.Microsecond
	if deadline == 0 || deadline > e.times.Time || !w.time.mostAhead && early > w.ownersDiffer()+time.Second/2 {
		w.violate(OnTime, "%s is erased at %d, and its deadline is %d, in %v", key, e.times.Time, deadline, early)
	}
	life, lived := time.Duration(deadline-d.expirySet)*time.Microsecond, w.now-d.expirySent
	if !w.time.mostOff && d.expirySent != 0 && lived+w.ownersDiffer()+time.Second/2 < life {
		w.violate(OnTime, "%s is erased after %v of its %v", key, lived, life)
	}
}

// hasEnded reports whether a record must have expired by a shard's time. The nodes' word counts only if most wall
// clocks were wrong, or if the deadline was set while some wall clock was ahead of the time, which has jumped since.
// If most were, it may have been set before that too.
func (w *world) hasEnded(d deadline, shardTime uint64) bool {
	var late uint64
	if w.time.mostOff {
		late = w.time.refuted
	}
	t := &w.time
	behind := t.skip.Undated != 0 || t.behindFrom != 0 && d.expirySet+uint64(time.Second.Microseconds()) >= t.behindFrom
	if behind && d.expirySet < max(t.resumed, t.caughtUp) {
		late = max(late, t.skip.Since(d.expirySet))
	}
	return d.expiresAt != 0 && d.expiresAt+late <= shardTime
}

// tooOld reports whether an id is 1.2 windows old on every node's clock, with a second to spare for nodes yet to start.
// If a clock was wrong, an old id may get its outcome for one more window after the time has jumped or resumed.
func (w *world) tooOld(wr *write) bool {
	slowest, _ := w.clusterTimes()
	for _, m := range w.machines {
		if p := m.process; p != nil && p.knowsTime {
			slowest = min(slowest, p.clusterTime())
		}
	}
	since := wr.request.Seq
	if w.time.stepped {
		since = max(since, w.time.resumed, w.time.caughtUp)
	}
	return slowest > since+uint64((w.shape.window*6/5+time.Second).Microseconds())
}

func (w *world) checkInWindow(a *attempt) {
	if a.tooOld && (!w.time.stepped || w.tooOld(a.write)) && a.request.GetOutcome() == nil {
		w.violate(FullWindow, "the %v is not rejected, though it is past its window", a)
	}
}
