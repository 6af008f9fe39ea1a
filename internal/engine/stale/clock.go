package stale

import "time"

// Clock measures the age of proofs. It must never be slow, and to be fast only costs a strong read.
// So it follows the boot clock, which runs on while the machine is suspended, and any leap of the others: a hypervisor
// that has frozen a machine may set only its wall clock afterwards.
type Clock struct {
	// Now is above 0 from the first Tick on.
	Now time.Duration
	Dates

	mono, boot, wall time.Duration
}

// jitter is how far clocks may seem to differ because they are not read at once. It must not add up.
const jitter = time.Millisecond

// Tick takes the machine's clocks, as read after the round's calls had arrived. Boot is 0 where there is no such clock.
func (c *Clock) Tick(mono, boot time.Duration, wallMicros uint64) {
	wall := time.Duration(wallMicros) * time.Microsecond
	if boot == 0 {
		boot = mono
	}
	step := boot - c.boot
	if other := max(mono-c.mono, wall-c.wall); c.Now != 0 && other > step+jitter {
		step = other
	}
	c.Now, c.mono, c.boot, c.wall = c.Now+step, mono, boot, wall
}

// usable returns how old a proof may seem for a max_stale. A time daemon may slow all clocks by a tenth.
func usable(maxStale time.Duration) time.Duration { return maxStale - maxStale/8 }
