package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

func TestRehearsalSeeds(t *testing.T) {
	checkSeeds(t, RehearsalSeeds, *seedCount/10).checkReached(t, seedsToReachAll/10, RehearsalMarks...)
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
				s.rest()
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
		s.rest()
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
		name: "recovered-shard-opens-within-the-lease", breaks: OneOwner, seeds: DisasterSeeds,
		file: "engine/core/generation.go",
		old:  "+lease+lease/10", new: "+lease/10",
	},
	{
		name: "packets-cross-lineages", breaks: SameEntries, seeds: RehearsalSeeds,
		file: "base/cluster/meeting.go",
		old:  "return g.Last == m.recoveryID(1) ||", new: "return true ||",
	},
	{
		name: "unlisted-disk-takes-the-map", breaks: Liveness, seeds: RehearsalSeeds,
		file: "base/cluster/meeting.go",
		old:  " && ran(other.Answered[self])", new: "",
	},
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
