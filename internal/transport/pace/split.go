package pace

import "time"

// Lap is the part of the delay in which a call waits for the owners' turn, so that it shares a log entry, and a round.
// The last millisecond of that saves about as much as the last of Gather: journal/one-turn.md.
func (p Pacing) Lap() time.Duration { return p.Delay * 4 / 9 }

// Gather is the rest, in which it waits for others to share its packets.
func (p Pacing) Gather() time.Duration { return p.Delay - p.Lap() }
