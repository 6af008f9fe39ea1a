package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/storage/identity"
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
		replaced := &cluster.Map{ID: "replaced"}
		s.edit(func(layout *cluster.Map) { layout.Predecessors = layout.Predecessors.With(replaced.ID) })
		writes := []*write{
			ahead(founded), ahead(replaced.LineageName()),
			ahead(cluster.LineageName{Cluster: founded.Cluster, Recovery: 2}), ahead(cluster.LineageName{Cluster: 1}),
		}
		due := s.now + time.Minute
		s.recoverFrom(owner)
		s.rest()
		s.runFor(due - s.now)
		for i, cause := range []api.Cause{api.Cause_LOST, api.Cause_NEVER_ARRIVED, api.Cause_RESTORING, api.Cause_RESTORING} {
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

// The id has no lineage, and is as far ahead as an owner allows.
func TestFenceByTimeCoversTheGrace(t *testing.T) {
	shape := calmShape(3)
	shape.window = 10 * time.Minute
	tellOn(t, shape, func(s script) {
		owner, survivor, _ := s.cast()
		survivor.stop(killed)
		ahead := shape.window / 16
		request, due := s.stamped(owner).request.CloneVT(), s.now+ahead
		request.Seq += uint64(ahead.Microseconds())
		wr := s.newWrite(request)
		s.Equal(api.Outcome_APPLIED, s.ask(owner, wr.copy(), wr).Outcome)
		s.recoverFrom(survivor)
		s.runFor(due - s.now)
		s.rest()
		s.runFor(5 * time.Second)
		s.Equal(api.Cause_LOST, s.ask(survivor, wr.copy(), wr).Cause)
	})
}

// hideStop lets machines start as if they had only just stopped, so that a story about clocks can go on without a third.
func (s script) hideStop(machines ...*machine) {
	for _, m := range machines {
		m.aliveAt = s.now
	}
}

// oldMachine is one that another took the place of, as it was then.
type oldMachine struct {
	machine
	into *machine
}

// replaceMachines recovers the shard from its owner, which acknowledges one more write and stops. So do the new machines.
func (s script) replaceMachines() []oldMachine {
	survivor, first, second := s.cast()
	s.apply(survivor)
	return s.replaceAllBut(survivor, first, second)
}

func (s script) replaceAllBut(survivor, first, second *machine) (old []oldMachine) {
	for _, m := range []*machine{first, second} {
		m.stop(killed)
		old = append(old, oldMachine{machine: *m, into: m})
		m.kept, m.leads, m.disk.harmed = identity.Kept{}, nil, true
		m.replaceDisk()
	}
	s.startAll()
	s.awaitThat("the shard is whole", func() bool {
		s.recoverLost()
		return s.allWhole()
	})
	s.rest()
	s.apply(survivor)
	for _, m := range []*machine{survivor, first, second} {
		m.stop(killed)
	}
	return old
}

// serveNothing brings old machines back where no map reaches them. In the end the new ones return.
func (s script) serveNothing(old []oldMachine) {
	var successors []machine
	for _, o := range old {
		m := o.into
		successors = append(successors, *m)
		m.disk, m.kept, m.leads, m.aliveAt, m.layout, m.astray = o.disk, o.kept, o.leads, o.aliveAt, o.layout, true
		m.start()
	}
	for range 10 {
		s.runFor(time.Second)
		s.Nil(s.response(s.submit(old[0].into, recordRequest(s.keys[0]), nil, nil)).GetRecord())
	}
	for i, next := range successors {
		m := old[i].into
		m.stop(killed)
		m.disk, m.kept, m.leads, m.layout, m.astray = next.disk, next.kept, next.leads, next.layout, false
	}
	s.startAll()
}

// They are a majority of the shard, and have only been cut off. But the other nodes are of another lineage.
func TestOldMachinesThatAreFewerThanHalfServeNothing(t *testing.T) {
	tell(t, 5, func(s script) {
		old := s.replaceMachines()
		for i := range old {
			old[i].aliveAt = s.now
		}
		s.serveNothing(old)
	})
}

// They are most of the nodes, and their machines' marks prove their disks.
func TestOldMachinesThatWereStoppedWaitForTheSurvivor(t *testing.T) {
	tell(t, 3, func(s script) { s.serveNothing(s.replaceMachines()) })
}

// A start that is cut short must not make the next one look as if it came after a short stop.
func TestRestartsDoNotHideALongStop(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		for _, m := range s.machines {
			m.stop(killed)
		}
		s.runFor(11 * time.Second)
		for range 2 {
			first.start()
			s.runFor(2 * time.Second)
			first.stop(killed)
		}
		first.start()
		second.start()
		s.runFor(8 * time.Second)
		s.Equal(owner.id, first.process.core.Report().Waits[0].For)
		owner.start()
	})
}

// To the two that wake, this is the same as a recovery from the third while they were paused.
func TestMachinesThatWereAllPausedWaitForTheSurvivor(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		s.apply(owner)
		owner.process.pause(30 * time.Second)
		first.process.pause(34 * time.Second)
		second.stop(killed)
		s.runFor(30 * time.Second)
		for range 8 {
			s.runFor(time.Second)
			s.Nil(s.response(s.submit(owner, recordRequest(s.keys[0]), nil, nil)).GetRecord())
		}
		s.Equal(second.id, owner.process.core.Report().Waits[0].For)
		second.start()
	})
}

func TestLongPauseCostsNothingBesideAPeerThatTakesPart(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		first.process.pause(30 * time.Second)
		second.stop(killed)
		s.runFor(33 * time.Second)
		s.apply(owner)
		second.start()
	})
}

func TestLongStopCostsNothingBesideAPeerThatTakesPart(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		first.stop(killed)
		second.stop(killed)
		s.runFor(30 * time.Second)
		first.start()
		s.runFor(4 * time.Second)
		s.apply(owner)
		second.start()
	})
}

func TestLongStopCostsNothingBesideAPeerThatOnlyRestarts(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		first.stop(killed)
		s.runFor(30 * time.Second)
		owner.stop(killed)
		second.stop(killed)
		first.start()
		s.runFor(3 * time.Second)
		owner.start()
		s.awaitOwner()
		second.start()
	})
}

func init() { plantedBugs = append(plantedBugs, plantedLineageBugs...) }

var plantedLineageBugs = []plantedBug{
	{
		name: "old-machines-get-rows", breaks: StrongReads, script: "TestOldMachinesThatAreFewerThanHalfServeNothing",
		file: "base/cluster/meeting.go",
		old:  "return g.Last == m.recoveryID(1) ||", new: "return true ||",
	},
	{
		name: "long-stop-passes-for-a-restart", breaks: StrongReads, script: "TestOldMachinesThatWereStoppedWaitForTheSurvivor",
		file: "engine/core/generation.go",
		old:  "return c.config.StoppedFor >", new: "return 0 >",
	},
	{
		name: "recovered-shard-opens-within-the-lease", breaks: OneOwner, seeds: DisasterSeeds,
		file: "engine/core/generation.go",
		old:  "+lease+lease/10", new: "+lease/10",
	},
	{
		name: "packets-cross-lineages", breaks: StrongReads, script: "TestOldMachinesThatAreFewerThanHalfServeNothing",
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
	{
		name: "late-map-calls-an-id-lost", breaks: AnswersAgree, script: "TestOwnerWithALateMapCallsNoIDLost",
		file: "engine/core/receive.go",
		old:  "c.comingRecovery = g.Last", new: "c.comingRecovery = 0",
	},
}
