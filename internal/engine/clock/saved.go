package clock

import "github.com/parcelwise/waybill/internal/base/codec"

// Saved is what a node keeps in its log, for a start of all. Times are in µs.
type Saved struct {
	// Floor keeps slow clocks from setting the time back.
	Floor uint64
	// Ahead is how far cluster time may have been ahead of most wall clocks.
	Ahead uint64
	// Mark is Mark.At.
	Mark uint64
	Legacy
	// BootedAt is cluster time less the machine's boot clock, or 0. Run is the nonce of the run that logged it. Both need format 10.
	BootedAt, Run uint64
	// Age is not logged. It is how long ago all this was, if the machine has stayed up and so can tell.
	Age uint64
}

// Legacy is what a node knew when it last ran a format below 5. A shard whose last entry is of then starts its odometer from it.
type Legacy struct {
	// Reached is the time at which the node stopped. Owed is how much of that may not have passed for a deadline.
	Reached, Owed uint64
}

// Legacy returns the node's, which is zero as a rule.
func (c *Clock) Legacy() Legacy { return c.legacy }

// Inherit takes the latest time in the logs of a node that has never noted the time, as format 3 did not.
func (c *Clock) Inherit(logged uint64) { c.legacy.Reached = max(c.legacy.Reached, logged) }

// Save returns what to keep.
func (c *Clock) Save() Saved {
	return Saved{Floor: uint64(c.floor), Ahead: uint64(c.fence.ahead), Mark: c.mark.At, Legacy: c.legacy, BootedAt: c.boot.began, Run: c.boot.run}
}

// Append appends the encoding to buf. It begins as no note of format 4 could.
func (s Saved) Append(buf []byte) []byte {
	buf = codec.AppendUints(buf, 0, 1, s.Floor, s.Ahead, s.Mark, s.Reached, s.Owed)
	if s.BootedAt != 0 {
		buf = codec.AppendUints(buf, s.BootedAt, s.Run)
	}
	return buf
}

// Replay takes in a later note.
func (s *Saved) Replay(data []byte) error {
	var n [18]uint64 // Format 4 left out the zeros at the end.
	r := codec.NewReader(data)
	for i := 0; i < len(n) && r.More(); i++ {
		n[i] = r.Uint()
	}
	if n[0] == 0 && n[1] == 1 {
		*s = Saved{Floor: n[2], Ahead: n[3], Mark: n[4], Legacy: Legacy{Reached: n[5], Owed: n[6]}, BootedAt: n[7], Run: n[8]}
		return r.Err()
	}
	// Of format 4's numbers, these still matter. The last two are the lengths of the jumps that deadlines were put off by.
	reached, unwitnessed, ahead, believed, skip, earlier := n[0], n[1], n[2], n[3], n[5], n[14]
	*s = Saved{Floor: reached, Ahead: ahead, Mark: reached - unwitnessed + believed, Legacy: Legacy{reached, unwitnessed + skip + earlier}}
	return r.Err()
}
