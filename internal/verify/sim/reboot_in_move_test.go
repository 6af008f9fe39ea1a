package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// Only the owner knows that a learner's promotion has committed, and only that learner gets the next
// leader's first entry. After a loss of power the others wait for it to campaign, and it takes itself for a learner.
func TestAllRebootAndALearnerHasNotHeardOfItsPromotion(t *testing.T) {
	tell(t, 4, func(s script) {
		owner, staying, leaving := s.cast()
		coming := s.others()[0]
		log := func(m *machine) *raftlog.Log { return m.process.core.Replica(0).Log() }
		s.place(0, owner.id, staying.id, coming.id)
		s.until("the learner exists", func() bool { return coming.process.core.Replica(0) != nil })
		s.until("the promotion is sent", func() bool { return slices.ContainsFunc(log(owner).Unapplied(), raftlog.Entry.ChangesMembers) })
		for _, m := range []*machine{staying, leaving, coming} {
			s.cut(owner, m, forGood)
		}
		term := log(owner).Last().Term
		s.until("a vote is asked for", func() bool { return leaving.process.seen[0].term > term })
		s.cut(staying, leaving, forGood)
		s.cut(staying, owner, forGood)
		s.until("the learner has the longest log", func() bool { return log(coming).Last().Term > term })
		s.wipe(staying)
		s.isolate(leaving, forGood)
		s.runFor(15 * time.Second) // The owner's checkpoint keeps what it knows.
		s.cutPower()
	})
}
