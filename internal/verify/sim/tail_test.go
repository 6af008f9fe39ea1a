package sim

import (
	"bytes"
	"testing"
	"time"
)

// These stories must hold even if every start passes for proven: the log's own checks are the other defence.

// damageLoneTail has writes commit on two nodes until the follower's log has begun a new file, and damages
// the end of that log. The owner is away at first.
func (s script) damageLoneTail(damage func(*disk)) {
	holder, victim, lagging := s.cast()
	lagging.stop(killed)
	s.runFor(time.Second)
	wr := s.apply(holder)
	for first := victim.disk.tail.name; victim.disk.tail.name == first; {
		wr = s.apply(holder)
	}
	s.cutPower()
	s.runFor(time.Second)
	damage(victim.disk)
	victim.disk.harmed = true
	s.waitsForHolder(wr, holder)
}

func TestLastWriteHasABitFlipped(t *testing.T) {
	tell(t, 3, func(s script) {
		s.damageLoneTail(func(d *disk) {
			rewrite(d.files, d.tail.name, func(data []byte) []byte {
				data[bytes.LastIndex(data, []byte(s.keys[0]))] ^= 1
				return data
			})
		})
	})
}

func TestLastFilesOfTheLogAreLost(t *testing.T) {
	shape := calmShape(3)
	shape.checkpointSize = 1 << 20 // A checkpoint beyond the log's end would give the loss away.
	tellOn(t, shape, func(s script) { s.damageLoneTail((*disk).loseLastFiles) })
}
