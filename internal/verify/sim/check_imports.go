package sim

import (
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
)

// ImportedOnce is the promise of an import.
const ImportedOnce Property = "an import creates each record once and whole, and changes no other"

// importedRecord is one that exists by the ledger.
type importedRecord struct {
	*record.Piece
	// due is its deadline on the odometer, and term that of its last write.
	due, term uint64
	// had counts the events that each history has got.
	had map[string]int
}

func (r *importedRecord) isWhole() bool {
	return !slices.ContainsFunc(r.Histories, func(h record.PieceHistory) bool { return r.had[string(h.Field)] < len(h.Events) })
}

// recordImported takes a write to an imported key: an erasure, a creation or one event.
func (w *world) recordImported(l *ledger, e *loggedEntry, logged *entry.Write) {
	key := string(logged.Key)
	switch r := w.imported[key]; {
	case logged.Erases():
		if r == nil || r.due == 0 || r.due > e.times.Odometer() {
			w.violate(OnTime, "%s is erased at %d, and should not be", key, e.times.Odometer())
		} else if !r.isWhole() {
			w.reach(ImportErased)
		}
		delete(w.imported, key)
		l.noteChange(e, &api.Change{Key: key, Kind: api.Change_EXPIRY})
	case len(logged.Client) == 0:
		id := uint64(record.Read(logged.Head).Counters[counterField])
		f := w.files[slices.IndexFunc(w.files, func(f *importFile) bool { return f.id == id && f.shard == l.shard })]
		if r != nil || f.created[key] {
			w.violate(ImportedOnce, "file %d creates %s again, or over another record", id, key)
		}
		r = &importedRecord{Piece: f.records[key], term: e.term, had: map[string]int{}}
		if r.ExpiresAt != 0 {
			r.due = r.ExpiresAt - e.times.Skipped
			w.noteRest(l, e, nil)
		}
		if record.ExpiresAt(logged.Head) != r.due || r.due != 0 && r.due <= e.times.Odometer() {
			w.violate(OnTime, "%s is created at %d with the deadline %d, and has %d", key, e.times.Odometer(), record.ExpiresAt(logged.Head), r.due)
		}
		f.created[key], w.imported[key] = true, r
		created := &api.Record{Counters: map[string]int64{counterField: int64(id)}, Histories: map[string]uint64{}, ExpiresAt: r.ExpiresAt}
		for _, h := range r.Histories {
			created.Histories[string(h.Field)] = h.First - 1
		}
		l.noteChange(e, &api.Change{Key: key, Kind: api.Change_RECORD, Record: created})
	case r == nil || len(logged.Events) != 1:
		w.violate(ImportedOnce, "%s gets %d events, and has the record %v", key, len(logged.Events), r)
	default:
		event := logged.Events[0]
		h, had := r.History(event.Field), r.had[string(event.Field)]
		got := &api.Event{Position: event.Position, Event: string(event.Text), Client: string(logged.Client), Seq: logged.Seq}
		if had == len(h.Events) || !got.EqualVT(importedEvent(h, had)) {
			w.violate(ImportedOnce, "%s gets %v after %d events", key, got, had)
		}
		if e.term != r.term {
			w.reach(ImportResumed)
		}
		r.had[string(event.Field)], r.term = had+1, e.term
		l.noteChange(e, &api.Change{
			Key: key, Client: got.Client, Seq: got.Seq, Ops: []*api.Op{api.NewAppend(string(h.Field), got.Event)},
			Results: []*api.Result{{Result: &api.Result_Position{Position: got.Position}}},
		})
	}
}

func importedEvent(h *record.PieceHistory, i int) *api.Event {
	return &api.Event{Position: h.First + uint64(i), Event: string(h.Events[i].Text), Client: string(h.Events[i].Client), Seq: h.Events[i].Seq}
}

// checkImports demands that the marks count what the ledger has seen, and that every replica has each record whole.
func (w *world) checkImports() {
	for _, f := range w.files {
		if done := f.done; done.Created != uint64(len(f.created)) || done.Created+done.Existed+done.Expired != uint64(len(f.records)) {
			w.violate(ImportedOnce, "file %d has %d records and has created %d, but its mark is %v", f.id, len(f.records), len(f.created), done)
		}
		w.reached[ImportLeftOut] += int(f.done.Existed)
		w.reached[ImportTooLate] += int(f.done.Expired)
	}
	for _, key := range slices.Sorted(maps.Keys(w.imported)) {
		if !w.imported[key].isWhole() {
			w.violate(ImportedOnce, "%s is left unfinished", key)
		}
		for _, m := range w.machines {
			if shard := w.ledgerOf(key).shard; m.member && m.process.core.Replica(shard) != nil {
				w.checkImportedKept(m, shard, w.imported[key])
			}
		}
	}
}

func (w *world) checkImportedKept(m *machine, shard uint32, r *importedRecord) {
	key := string(r.Key)
	want := &api.Record{Counters: map[string]int64{counterField: r.Counters[0].Total}, Histories: map[string]uint64{}, ExpiresAt: r.due}
	head, err := m.disk.store.Head(shard, key)
	must(err)
	for _, h := range r.Histories {
		field := string(h.Field)
		want.Histories[field] = h.Length
		events, err := m.disk.store.Events(shard, key, field, h.First, h.Length)
		if err != nil || record.HistoryOf(head, field, 0).First != h.First || len(events) != len(h.Events) ||
			slices.ContainsFunc(events, func(e *api.Event) bool { return !e.EqualVT(importedEvent(&h, int(e.Position-h.First))) }) {
			w.violate(NothingLost, "%v holds another history %s of %s", m, field, key)
		}
		if real := m.process.store; real != nil {
			_, _ = real.Events(shard, key, field, h.First, h.Length) // This compares the two stores, and the disk may be harmed.
		}
	}
	if got := record.Read(head); !got.EqualVT(want) {
		w.violate(NothingLost, "%v holds %s as %v, and it should be %v", m, key, got, want)
	}
}
