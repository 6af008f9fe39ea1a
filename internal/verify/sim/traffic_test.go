package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

func readinessOf(m *machine) cluster.Readiness { return cluster.ReadinessOf(m.process.core.Ready()) }

// tellOfADeadShard has five nodes, of which n2 and n3 die. Shard 0 is left with n1, and shard 1 serves on n1, n4 and n5.
func tellOfADeadShard(t *testing.T, story func(s script, n1 *machine)) {
	shape := calmShape(5)
	shape.shards = 2
	tellOn(t, shape, func(s script) {
		s.place(0, 1, 2, 3)
		s.place(1, 1, 4, 5)
		s.rest()
		s.runFor(15 * time.Second)
		s.machine(2).stop(killed)
		s.machine(3).stop(killed)
		story(s, s.machine(1))
	})
}

func TestNodeWithADeadShardTakesTrafficForItsOthers(t *testing.T) {
	for name, disturb := range map[string]func(*machine){
		"running":   func(*machine) {},
		"restarted": func(m *machine) { m.restart(killed, time.Second) },
		"rebooted":  func(m *machine) { m.restart(powerCut, time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfADeadShard(t, func(s script, n1 *machine) {
				disturb(n1)
				s.runFor(timeout.Ownerless + 3*timeout.Longest)
				s.throughout(timeout.Longest, func() { s.Equal(cluster.Spare, readinessOf(n1), n1.process.core.Ready()) })
				s.insist(s.keys[1])
			})
		})
	}
}

func TestNodeWithADeadShardTakesNoTrafficIfItIsUnfit(t *testing.T) {
	for name, harm := range map[string]func(script, *machine){
		"cut off":       func(s script, m *machine) { s.isolate(m, 4*timeout.Longest) },
		"stalled":       func(s script, m *machine) { m.stalledUntil = s.now + 4*timeout.Longest },
		"no shard left": func(s script, _ *machine) { s.machine(4).stop(killed); s.machine(5).stop(killed) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfADeadShard(t, func(s script, n1 *machine) {
				s.until("it takes traffic", func() bool { return readinessOf(n1) == cluster.Spare })
				harm(s, n1)
				s.runFor(3 * timeout.Longest)
				s.Equal(cluster.NotReady, readinessOf(n1))
			})
		})
	}
}
