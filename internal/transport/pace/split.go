package pace

import "time"

// Lap is the part of the delay in which a call waits for others to its shard, so that they share a log entry.
// The first few milliseconds of that save more than the last few of Gather.
func (p Pacing) Lap() time.Duration { return p.Delay / 3 }

// Gather is the rest, in which it waits for others to share its packets.
func (p Pacing) Gather() time.Duration { return p.Delay - p.Lap() }
