package admission

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

const (
	// roundTime is how long a full round should take, unless its overhead is a large part of that.
	roundTime = 10 * time.Millisecond
	// minRound is admitted however long it takes, so that a round always gets somewhere.
	minRound = 32
)

// fading is a sum in which each part shrinks with its age. Steady input comes to its rate times the span.
type fading float64

func (f *fading) add(value float64, passed, span time.Duration) {
	*f = *f*fading(span)/fading(span+passed) + fading(value)
}

// limits follow what the node gets done.
type limits struct {
	table *limit.Table
	// worked is the work of the last twenty or so full rounds. overhead has their time.
	worked fading
	// finished is the work that was answered in the last timeout.InProgress.
	finished fading
	overhead overhead
}

// roundWork is what a round has done.
type roundWork struct {
	// admitted is the work of its calls, and received stands for the bytes that it had from other nodes.
	admitted, received int
	// limited means that it left calls waiting only to keep itself short.
	limited bool
}

// ranRound notes a round's time and work. Only rounds age the sums, as rest tells nothing of their cost.
func (l *limits) ranRound(now, took, beside time.Duration, work roundWork) {
	span := max(20*roundTime, 4*l.overhead.roundTime())
	l.overhead.noteSeen(beside, work.limited)
	took -= beside
	admitted := float64(work.admitted)
	if took > span { // The process was paused.
		took, admitted = span, admitted*float64(span)/float64(took)
	}
	if l.overhead.inTrial() {
		l.overhead.ranHalved(now, took, admitted)
		return
	}
	l.worked.add(float64(work.admitted+work.received), took, span)
	l.overhead.ranUsual(now, took, span, admitted, work.limited)
}

// perRound returns the work of a full round.
func (l *limits) perRound() int { return l.workIn(l.overhead.roundTime() - l.overhead.total()) }

// workIn returns the work that takes so much time beside the overhead, within the bounds for one round.
func (l *limits) workIn(length time.Duration) int {
	work := l.table.Of(limit.RoundWork)
	if rounds := l.overhead.usual; rounds.took != 0 {
		// The overhead is only an estimate, and must not make calls seem free.
		forWork := max(rounds.took-fading(l.overhead.time)*rounds.count, rounds.took/4)
		work = int(min(max(l.worked*fading(length)/forWork, minRound), fading(work)))
	}
	if l.overhead.inTrial() {
		return (work + 1) / 2
	}
	return work
}

// inProgress returns how much may be in progress. By Little's law, a call then takes at most
// timeout.InProgress. While calls take less, each that is finished makes room for two.
func (l *limits) inProgress() int { return max(int(l.finished), l.table.Of(limit.FirstInProgress)) }

// enoughWaiting returns about half a second's work.
func (l *limits) enoughWaiting() int { return max(l.inProgress()/4, 2) }

func (l *limits) finish(work int, passed time.Duration) {
	l.finished.add(float64(work), passed, timeout.InProgress)
}

// hit counts which limit on work has left calls waiting.
func (l *limits) hit(inProgress int) {
	if inProgress >= l.inProgress() {
		l.table.Hit(limit.FirstInProgress)
	} else {
		l.table.Hit(limit.RoundWork)
	}
}
