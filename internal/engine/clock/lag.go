package clock

import "github.com/parcelwise/waybill/internal/base/cluster"

// A backup's ids and deadlines were made from the old cluster's time. So it carries that time's lag, and
// a restore is to it as a start of all. The resulting skip is in the restored cluster's map.

// Lag returns the node's account for a backup.
func (c *Clock) Lag() cluster.Lag {
	saved := c.Save()
	return cluster.Lag{Skip: c.covering(saved.Skip, c.inherited), Behind: saved.Behind}
}

// MergeLags returns a lag that does for two accounts of one cluster.
func MergeLags(s cluster.Settings, a, b cluster.Lag) cluster.Lag {
	if a.Behind.Length == 0 {
		a.Behind = b.Behind
	} else if b.Behind.Length != 0 {
		a.Behind = Skip{Length: max(a.Behind.Length, b.Behind.Length), Start: min(a.Behind.Start, b.Behind.Start), End: min(a.Behind.End, b.Behind.End)}
	}
	a.Skip = keeping{s.Window, s.KeepOutcomes}.covering(a.Skip, b.Skip)
	return a
}

// SkipOf returns what a lag comes to, if the time goes on from what the wall clocks show.
func SkipOf(s cluster.Settings, lag cluster.Lag, walls int64) Skip {
	if refutes(walls, lag.Behind) {
		return lag.Skip
	}
	jump := Skip{Length: min(lag.Behind.Length, walls-lag.Behind.Start), Start: lag.Behind.Start, End: walls}
	return keeping{s.Window, s.KeepOutcomes}.grown(lag.Skip, jump)
}

// Inherit takes the skip of the cluster that this one is restored from.
func (c *Clock) Inherit(skip Skip) { c.inherited = skip }
