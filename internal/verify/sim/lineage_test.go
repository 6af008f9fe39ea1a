package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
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
				owner, first, _ := s.cast()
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

// Each id is from a clock so fast that no fence by time covers it.
func TestLineageFencesIDsFromAnyClock(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		ahead := func(lineage cluster.LineageName) *write {
			request := s.stamped(owner).request.CloneVT()
			request.Seq, request.Lineage = request.Seq+uint64(time.Minute.Microseconds()), lineage.String()
			return s.newWrite(request)
		}
		founded := s.layout().LineageName()
		writes := []*write{ahead(founded), ahead(cluster.LineageName{Cluster: 1}), ahead(cluster.LineageName{Cluster: founded.Cluster, Recovery: 2})}
		due := s.now + time.Minute
		s.recoverFrom(owner)
		s.runFor(due - s.now)
		for i, cause := range []api.Cause{api.Cause_LOST, api.Cause_NEVER_ARRIVED, api.Cause_RESTORING} {
			wr := writes[i]
			for _, request := range []*api.Request{wr.copy(), wr.cancel(), wr.lookUp()} {
				s.Equal(cause, s.ask(owner, request, wr).Cause)
			}
		}
		wr := s.stamped(owner)
		wr.request.Lineage = s.layout().LineageName().String()
		s.Equal(api.Outcome_APPLIED, s.ask(owner, wr.copy(), wr).Outcome)
	})
}

func init() { plantedBugs = append(plantedBugs, plantedLineageBugs...) }

var plantedLineageBugs = []plantedBug{
	{
		name: "lineage-passes-a-recovery", breaks: TrueRefusals, script: "TestLineageFencesIDsFromAnyClock",
		file: "engine/once/origin.go",
		old:  "return BeforeRecovery", new: "return Here",
	},
	{
		name: "lineage-passes-a-restore", breaks: TrueRefusals, script: "TestLineageFencesIDsFromAnyClock",
		file: "engine/once/origin.go",
		old:  "return OtherCluster", new: "return Here",
	},
	{
		name: "lineage-from-elsewhere-is-decided", breaks: TrueRefusals, script: "TestLineageFencesIDsFromAnyClock",
		file: "engine/once/origin.go",
		old:  "return UnknownRecovery", new: "return Here",
	},
}
