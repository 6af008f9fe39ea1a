package stale

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// Dates turns the moment of a proof into a cluster time. It remembers both clocks' readings, as neither can be worked out from the other.
type Dates struct {
	// recent is a ring, which reaches back further than the proofs of an idle shard.
	recent [32]date
	newest int
}

type date struct {
	moment time.Duration
	time   uint64
}

// Note takes the Clock and the cluster's time, as they are at the start of a round.
func (d *Dates) Note(now time.Duration, clusterTime uint64) {
	if now-d.recent[d.newest].moment >= timeout.Tick/4 {
		d.newest = (d.newest + 1) % len(d.recent)
		d.recent[d.newest] = date{now, clusterTime}
	}
}

// Before returns a cluster time that had come by a moment, or 0.
func (d *Dates) Before(moment time.Duration) uint64 {
	for back := range len(d.recent) {
		if at := d.recent[(d.newest+len(d.recent)-back)%len(d.recent)]; at.moment <= moment {
			return at.time
		}
	}
	return 0
}
