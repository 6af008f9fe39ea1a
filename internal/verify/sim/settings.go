package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// SettingSeeds is the first of the ClockSeeds in which an operator changes settings amid the faults. Half of them have right clocks.
const SettingSeeds = ClockSeeds + ExpiringSeeds/2

// SettingMarks are reached by SettingSeeds.
var SettingMarks = []Mark{KeptLonger, KeptShorter, MoreReplicas, FewerReplicas}

// These are those marks.
const (
	KeptLonger    Mark = "outcomes were to be kept for longer"
	KeptShorter   Mark = "outcomes were to be kept for less long"
	MoreReplicas  Mark = "shards were to have more replicas"
	FewerReplicas Mark = "shards were to have fewer replicas"
)

func runWithSettings(seed uint64, hasty bool, log io.Writer) Result {
	d := newDice(seed)
	shape := drawShape(d)
	shape.hasty = hasty
	shape.expiry, shape.zoned = pick(d, 0, 0.2), true
	pick(d, shape.useFollowUps, shape.useFeeds, func(dice) {}, func(dice) {})(d)
	if seed%2 == 0 {
		shape.spoilAnyClocks(d)
	}
	// Faults go by the fewest replicas that a shard may have.
	shape.replicas = min(shape.replicas, 3)
	return newWorld(shape, d, log).play(func(w *world) {
		w.startClients()
		w.startFaults()
		for range 2 + d.IntN(10) {
			w.after(d.between(0, w.shape.faultTime-1), w.changeSetting)
		}
		w.runFor(w.shape.faultTime)
		w.runUntil(func() bool { return w.now >= w.zombieUntil })
		w.settle()
	})
}

func (s *shape) zoneOf(node cluster.NodeID) string {
	if !s.zoned {
		return ""
	}
	return string(rune('a' + (node-1)%3))
}

func (w *world) changeSetting() {
	switch layout := w.layout(); w.dice.IntN(6) {
	case 0:
		w.configure("owner-zones", pick(w.dice, layout.Nodes...).Zone+","+pick(w.dice, layout.Nodes...).Zone)
	case 1, 2:
		w.configure("replicas", fmt.Sprint(max(w.shape.replicas, min(pick(w.dice, 3, 3, 4, 5, 5), len(layout.Nodes)))))
	case 3:
		w.configure("keep-log", pick(w.dice, "0s", "3s", "1h"))
	default:
		w.configure("keep-outcomes", fmt.Sprint(w.shape.window*pick[time.Duration](w.dice, 1, 2, 4, 100)))
		w.configure("keep-log", fmt.Sprint(w.layout().KeepOutcomes))
	}
}

// configure plays the operator, and then a balancer that is in a hurry.
func (w *world) configure(name, value string) {
	w.logf("%s is set to %s", name, value)
	was := w.layout()
	w.edit(func(layout *cluster.Map) { must(layout.Configure(name, value, true)) })
	switch is := w.layout(); {
	case is.KeepOutcomes > was.KeepOutcomes:
		w.reach(KeptLonger)
	case is.KeepOutcomes < was.KeepOutcomes:
		w.reach(KeptShorter)
	case is.Replicas > was.Replicas:
		w.reach(MoreReplicas)
	case is.Replicas < was.Replicas:
		w.reach(FewerReplicas)
	}
	for shard, p := range was.Placements {
		if replicas := w.layout().Replicas; len(p.Nodes) != replicas {
			others := slices.DeleteFunc(w.shuffledNodes(), func(id cluster.NodeID) bool { return slices.Contains(p.Nodes, id) })
			first := w.dice.IntN(len(p.Nodes))
			w.place(uint32(shard), slices.Concat(p.Nodes[first:], p.Nodes[:first], others)[:replicas]...)
		}
	}
}

// oldestRevision is that of the oldest map which some member may yet act on.
func (w *world) oldestRevision() uint64 {
	oldest := w.layout().Revision
	for _, m := range w.machines {
		if m.member && m.layout != nil {
			oldest = min(oldest, m.layout.Revision)
		}
	}
	return oldest
}

// outcomesKept returns the least and the most that any map has kept them for, from a revision on.
func (w *world) outcomesKept(from uint64) (least, most time.Duration) {
	least = w.layout().KeepOutcomes
	for _, layout := range w.layouts {
		if layout.Revision >= from {
			least, most = min(least, layout.KeepOutcomes), max(most, layout.KeepOutcomes)
		}
	}
	return least, most
}
