package liveness

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// A node logs its peers' marks, so that it is still a witness after its own restart.

// maxFormerDisks bounds what is remembered of a node besides its present disk.
const maxFormerDisks = 4

// trailFollows is added to a node's id in the log, if its mark has a trail. None has before format 5.
const trailFollows = 1 << 16

// sighting is a mark, and the trail that its run showed us.
type sighting struct {
	identity.Mark
	trail identity.Trail
}

// witness is what we remember of one node's disks.
type witness struct {
	// witnessed is the node's latest mark. It moves to another boot only when that boot has seen our mark of its disk, and lives up to it.
	witnessed sighting
	// former has the last marks of its earlier disks, oldest first. A run on an empty one must not erase the evidence against an old one.
	former []sighting
}

// against returns the mark that a boot of the node must live up to.
func (w *witness) against(boot identity.Mark) sighting {
	for _, m := range w.former {
		if m.Disk == boot.Disk && m.Boot != boot.Boot {
			return m
		}
	}
	return w.witnessed
}

func (w *witness) isFormer(disk cluster.DiskID) bool {
	return slices.ContainsFunc(w.former, func(m sighting) bool { return m.Disk == disk })
}

// see takes a later mark. An empty one, which format 4 logged, forgets all.
func (w *witness) see(s sighting) {
	if s.Disk == 0 {
		*w = witness{}
	}
	if was := w.witnessed; was.Disk != s.Disk && was.Disk != 0 {
		w.former = append(slices.DeleteFunc(w.former, func(m sighting) bool { return m.Disk == s.Disk }), was)
		w.former = w.former[max(len(w.former)-maxFormerDisks, 0):]
	}
	w.witnessed = s
}

func (p *peer) noteTookPart() {
	p.witnessed.trail = append(slices.Clip(p.witnessed.trail), identity.Mark{Disk: p.witnessed.Disk, Boot: p.witnessed.Boot})
	p.tookPart, p.unlogged, p.trailUnlogged = true, true, true
}

// Rely counts the present runs of our peers as having taken part. Our replicas are about to go on by their word.
func (t *Table) Rely() {
	for _, p := range t.peers {
		if p.agreed != 0 && !p.tookPart {
			p.noteTookPart()
		}
	}
}

// Evidence returns what a heartbeat says of our disk.
func (t *Table) Evidence(from cluster.NodeID, h *Heartbeat) identity.Evidence {
	passed := h.Cleared == t.peer(from).against(h.Mark).Mark
	alone := h.Fellows == identity.AllHeeded && t.identity.Fails(h.Witnessed) && t.aloneBeside(from)
	return identity.Evidence{From: h.Mark.Disk, Passed: passed, Seen: h.Witnessed, Trail: h.WitnessedTrail, Fellows: h.Fellows, Alone: alone}
}

// Accuser returns a peer whose mark shows that our disk has forked, or 0.
// A disk that its node has replaced accuses only while it goes on sending, as a late packet may outlive it.
func (t *Table) Accuser() cluster.NodeID {
	for _, p := range t.peers {
		if p.verdict == identity.Forked && (t.now < p.judgedAt+t.contact || !p.isFormer(p.claims.Disk)) {
			return p.id
		}
	}
	return 0
}

// Verdict returns that on our disk, by a node's last packet.
func (t *Table) Verdict(id cluster.NodeID) identity.Verdict { return t.lookUp(id).verdict }

// Refutes reports whether another node's disk fails a mark that we have of it. Nothing is said against one whose runs are not known.
func (t *Table) Refutes(other *identity.Identity) bool {
	fails := func(s sighting) bool { return other.Lacks(s.Mark) }
	return len(other.Runs) > 0 && slices.ContainsFunc(t.peers, func(p *peer) bool {
		return fails(p.witnessed) || slices.ContainsFunc(p.former, fails)
	})
}

// Vouches reports whether a disk is that of a node that we watch or that watches us, and lives up to our marks of it. Those of other nodes
// may be older than a copy of the cluster. A former disk counts in the run that we met, as two that fight take turns.
func (t *Table) Vouches(other *identity.Identity) bool {
	met := func(s sighting) bool { return s.SameBoot(other.Mark(0)) }
	return len(other.Runs) > 0 && !t.Refutes(other) && slices.ContainsFunc(t.peers, func(p *peer) bool {
		return (p.watched || t.now < p.watchesUntil) && (p.witnessed.Disk == other.Disk || slices.ContainsFunc(p.former, met))
	})
}

// LatestRuns returns the latest run that we have met of each disk of our peers, former disks included.
func (t *Table) LatestRuns() map[cluster.DiskID]identity.Boot {
	runs := map[cluster.DiskID]identity.Boot{}
	for _, p := range t.peers {
		for _, s := range append(slices.Clip(p.former), p.witnessed) {
			if s.Boot.Count >= runs[s.Disk].Count {
				runs[s.Disk] = s.Boot
			}
		}
	}
	return runs
}

// AppendMarks appends the marks that changed since the last call, or all of them.
func (t *Table) AppendMarks(buf []byte, all bool) []byte {
	for _, p := range t.peers {
		if all {
			for _, s := range p.former {
				buf = s.append(buf, p.id, true)
			}
		}
		if all || p.unlogged {
			buf = p.witnessed.append(buf, p.id, all || p.trailUnlogged)
			p.unlogged, p.trailUnlogged = false, false
		}
	}
	return buf
}

func (s sighting) append(buf []byte, id cluster.NodeID, withTrail bool) []byte {
	if !withTrail {
		return s.Append(codec.AppendUint(buf, id))
	}
	return s.trail.Append(s.Append(codec.AppendUint(buf, trailFollows+uint64(id))))
}

// BeginRecord returns what to call once the marks that are appended next are durable, or nil if that is seen to already.
func (t *Table) BeginRecord(id cluster.NodeID) (done func()) {
	p := t.peer(id)
	if p.recording {
		return nil
	}
	p.recording = true
	mark := p.witnessed.Mark
	return func() { p.recorded = p.recorded || p.witnessed.SameBoot(mark) }
}

// Recorded reports whether we shall remember a node's present boot, whatever becomes of our process.
func (t *Table) Recorded(id cluster.NodeID) bool { return t.lookUp(id).recorded }

// Marks are the peers' marks that were found in the log.
type Marks map[cluster.NodeID]witness

// Replay takes what AppendMarks wrote.
func (m Marks) Replay(data []byte) error {
	r := codec.NewReader(data)
	for r.More() {
		id := r.Uint()
		w, s := m[cluster.NodeID(id)], sighting{Mark: identity.ReadMark(&r)}
		if id >= trailFollows {
			s.trail = identity.ReadTrail(&r)
		} else if s.trail = w.witnessed.trail; !s.SameBoot(w.witnessed.Mark) {
			s.trail = identity.Trail{s.Mark} // All runs before format 5 count as having taken part.
		}
		w.see(s)
		m[cluster.NodeID(id)] = w
	}
	return r.Err()
}

// Restore makes the table remember marks from before its node started.
func (t *Table) Restore(marks Marks) {
	for id, w := range marks {
		p := t.peer(id)
		p.witness, p.recorded = w, true
	}
}
