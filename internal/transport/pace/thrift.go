package pace

import "time"

const (
	// A node waits for nothing until the use of its processors passes hasty, and again below calm. Not waiting may double or treble the use.
	calm, hasty = 0.22, 0.62
	// Between calm and hopeful only a try can show whether there is room for haste. Without tries, one burst would keep the node waiting for good.
	hopeful = 0.4
	// Haste has failed if it ends within tryTime. Each failure makes the wait for the next try four times as long.
	tryTime           = 10 * time.Second
	firstTry, lastTry = 3 * time.Second, 3 * time.Minute
)

// thrift decides whether a node waits at all.
type thrift struct {
	on bool
	// share is the smoothed use of the processors.
	share float64
	// lasted is the time since on has changed. putOff is how long thrift must last before a try, if the last one failed.
	lasted, putOff time.Duration
	// tried is set if the present haste began as a try.
	tried bool
}

func (t *thrift) trying() bool { return t.tried && t.lasted < tryTime }

func (t *thrift) observe(share float64) {
	t.share += smoothing * (share - t.share)
	t.lasted += period
	short := t.share > hasty || share > tight
	switch wait := max(t.putOff, firstTry); {
	case short && t.trying():
		*t = thrift{on: true, share: t.share, putOff: min(4*wait, lastTry)}
	case short && !t.on:
		*t = thrift{on: true, share: t.share}
	case short || !t.on:
	case t.share <= calm:
		*t = thrift{share: t.share}
	case t.share < hopeful && t.lasted >= wait:
		t.on, t.tried, t.lasted = false, true, 0
	}
}
