package admission

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

const (
	// roundTime is how long the calls that one round admits should take.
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
	// took and worked are the time of the last twenty or so full rounds, and the work done in them.
	took, worked fading
	// finished is the work that was answered in the last timeout.InProgress.
	finished fading
}

// ranRound notes a round's time and work. Only rounds age the sums, as rest tells nothing of their cost.
func (l *limits) ranRound(took time.Duration, work int) {
	const span = 20 * roundTime
	took = min(took, span) // The process was paused.
	l.took.add(float64(took), took, span)
	l.worked.add(float64(work), took, span)
}

// perRound returns the work that takes roundTime.
func (l *limits) perRound() int {
	most := l.table.Of(limit.RoundWork)
	if l.took == 0 {
		return most
	}
	return int(min(max(l.worked*fading(roundTime)/l.took, minRound), fading(most)))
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
