package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

// In these stories an owner logs a write and stops. The shard's other two replicas decide that id, and lose their disks.
// The former owner's log is the same in both. Only the nodes outside the shard have heard where the next term began.

func witnessedShape() shape {
	shape := calmShape(5)
	shape.format = newestFormat
	return shape
}

// logUnanswered applies one write, and has the owner log a second one behind a cut. It returns once another node owns the shard.
func (s script) logUnanswered(owner *machine, cut func()) *write {
	s.apply(owner)
	s.runFor(time.Second)
	wr := s.stamped(owner)
	cut()
	s.submitWrite(owner, wr)
	s.runFor(100 * time.Millisecond)
	s.Len(owner.process.core.Replica(0).Remains().Unsure, 1)
	owner.stop(killed)
	s.awaitOwner()
	return wr
}

// recoverFromFormerOwner loses the two disks, and returns once the recovered shard serves.
func (s script) recoverFromFormerOwner(first, second *machine) {
	s.wipe(first)
	s.wipe(second)
	s.startAll()
	s.awaitThat("the shard is whole", func() bool {
		s.recoverLost()
		return s.allWhole()
	})
	s.runFor(s.closedFor())
	s.rest()
}

func TestARecoveryLeavesOutAWriteThatALaterOwnerRefused(t *testing.T) {
	for name, meanwhile := range map[string]func(script){
		"at once": func(script) {},
		"after the witnesses have restarted": func(s script) {
			for _, m := range s.others() {
				m.restart(killed, 0)
				s.runFor(3 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOn(t, witnessedShape(), func(s script) {
				owner, first, second := s.cast()
				refused := s.logUnanswered(owner, func() { s.isolate(owner, time.Second) })
				s.Equal(api.Outcome_NOT_APPLIED, s.ask(first, refused.cancel(), refused).Outcome)
				meanwhile(s)
				s.recoverFromFormerOwner(first, second)
				if s.count(owner) != 1 {
					s.violate(TrueRefusals, "a recovery has applied %v, which a later owner had refused", refused)
				}
			})
		})
	}
}

func TestARecoveryKeepsAWriteThatALaterOwnerAcknowledged(t *testing.T) {
	tellOn(t, witnessedShape(), func(s script) {
		owner, first, second := s.cast()
		acknowledged := s.logUnanswered(owner, func() {
			s.cut(first, owner, time.Second)
			s.cut(second, owner, time.Second)
		})
		s.Equal(api.Outcome_APPLIED, s.ask(first, acknowledged.copy(), acknowledged).Outcome)
		s.recoverFromFormerOwner(first, second)
		s.Equal(2, s.count(owner))
	})
}
