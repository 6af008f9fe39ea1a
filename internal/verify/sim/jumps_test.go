package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

// jumpWithoutAnOwner has the four nodes outside the shard restart on later clocks, so that the time jumps.
func (s script) jumpWithoutAnOwner(witness *machine, to time.Duration) {
	for _, m := range s.others() {
		m.setClock(to)
		m.restart(killed, 0)
		s.runFor(time.Second)
	}
	s.until("the time has jumped", func() bool { return s.ahead(witness.process.clusterTime()) > to-time.Minute })
}

func (s script) keepsItsWindow(m *machine, wr *write) {
	s.Less(s.now-wr.stamp.sent, s.shape.window)
	if answer := s.ask(m, wr.copy(), wr); answer.Outcome != api.Outcome_APPLIED {
		s.violate(FullWindow, "%v gets %v within its window", wr, answer)
	}
}

func TestSeveralJumpsBetweenOwnersAgeNoId(t *testing.T) {
	shape := calmShape(7)
	shape.window = time.Minute
	tellOn(t, shape, func(s script) {
		owner, first, second := s.cast()
		first.stop(killed) // It then lacks the write, and can't be elected.
		young := s.apply(owner)
		second.stop(killed)
		s.until("the shard has no owner", func() bool { return s.owner(0) == nil })
		s.jumpWithoutAnOwner(owner, time.Hour)
		s.jumpWithoutAnOwner(owner, 2*time.Hour)
		first.start()
		s.awaitOwner()
		s.keepsItsWindow(owner, young)
		second.start()
	})
}
