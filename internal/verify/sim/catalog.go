package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// keysPerShard is small, so that writes meet on one record.
const keysPerShard = 2

// found makes the machines and the first layout, and starts the founders.
func (w *world) found() {
	s := &w.shape
	layout := &cluster.Map{
		ID:       cmp.Or(s.clusterID, "simulated"),
		Formats:  s.foundingFormats(),
		Settings: cluster.Settings{Shards: s.shards, Replicas: s.replicas, Window: s.window, KeepOutcomes: s.keepOutcomes, KeepLog: s.keepOutcomes},
	}
	for i := range s.nodes {
		m := &machine{world: w, id: cluster.NodeID(i + 1), disk: w.newDisk(), member: i < s.founders}
		m.rate = 1 + s.drift*(2*w.dice.Float64()-1)
		m.crystal.rate = m.rate
		w.machines = append(w.machines, m)
		if m.member {
			layout.Nodes = append(layout.Nodes, cluster.Node{ID: m.id, Name: m.String(), Zone: w.shape.zoneOf(m.id), FoundingDisk: m.disk.id})
			w.after(w.dice.upTo(time.Second), m.start)
		}
	}
	w.foundKeepers(layout)
	w.layouts = []*cluster.Map{layout}
	for shard := range uint32(s.shards) {
		nodes := w.drawPlacement()
		if w.load != nil {
			nodes = w.load.spread(int(shard))
		}
		layout.Founding = append(layout.Founding, nodes)
		layout.Placements = append(layout.Placements, cluster.Placement{Nodes: nodes})
		w.ledgers = append(w.ledgers, newLedger(shard, membership.Found(layout, shard)))
		w.logf("shard %d is founded on %v", shard, nodes)
	}
	for i := 0; len(w.keys) < s.shards*cmp.Or(s.keysPerShard, keysPerShard); i++ {
		if key := fmt.Sprintf("k%d", i); int(api.ShardOf(key, s.shards)) == len(w.keys)%s.shards {
			w.keys = append(w.keys, key)
		}
	}
}

func (w *world) machine(id cluster.NodeID) *machine { return w.machines[id-1] }

// layout returns the catalog's present content.
func (w *world) layout() *cluster.Map { return w.layouts[len(w.layouts)-1] }

// anyMember returns a machine that the catalog lists.
func (w *world) anyMember() *machine { return w.machine(pick(w.dice, w.layout().Nodes...).ID) }

// edit changes the catalog. Each node hears of it in its own time, some very late.
func (w *world) edit(change func(*cluster.Map)) {
	layout := *w.layout()
	layout.Revision++
	layout.Nodes, layout.Placements = slices.Clone(layout.Nodes), slices.Clone(layout.Placements)
	change(&layout)
	w.layouts = append(w.layouts, &layout)
	for _, m := range w.machines {
		delay := w.delay()
		if w.dice.chance(0.2) {
			delay += w.dice.upTo(10 * time.Second)
		}
		w.after(delay, func() { m.learn(&layout) })
	}
}

func (m *machine) refreshLayout() { m.learn(m.world.layout()) }

func (w *world) place(shard uint32, nodes ...cluster.NodeID) {
	w.logf("shard %d is placed on %v", shard, nodes)
	w.edit(func(layout *cluster.Map) {
		layout.Placements[shard] = cluster.Placement{Nodes: nodes, Revision: layout.Placements[shard].Revision + 1}
	})
}

// shuffledNodes returns the members in random order.
func (w *world) shuffledNodes() []cluster.NodeID {
	var ids []cluster.NodeID
	for _, node := range w.layout().Nodes {
		ids = append(ids, node.ID)
	}
	w.dice.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}

func (w *world) drawPlacement() []cluster.NodeID { return w.shuffledNodes()[:w.layout().Replicas] }

func (w *world) join(m *machine) {
	w.logf("%v joins", m)
	m.member = true
	w.edit(func(layout *cluster.Map) {
		layout.Nodes = append(layout.Nodes, cluster.Node{ID: m.id, Name: m.String(), Zone: w.shape.zoneOf(m.id)})
	})
	m.start()
}

// drain gives all of a machine's seats to others. There must be a node to spare.
func (w *world) drain(m *machine) {
	for shard, placement := range w.layout().Placements {
		seat := slices.Index(placement.Nodes, m.id)
		if seat < 0 {
			continue
		}
		nodes := slices.Clone(placement.Nodes)
		spare := slices.DeleteFunc(w.shuffledNodes(), func(id cluster.NodeID) bool { return slices.Contains(nodes, id) })
		nodes[seat] = spare[0]
		w.place(uint32(shard), nodes...)
	}
}

// destroy takes a machine away for good, and replaces it from the rest.
func (w *world) destroy(m *machine) {
	w.logf("%v is destroyed", m)
	m.stop(powerCut)
	m.member, m.destroyed = false, true
	m.disk.harmed, m.disk.gone = true, true
	w.drain(m)
	w.edit(func(layout *cluster.Map) {
		layout.Nodes = slices.DeleteFunc(layout.Nodes, func(n cluster.Node) bool { return n.ID == m.id })
	})
}
