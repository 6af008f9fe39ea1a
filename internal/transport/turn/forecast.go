package turn

import "time"

// smoothing is about how many looks a count of turns counts for.
const smoothing = 4

// Forecast tells how long a stream that begins to wait will do so.
type Forecast struct {
	// turns is how many waits have lately ended from one look to the next.
	turns float64
}

// Look takes, every WatchInterval, how many streams wait for a turn, and how many of those that waited at the last look
// have had one. It returns the time of a lap at that pace, or 0 if hardly any stream is read, as the lap may then never end.
func (f *Forecast) Look(waiting, turns int) (lap time.Duration) {
	if f.turns += (float64(turns) - f.turns) / smoothing; f.turns < 1 {
		return 0
	}
	return time.Duration(float64(waiting) / f.turns * float64(WatchInterval))
}
