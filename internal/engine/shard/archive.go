package shard

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A summary lists only the latest terms (past.go), as every checkpoint writes it. From format 9 on, owners also log the terms
// that have ended in pages, which are private records and are kept for good. So a replica can be compared with another however
// far behind that is. A page's key has its last index, and so each page leads to the one before.
// See journal/bugs/copy-meets-only-new-disks.md.

// pageTerms is how many terms an owner waits for before it logs a page. A term is lost only if as many more end with no page logged.
const pageTerms = keptTerms / 2

// pagePrefix begins with once.RolledKey, as a page may be in an empty cluster.
var pagePrefix = once.RolledKey + "t"

func pageKey(through uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(pagePrefix), through))
}

// notePage takes the key of a private record that is being applied.
func (s *Summary) notePage(key []byte) {
	if through, is := bytes.CutPrefix(key, []byte(pagePrefix)); is && len(through) == 8 {
		s.archived = binary.BigEndian.Uint64(through)
	}
}

// nextPage returns the terms that have ended and are in no page yet.
func (s *Summary) nextPage() Past {
	page := s.Past()
	if last := len(s.terms) - 1; last >= 0 {
		page.terms = s.terms[min(len(s.terms.upTo(s.archived)), last):last]
		page.through = s.terms[last].first - 1
		page.applied = page.through
	}
	return page
}

// archiveTerms logs a page if one is due. It does so at most once in a term.
func (o *ownership) archiveTerms() {
	if o.archived || !o.env.Map.Formats.Uses(cluster.Format9) {
		return
	}
	page := o.state.nextPage()
	o.archived = len(page.terms) < pageTerms || o.owner.LogPrivate(pageKey(page.through), page.append([]byte{record.OpaqueMark}))
}

// A Trace is a replica's past as another needs to be told of it, when the summary does not go back far enough for that.
type Trace struct {
	shard       uint32
	asker, told Past
	// page is the last index of the page that is to be read next.
	page uint64
}

// Trace returns nil unless the word for an asker needs pages.
func (r *Replica) Trace(asker Past) *Trace {
	if r.state.archived == 0 || r.Lost() || len(asker.terms) == 0 || asker.generation != r.state.Replica.Generation() {
		return nil
	}
	past := r.doubt.past()
	if len(past.terms) < keptTerms || past.sufficesFor(asker) {
		return nil
	}
	return &Trace{shard: r.state.Shard, asker: asker, told: past.told(asker), page: r.state.archived}
}

func (p Past) sufficesFor(asker Past) bool { return len(p.terms.upTo(asker.applied)) >= toldTerms }

// Read goes back through the pages until it has got to the asker, or until they end. It holds one page at a time.
func (t *Trace) Read(store state.Reader) error {
	for !t.told.sufficesFor(t.asker) {
		head, err := store.Head(t.shard, pageKey(t.page))
		if err != nil || len(head) == 0 {
			return err
		}
		page, whole := ReadPast(head[1:])
		before := t.told.through
		if len(t.told.terms) > 0 {
			before = t.told.terms[0].first - 1
		}
		// A recovery or a restore leaves the pages of earlier generations behind.
		if !whole || len(page.terms) == 0 || page.generation != t.told.generation || page.through < before {
			return nil
		}
		t.told.terms = slices.Concat(page.terms.upTo(before), t.told.terms)
		t.told, t.page = t.told.told(t.asker), page.terms[0].first-1
	}
	return nil
}

// Complete puts a trace that has been read into the word for its asker, which is on that node.
func (r *Replica) Complete(w *Word, t *Trace, node cluster.NodeID) {
	if w.Past = t.told; t.told.forksFrom(t.asker) {
		r.ignore(node)
	}
}

// noteIfUnpaged takes a word that has shown no fork. All nodes run when format 9 comes into use, so from then on the pages reach every
// sound replica. One that they do not reach has been out of the cluster since before that, as a copy's has, and nothing can compare it.
func (r *Replica) noteIfUnpaged(from cluster.NodeID, w *Word) {
	farAhead := w.Replica.Generation() == r.state.Replica.Generation() && w.Applied.Term >= r.state.Applied.Term+keptTerms
	if farAhead && !w.Lost && len(r.state.terms) > 0 && r.roster.env.Peers.Format(from) >= cluster.Format9 && !w.Past.goesBackTo(r.doubt.past()) {
		r.strangers.unpagedAt = r.state.Applied
	}
}

// isUnpaged reports whether the replica is such a one. It then neither follows another nor makes way for one, until the
// disks of all its voters have weighed its own. Only an operator can excuse one of those, even if its node was removed.
func (r *Replica) isUnpaged() bool {
	return r.strangers.unpagedAt.Index != 0 && r.strangers.unpagedAt == r.state.Applied
}
