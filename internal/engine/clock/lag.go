package clock

import "github.com/parcelwise/waybill/internal/base/cluster"

// A backup's ids and deadlines were made from the old cluster's time. So it carries that time's lag, and
// a restore is to it as a start of all. The resulting skip is in the restored cluster's map.

// Lag returns the node's account for a backup.
func (c *Clock) Lag() cluster.Lag {
	saved := c.Save()
	return cluster.Lag{Skip: c.withInherited(saved.Skip), Behind: saved.Behind}
}

// MergeLags returns a lag that does for two accounts of one cluster.
func MergeLags(s cluster.Settings, a, b cluster.Lag) cluster.Lag {
	behind := either(a.Behind, b.Behind)
	if a.Behind.Length != 0 && b.Behind.Length != 0 {
		behind.End = min(a.Behind.End, b.Behind.End)
	}
	return cluster.Lag{Skip: keeping{s.Window, s.KeepOutcomes}.covering(a.Skip, b.Skip), Behind: behind}
}

// SkipOf returns what a lag comes to, if the time goes on from what the wall clocks show.
func SkipOf(s cluster.Settings, lag cluster.Lag, walls int64) Skip {
	if refutes(walls, lag.Behind) {
		return lag.Skip
	}
	jump := lag.Behind
	jump.Length, jump.End = min(jump.Length, walls-jump.Start), walls
	return keeping{s.Window, s.KeepOutcomes}.grown(lag.Skip, jump)
}

// Inherit takes the skip of the cluster that this one is restored from. Nothing was made from this one's time before the fence.
func (c *Clock) Inherit(skip Skip, fence uint64) { c.inherited, c.fence = skip, int64(fence) }

func (c *Clock) withInherited(own Skip) Skip {
	return c.grown(c.grown(c.inherited, own.Earlier), own.Jump)
}
