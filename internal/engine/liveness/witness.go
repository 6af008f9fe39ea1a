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

// witness is what we remember of one node's disks.
type witness struct {
	// witnessed is the node's latest mark. It moves to another boot only when that boot has seen our mark of its disk, and lives up to it.
	witnessed identity.Mark
	// former has the last marks of its earlier disks, oldest first. A run on an empty one must not erase the evidence against an old one.
	former []identity.Mark
}

// against returns the mark that a boot of the node must live up to.
func (w *witness) against(boot identity.Mark) identity.Mark {
	for _, m := range w.former {
		if m.Disk == boot.Disk && m.Boot != boot.Boot {
			return m
		}
	}
	return w.witnessed
}

// see takes a later mark. An empty one, which format 4 logged, forgets all.
func (w *witness) see(mark identity.Mark) {
	if mark == (identity.Mark{}) {
		*w = witness{}
	}
	if was := w.witnessed; was.Disk != mark.Disk && was.Disk != 0 {
		w.former = append(slices.DeleteFunc(w.former, func(m identity.Mark) bool { return m.Disk == mark.Disk }), was)
		w.former = w.former[max(len(w.former)-maxFormerDisks, 0):]
	}
	w.witnessed = mark
}

// weigh checks our disk against a peer's mark of it, and reports whether to heed the packet. The peer may be
// a copy that has run with copies of the others, and remembers runs that we never made. So its word alone condemns
// us only if that is ruled out. Otherwise neither counts for the other, which is safe whichever disk is the bad one.
func (t *Table) weigh(p *peer, h *Heartbeat) (heed bool, stale error) {
	stale = t.identity.Check(h.Witnessed)
	if p.accuses = false; stale == nil {
		return true, nil
	}
	id := t.identity
	passed := h.Mark.SameBoot(p.witnessed) || h.Cleared == p.against(h.Mark)
	genuine := t.rulesOutRehearsal(p, h)
	if passed && genuine && h.Witnessed.Boot.Count < id.Mended {
		return true, nil // The replicas have made up for it since.
	}
	if h.Since < t.Recovered && p.witnessed.Disk != 0 && p.witnessed.Disk != h.Mark.Disk {
		// It may be a disk that the recovery gave up, whose marks are of the history that went with it.
		return false, nil
	}
	p.accuses = true
	switch {
	case t.outvoted():
		return false, stale
	case !id.Doubted():
		// A run of this disk elsewhere needed the word of all its peers, so others will say the same.
		// That leaves no need to rely on Strayed alone, which some rehearsals don't show.
		if passed && genuine && (id.Remembers(h.Witnessed.Boot) || h.Mark.Boot.Count <= p.against(h.Mark).Boot.Count+1) {
			return false, stale
		}
	case h.Suspect:
		// A suspect peer needs our replicas' word, and would wait for ever if we ignored it or
		// gave up our disk. Their doubt covers what either of us has lost.
		heed = id.InDoubt || passed && genuine
	case genuine && passed, id.InDoubt && id.Remembers(h.Witnessed.Boot):
		// Strayed tells nothing of a peer that fails our mark: its boots are not those that we have counted.
		return false, stale
	}
	t.wentBack = t.wentBack || heed
	return heed, nil
}

// outvoted reports whether more peers accuse us than there are nodes that stand by us, this one included. None stands by a disk in doubt.
func (t *Table) outvoted() bool {
	margin := -1
	for _, p := range t.peers {
		if p.accuses {
			margin++
		} else if p.inContact && !t.identity.Doubted() {
			margin--
		}
	}
	return margin > 0
}

// Accuser returns a peer that shows a mark which our disk fails, or 0.
func (t *Table) Accuser() cluster.NodeID {
	for _, p := range t.peers {
		if p.accuses {
			return p.id
		}
	}
	return 0
}

// Accuses reports whether a node's last packet showed such a mark.
func (t *Table) Accuses(id cluster.NodeID) bool { return t.lookUp(id).accuses }

// Dismiss forgets a peer's accusation, until it makes that again.
func (t *Table) Dismiss(id cluster.NodeID) { t.peer(id).accuses = false }

// WentBack reports whether we keep a disk that has failed a peer's mark. Only the replicas can make up for that.
func (t *Table) WentBack() bool { return t.wentBack }

// rulesOutRehearsal reports whether a peer can't have its mark of us from a run among copies. That would have added a boot to the
// copy of our disk, and one to its own. A disk in the place of one that we knew may be one that a rehearsal added.
func (t *Table) rulesOutRehearsal(p *peer, h *Heartbeat) bool {
	seen := p.against(h.Mark)
	return t.identity.Remembers(h.Witnessed.Boot) || (seen.Disk == 0 || seen.Disk == h.Mark.Disk) && h.Strayed <= seen.Boot.Count
}

// Refutes reports whether another node's disk fails a mark that we have of it. Nothing is said against one whose runs are not known.
func (t *Table) Refutes(other *identity.Identity) bool {
	fails := func(m identity.Mark) bool { return other.Check(m) != nil }
	return len(other.Runs) > 0 && slices.ContainsFunc(t.peers, func(p *peer) bool {
		return fails(p.witnessed) || slices.ContainsFunc(p.former, fails)
	})
}

// AppendMarks appends the marks that changed since the last call, or all of them.
func (t *Table) AppendMarks(buf []byte, all bool) []byte {
	for _, p := range t.peers {
		if all {
			for _, m := range p.former {
				buf = m.Append(codec.AppendUint(buf, p.id))
			}
		}
		if all || p.unlogged {
			buf = p.witnessed.Append(codec.AppendUint(buf, p.id))
			p.unlogged = false
		}
	}
	return buf
}

// BeginRecord returns what to call once the marks that are appended next are durable, or nil if that is seen to already.
func (t *Table) BeginRecord(id cluster.NodeID) (done func()) {
	p := t.peer(id)
	if p.recording {
		return nil
	}
	p.recording = true
	mark := p.witnessed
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
		id := cluster.NodeID(r.Uint())
		w := m[id]
		w.see(identity.ReadMark(&r))
		m[id] = w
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
