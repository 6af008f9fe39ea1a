package pace

import "time"

// Lap is the part of the delay in which a call waits for the owners' turn, so that it shares a log entry, and a round.
// A longer one would save no more than Gather loses, and its longer rounds lengthen the waits: journal/one-turn.md.
func (p Pacing) Lap() time.Duration { return p.Delay / 3 }

// Gather is the rest, in which it waits for others to share its packets.
func (p Pacing) Gather() time.Duration { return p.Delay - p.Lap() }
