package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// missMove has a node away while its shard leaves both of the others, which are then switched off. It is needed for a majority once it is back.
func (s script) missMove(leave func(m *machine, d time.Duration), drained bool) {
	first, second, away := s.cast()
	owner, fails := s.others()[0], s.others()[1]
	wr := s.apply(first)
	leave(away, 3*timeout.Longest)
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
	s.runFor(5 * timeout.Longest)
	fails.stop(killed)
	s.insist(s.keys[0])
	s.replays(away, wr)
	list(false)
}

func TestReplicaThatMissedAMoveWaitsForNoDrainedNode(t *testing.T) {
	for name, leave := range map[string]func(script, *machine, time.Duration){
		"paused":    func(_ script, m *machine, d time.Duration) { m.process.pause(d) },
		"cut off":   func(s script, m *machine, d time.Duration) { s.isolate(m, d) },
		"restarted": func(_ script, m *machine, d time.Duration) { m.restart(killed, d) },
		"rebooted":  func(_ script, m *machine, d time.Duration) { m.restart(powerCut, d) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 6, func(s script) { s.missMove(func(m *machine, d time.Duration) { leave(s, m, d) }, true) })
		})
	}
}
