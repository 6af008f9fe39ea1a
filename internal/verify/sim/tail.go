package sim

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

// The faults in this file damage a log where no peer need have witnessed it. The node must leave the election to a peer that has the write.

// spoilLoneTail has a write commit on a bare majority, which stops at once. Then the end of
// one holder's log is damaged, and that node returns with the replicas that missed the write.
func (w *world) spoilLoneTail(*machine) {
	shard, holders, others := w.drawBareMajority()
	if holders == nil {
		return
	}
	owner, victim, span := holders[0], pick(w.dice, holders...), w.dice.between(time.Second/4, time.Second)
	for _, m := range others {
		w.isolate(m, span)
	}
	c := w.newClient()
	c.offset = int64(owner.process.clusterTime()) - w.now.Microseconds()
	wr := c.draft(w.keys[shard])
	w.submit(owner, wr.copy(), wr, func(*api.Response) {
		w.after(0, func() {
			if w.calm || !victim.member || !w.mayHarm(victim) {
				return
			}
			victim.restart(powerCut, w.dice.upTo(time.Second))
			for _, m := range holders {
				m.restart(powerCut, w.dice.between(2*time.Second, 6*time.Second))
			}
			w.spoilTail(victim)
		})
	})
}

// spoilTail damages what a stopped node last synced to its log.
func (w *world) spoilTail(m *machine) {
	d := m.disk
	tail := d.tail
	if info, err := d.files.Stat(tail.name); tail.length == 0 || err != nil || int(info.Size()) < tail.offset+tail.length {
		return
	}
	w.reach(TailSpoilt)
	d.harmed = true
	at := tail.offset + w.dice.IntN(tail.length)
	switch w.dice.IntN(4) {
	case 0:
		w.logf("%v has %s cut to %d bytes", m, tail.name, at)
		rewrite(d.files, tail.name, func(data []byte) []byte { return data[:pick(w.dice, at, tail.offset)] })
	case 1:
		w.logf("%v loses its files from %s on", m, tail.name)
		d.loseLastFiles()
	default:
		w.logf("%v has a bit flipped in %s at %d", m, tail.name, at)
		rewrite(d.files, tail.name, func(data []byte) []byte {
			data[at] ^= 1 << w.dice.IntN(8)
			return data
		})
	}
}

// loseLastFiles removes the file that the log was last synced to, and all later ones.
func (d *disk) loseLastFiles() {
	tail := d.tail
	names, err := d.files.List(d.files.PathDir(tail.name))
	must(err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if path := d.files.PathJoin(d.files.PathDir(tail.name), name); path >= tail.name && strings.HasSuffix(name, ".log") {
			must(d.files.Remove(path))
		}
	}
	must(durable.SyncOn(d.files, d.files.PathDir(tail.name)))
}

// blankLoneTail has a write commit on a bare majority of a cluster at rest, and all nodes stop at once.
// One holder's disk then undoes a sector of its last write, which leaves no trace, and all start together.
func (w *world) blankLoneTail() {
	shard, holders, others := w.drawBareMajority()
	if holders == nil {
		return
	}
	owner, victim := holders[0], pick(w.dice, holders...)
	if !w.mayHarm(victim) {
		return
	}
	for _, m := range others {
		m.stop(killed)
	}
	c := w.newClient()
	c.offset = int64(owner.process.clusterTime()) - w.now.Microseconds()
	wr, deadline := c.draft(w.keys[shard]), w.now+failoverTime
	a := w.submit(owner, wr.copy(), wr, nil)
	w.runUntil(func() bool { return a.response != nil || w.now > deadline })
	for _, m := range w.machines {
		m.stop(powerCut)
	}
	w.blankTail(victim)
	// The marks in packets that are still on their way would give the disk away.
	w.runFor(time.Second)
	for _, m := range w.machines {
		w.after(w.dice.upTo(timeout.Calm), m.start)
	}
	w.runFor(timeout.Calm)
}

// blankTail zeroes the last sector that a stopped node synced to its log.
func (w *world) blankTail(m *machine) {
	d := m.disk
	tail := d.tail
	if info, err := d.files.Stat(tail.name); tail.length == 0 || err != nil || int(info.Size()) < tail.offset+tail.length {
		return
	}
	w.reach(TailBlanked)
	w.logf("%v has the last sector of %s zeroed", m, tail.name)
	d.harmed = true
	rewrite(d.files, tail.name, func(data []byte) []byte {
		written := bytes.TrimRight(data[tail.offset:tail.offset+tail.length], "\x00")
		clear(written[max(len(written)-1, 0)/wal.SectorSize*wal.SectorSize:])
		return data
	})
}
