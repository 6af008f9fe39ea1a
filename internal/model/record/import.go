package record

import (
	"fmt"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
)

// An imported record is logged as one write that creates it with empty histories, and then one write for each event.
// A history whose events take several entries has their digest among its notes until the last has come. Meanwhile
// no client can append to that history, as the event would take a position that belongs to another.

// CreationChange is entry.Write.Change for the write that creates an imported record.
var CreationChange = []byte{ofImport}

func errUnfinished(f *field) error {
	return fmt.Errorf("the import of the history %s is not finished: wait for `waybill import`, or run it again", f.name)
}

// Create returns the effect that makes the record which a piece begins, in a shard that has skipped so much time.
func (e *Evaluator) Create(p *Piece, skipped uint64) *Effect {
	e.events = e.events[:0]
	e.patch = p.appendHead(e.patch[:0], skipped, func(h *PieceHistory) field {
		if h.First > 1 {
			e.events = append(e.events, entry.Drop(h.Field, h.First))
		}
		return field{kind: history, name: h.Field, number: int64(h.First - 1), notes: notes{trimmed: h.First - 1, importing: h.Digest}}
	})
	e.effect = Effect{Patch: e.patch, Events: e.events}
	return &e.effect
}

func (p *Piece) appendHead(buf []byte, skipped uint64, fieldOf func(*PieceHistory) field) []byte {
	if p.ExpiresAt != 0 {
		buf = AppendExpiry(buf, 0, p.ExpiresAt-skipped)
	}
	for _, c := range p.Counters {
		buf = appendFields(buf, []field{{kind: counter, name: c.Field, number: c.Total}})
	}
	for _, s := range p.States {
		buf = appendFields(buf, []field{{kind: state, name: s.Field, state: s.State}})
	}
	for i := range p.Histories {
		buf = appendFields(buf, []field{fieldOf(&p.Histories[i])})
	}
	return buf
}

// Awaited reports whether a head has h as an unfinished history that lacks no earlier events. Had counts those of h's events that the head has.
func (h *PieceHistory) Awaited(head []byte) (had int, awaited bool) {
	f := decodeField(head, h.Field)
	if next := uint64(f.number) + 1; h.Digest != 0 && f.notes.importing == h.Digest && next >= h.First {
		return len(h.Events) - len(h.from(next)), true
	}
	return 0, false
}

// Unfinished returns the name and the digest of each of a head's histories that an import has yet to finish.
func Unfinished(head []byte) (histories []PieceHistory) {
	for _, f := range readFields(slices.Clip(head)) {
		if f.kind == history && f.notes.importing != 0 {
			histories = append(histories, PieceHistory{Field: f.name, Digest: f.notes.importing})
		}
	}
	return histories
}

// Import is Evaluate for the next event of a history that is being imported. It also returns the operation, for LogChange.
func (e *Evaluator) Import(head []byte, h *PieceHistory, text []byte, now *entry.Times, lineage uint64) (_ *Effect, ops []byte) {
	e.importLength, e.importOps = h.Length, operation.PackAppend(e.importOps[:0], h.Field, text)
	effect, err := e.Evaluate(head, e.importOps, now, lineage)
	if e.importLength = 0; err != nil {
		panic(err) // The head has this history, so no condition can fail.
	}
	return effect, e.importOps
}

// Skip returns the effect that takes a history which is being imported past a gap.
func Skip(head []byte, h *PieceHistory, gap *PieceEvent, lineage uint64) *Effect {
	f := decodeField(head, h.Field)
	f.inherit(lineage)
	if f.number += int64(gap.positions()); uint64(f.number) == h.Length {
		f.notes.importing = 0
	}
	return &Effect{Patch: appendFields(append(keepExpiry(nil, head), patchMark), []field{f})}
}

// Apply changes a whole record by the packed operations of a write, as a shard would at a cluster time. The piece
// is left with no field if the record is gone, and as it was if a condition fails. It goes on sharing the bytes of ops.
func (p *Piece) Apply(ops []byte, client string, seq, now uint64) error {
	head := p.appendHead(nil, 0, func(h *PieceHistory) field {
		return field{kind: history, name: h.Field, number: int64(h.end()), notes: notes{trimmed: h.First - 1, importing: h.Digest}}
	})
	effect, err := new(Evaluator).Evaluate(head, ops, &entry.Times{Time: now}, 0)
	if err != nil {
		return err
	}
	for _, event := range effect.Events {
		switch h, before := p.History(event.Field), event.DropsBefore(); before {
		case 0:
			h.Events = append(h.Events, PieceEvent{Client: codec.View(client), Seq: seq, Text: event.Text})
		case entry.All:
			h.First, h.Events = 1, nil
		default:
			h.First, h.Events = before, h.from(before)
		}
	}
	head = effect.ApplyTo(head)
	after := Piece{Key: p.Key, Begins: true, ExpiresAt: ExpiresAt(head)}
	for _, f := range readFields(slices.Clip(head)) {
		switch f.kind {
		case counter:
			after.Counters = append(after.Counters, PieceCounter{f.name, f.number})
		case state:
			after.States = append(after.States, PieceState{f.name, f.state})
		case history:
			h := *p.History(f.name)
			if h.Digest = f.notes.importing; h.Digest == 0 {
				h.Length = uint64(f.number)
			}
			after.Histories = append(after.Histories, h)
		}
	}
	*p = after
	return nil
}
