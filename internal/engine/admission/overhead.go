package admission

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

const (
	// A round lasts overheadMultiple times its overhead, if that is longer than roundTime. Calls then get two thirds of the node.
	overheadMultiple = 3
	// seenRounds is about how many rounds the host's word counts for.
	seenRounds = 4
	// trialRounds is how many a trial lasts. The first does not count, as it finishes what a full round began.
	trialRounds = 9
	// roundsBeforeTrial lets a burst pass, and the limit grow into what the last trial found.
	roundsBeforeTrial = 10
	// trialRest follows a trial that has changed little.
	trialRest = 2 * time.Second
)

// overhead is the time that a round takes whatever it admits: for the packets of many peers, say, or waiting for a processor.
// If it were charged to the calls, each smaller round would make them look dearer, and the next round smaller still.
//
// The host sees most of it, and says so at once. The rest is hidden among the calls' own time. Full rounds all
// look alike, so they can't tell that from dear calls. While the rounds' limit keeps calls waiting, a trial
// therefore halves it now and then. The time that does not fall with the work is the hidden overhead.
type overhead struct {
	// seen counts only while the limit keeps calls waiting. The sums below leave it out, and time is the hidden part.
	seen, time time.Duration
	// usual fades, and has the rounds outside trials. halved has those of the present trial.
	usual, halved roundSums
	// left counts the rounds that the trial has yet to end.
	left int
	// limitedFor is how long the limit has kept calls waiting. A trial begins no sooner than restUntil.
	limitedFor, restUntil time.Duration
}

type roundSums struct{ count, took, admitted fading }

func (s roundSums) mean() (took, admitted float64) {
	return float64(s.took / s.count), float64(s.admitted / s.count)
}

func (o *overhead) inTrial() bool { return o.left > 0 }

func (o *overhead) total() time.Duration { return o.seen + o.time }

// noteSeen trims its sample, as the process may have been paused.
func (o *overhead) noteSeen(beside time.Duration, limited bool) {
	if !limited {
		beside = 0
	}
	o.seen += (min(beside, timeout.Heartbeat) - o.seen) / seenRounds
}

// roundTime returns how long a full round should take. Its calls never hold it up for more than a heartbeat.
func (o *overhead) roundTime() time.Duration {
	return max(roundTime, min(overheadMultiple*o.total(), o.total()+timeout.Heartbeat))
}

func (o *overhead) prolonged() time.Duration { return o.roundTime() - max(roundTime, o.total()) }

// ranUsual takes a round outside a trial. If limited, it left calls waiting that only the rounds' limit kept out.
func (o *overhead) ranUsual(now, took, span time.Duration, admitted float64, limited bool) {
	if took == 0 {
		return
	}
	o.usual.count.add(1, took, span)
	o.usual.took.add(float64(took), took, span)
	o.usual.admitted.add(admitted, took, span)
	// No trial may come to tell that the overhead has gone.
	mean, _ := o.usual.mean()
	o.time = min(o.time, time.Duration(mean))

	if o.limitedFor += took; !limited {
		o.limitedFor = 0
	}
	if o.limitedFor >= roundsBeforeTrial*o.roundTime() && now >= o.restUntil {
		o.left, o.halved, o.limitedFor = trialRounds, roundSums{}, 0
	}
}

// ranHalved takes a round of a trial.
func (o *overhead) ranHalved(now, took time.Duration, admitted float64) {
	if o.left < trialRounds {
		o.halved = roundSums{o.halved.count + 1, o.halved.took + fading(took), o.halved.admitted + fading(admitted)}
	}
	if o.left--; o.inTrial() {
		return
	}
	before := o.roundTime()
	fullTime, fullWork := o.usual.mean()
	lessTime, lessWork := o.halved.mean()
	if lessWork < 0.75*fullWork {
		found := lessTime - lessWork*(fullTime-lessTime)/(fullWork-lessWork)
		// So few rounds are a poor sample, and a pause may have fallen among them.
		o.time = (o.time + time.Duration(min(max(found, 0), fullTime))) / 2
	}
	if (o.roundTime() - before).Abs() < before/4 {
		o.restUntil = now + trialRest
	}
}
