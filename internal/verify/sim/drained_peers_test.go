package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// missMove has a node away while its shard leaves both of the others, which are then switched off. It is needed for a majority once a new member fails.
func (s script) missMove(leave func(script, *machine, time.Duration), drained bool, failsAfter time.Duration) {
	first, second, away := s.cast()
	owner, fails := s.others()[0], s.others()[1]
	wr := s.apply(first)
	leave(s, away, 3*timeout.Longest)
	s.place(0, owner.id, fails.id, away.id)
	s.until("both have left", func() bool { return first.process.core.Replica(0) == nil && second.process.core.Replica(0) == nil })
	list := func(drained bool) {
		s.edit(func(layout *cluster.Map) {
			for _, m := range []*machine{first, second} {
				layout.Nodes[m.id-1].Draining, layout.Nodes[m.id-1].Gone = drained, drained
			}
		})
	}
	first.stop(killed)
	second.stop(killed)
	list(drained)
	s.runFor(failsAfter)
	fails.stop(killed)
	s.runFor(5*timeout.Longest - failsAfter)
	s.insist(s.keys[0])
	s.replays(away, wr)
	list(false)
}

var absences = map[string]func(script, *machine, time.Duration){
	"paused":    func(_ script, m *machine, d time.Duration) { m.process.pause(d) },
	"cut off":   func(s script, m *machine, d time.Duration) { s.isolate(m, d) },
	"restarted": func(_ script, m *machine, d time.Duration) { m.restart(killed, d) },
	"rebooted":  func(_ script, m *machine, d time.Duration) { m.restart(powerCut, d) },
}

// No owner is left to speak for them. After a reboot it would wait for the member that has failed.
func TestReplicaThatMissedAMoveWaitsForNoDrainedNode(t *testing.T) {
	for _, name := range []string{"paused", "cut off", "restarted"} {
		t.Run(name, func(t *testing.T) { tell(t, 6, func(s script) { s.missMove(absences[name], true, 0) }) })
	}
}

func TestReplicaThatMissedAMoveFollowsTheOwner(t *testing.T) {
	for name, leave := range absences {
		for peers, drained := range map[string]bool{"drained": true, "down": false} {
			t.Run(name+", old peers "+peers, func(t *testing.T) { tell(t, 6, func(s script) { s.missMove(leave, drained, 5*timeout.Longest) }) })
		}
	}
}

func TestReplicaThatMissedItsRemovalBelievesTheOwner(t *testing.T) {
	tell(t, 7, func(s script) {
		first, second, away := s.cast()
		others := s.others()
		s.apply(first)
		away.stop(killed)
		s.place(0, others[0].id, others[1].id, others[2].id)
		s.until("both have left", func() bool { return first.process.core.Replica(0) == nil && second.process.core.Replica(0) == nil })
		first.stop(killed)
		second.stop(killed)
		away.start()
		s.awaitThat("it is ready", func() bool { return away.process.core.Replica(0) == nil && away.process.core.Ready() == nil })
	})
}
