package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

// recoverFrom forces a recovery, once the other machines of the shard run on empty disks.
func (s script) recoverFrom(survivor *machine) {
	for _, m := range s.machines {
		if m != survivor {
			s.wipe(m)
		}
	}
	s.startAll()
	s.awaitThat("the shard is whole", func() bool {
		s.recoverLost()
		return !slices.ContainsFunc(s.ledgers, s.isShort)
	})
	s.rest()
}

// An owner logs a write that never commits. The others decide its id anew, and then lose their disks.
func TestWriteInDoubtSaysLost(t *testing.T) {
	for name, again := range map[string]func(*write) *api.Request{"applied": (*write).copy, "cancelled": (*write).cancel} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s script) {
				owner, first, second := s.cast()
				s.apply(owner)
				wr := s.stamped(owner)
				s.isolate(owner, 100*time.Millisecond)
				s.submitWrite(owner, wr)
				s.runFor(90 * time.Millisecond)
				owner.stop(killed)

				s.awaitOwner()
				s.NotEqual(api.Outcome_UNKNOWN, s.ask(first, again(wr), wr).Outcome)
				s.apply(first)

				s.recoverFrom(owner)
				for _, request := range []*api.Request{wr.copy(), wr.cancel(), wr.lookUp(), wr.reuse()} {
					s.Equal(api.Cause_LOST, s.ask(owner, request, wr).Cause)
				}
				s.Equal(2, s.count(owner), "its effect is kept")
			})
		})
	}
}
