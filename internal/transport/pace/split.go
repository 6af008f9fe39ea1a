package pace

import "time"

// Gather is the first part of the delay, in which a call waits for others to share its packets.
func (p Pacing) Gather() time.Duration { return min(p.Delay, maxGather) }

// Lap is the rest, in which a call waits for others to its shard, so that they share a log entry. That saves less for each millisecond.
func (p Pacing) Lap() time.Duration { return p.Delay - p.Gather() }
