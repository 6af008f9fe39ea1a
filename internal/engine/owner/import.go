package owner

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// An import numbers the pieces that its file has for a shard. The shard keeps a mark for each file, as a private record,
// and logs the mark in the same entry as the pieces' effects. So each piece is done once, however often it is sent, and
// whatever has become of its record since. journal/import.md has the reasons.

// keptMarks is how many marks an owner keeps in memory, besides those in pending entries.
const keptMarks = 16

// imports has the marks that an owner has lately read or written, by file.
type imports struct {
	marks map[uint64]importMark
	// sweeps counts the times that marks were dropped. A read of the store that spans one may be out of date.
	sweeps uint64
}

type importMark struct {
	*api.ImportMark
	// entry is the number of the entry that last logged the mark, or 0.
	entry uint64
}

// ImportKey returns the key of a file's mark.
func ImportKey(file uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{entry.PrivateMark, 'i'}, file)
}

// takeImport goes as far as it can now. Whatever the task then waits for, it comes back here and starts from the mark.
func (o *Owner) takeImport(t *task, request *api.Import) {
	for more := o.awaitImportMark(t, request.File); more; {
		before := o.imports.marks[request.File]
		if before.Pieces < request.After || before.Pieces-request.After >= uint64(len(request.Pieces)) {
			// Even a copy waits for a commit, as the mark may be in a pending entry.
			o.replyOnCommit(t, &api.Response{Response: &api.Response_Imported{Imported: before.CloneVT()}})
			return
		}
		o.inOneEntry(func() {
			mark := before.CloneVT()
			mark.Left = slices.DeleteFunc(mark.Left, func(number uint64) bool { return number <= request.After })
			if more = o.takePieces(t, request.Pieces[mark.Pieces-request.After:], mark); mark.Pieces > before.Pieces {
				head := api.AppendMessage([]byte{record.OpaqueMark}, mark)
				o.imports.marks[request.File] = importMark{mark, o.add(&entry.Write{Key: ImportKey(request.File), Head: head})}
			}
		})
	}
}

// awaitImportMark reports whether a file's mark is known. If not, t is decided again when it is.
func (o *Owner) awaitImportMark(t *task, file uint64) (known bool) {
	if o.imports == nil {
		o.imports = &imports{marks: map[uint64]importMark{}}
	}
	im := o.imports
	if _, known := im.marks[file]; known {
		return true
	}
	if len(im.marks) >= keptMarks {
		maps.DeleteFunc(im.marks, func(_ uint64, mark importMark) bool { return mark.entry <= o.pending.applied })
		im.sweeps++
	}
	mark, sweeps := new(api.ImportMark), im.sweeps
	o.load(func(store state.Reader) error {
		head, err := store.Head(o.shard, string(ImportKey(file)))
		if mark.Reset(); err != nil || len(head) == 0 {
			return err
		}
		return mark.UnmarshalVT(head[1:])
	}, func() {
		// Another copy may have read it, and gone on.
		if _, known := im.marks[file]; !known && sweeps == im.sweeps {
			im.marks[file] = importMark{ImportMark: mark}
		}
		o.decide(t)
	})
	return false
}

// takePieces does as many as suit one entry, and counts them in mark. If it returns false, the task waits or is answered.
func (o *Owner) takePieces(t *task, pieces [][]byte, mark *api.ImportMark) (goOn bool) {
	var p record.Piece
	for weight := 0; len(pieces) > 0 && weight < record.MaxPieceWeight; pieces, weight = pieces[1:], weight+p.Weight() {
		if !o.HasRoom() {
			o.awaitRoom(t)
			return false
		}
		if refusal := o.decodePiece(pieces[0], &p); refusal != nil {
			o.answer(t, refusal)
			return false
		}
		h, ok := o.head(codec.ViewString(p.Key))
		if o.meetsLock(t, h.id) {
			return false
		}
		if !ok {
			o.loadImportedHeads(*h, t, pieces[1:])
			return false
		}
		o.eraseIfExpired(h)
		mark.Pieces++
		o.takePiece(&p, h, mark)
	}
	return true
}

// decodePiece refuses all that could harm the shard, as nothing that a node is sent may stop it.
func (o *Owner) decodePiece(encoded []byte, p *record.Piece) *api.Answer {
	err := p.Decode(encoded)
	if err == nil {
		err = p.Check(o.times().Time) // To open an entry before the head is there would take the room that the piece then needs.
	}
	switch {
	case errors.Is(err, record.ErrSeqAhead):
		return api.Refusal(api.Cause_CLOCK_AHEAD, err.Error())
	case err != nil:
		return api.Refusal(api.Cause_MALFORMED, err.Error())
	case p.Weight() > record.MaxPieceWeight || api.ShardOf(codec.ViewString(p.Key), o.env.Shards) != o.shard:
		return api.Refusal(api.Cause_MALFORMED, "the import has a piece that is too large, or for another shard")
	}
	return nil
}

// loadImportedHeads makes t wait for a head. That one is read after those of the later pieces, so the task seldom waits again.
func (o *Owner) loadImportedHeads(h head, t *task, later [][]byte) {
	if _, begun := o.loading[h.id]; !begun {
		for _, encoded := range later {
			key, _ := record.KeyOfPiece(encoded)
			if len(key) > 0 && len(key) <= api.MaxKeySize && !entry.IsPrivate(key) && string(key) != string(h.key) {
				o.prefetchHead(codec.ViewString(key))
			}
		}
	}
	o.loadHead(&h, t)
}

// takePiece creates a record if its key is free, and adds the events that the record awaits.
func (o *Owner) takePiece(p *record.Piece, h *head, mark *api.ImportMark) {
	times, evaluator := &o.open().times, &o.env.evaluator
	created, resumed := false, false
	h.latest = o.env.copyHead(h.latest) // Each change uses the cache, and the next builds on the same head.
	if p.Begins && len(h.latest) == 0 {
		if p.ExpiresAt != 0 && p.ExpiresAt <= times.Time {
			mark.Expired++
			return
		}
		// A shard whose writes have had no seq counts as one without records.
		w := entry.Write{Seq: times.Time, Change: record.CreationChange}
		o.change(h, evaluator.Create(p, times.Skipped), &w)
		o.add(&w)
		created = true
	}
	for i := range p.Histories {
		history := &p.Histories[i]
		had, awaited := history.Awaited(h.latest)
		if resumed = resumed || awaited; !created && !awaited {
			continue
		}
		for _, event := range history.Events[had:] {
			if event.IsGap() {
				var w entry.Write
				o.change(h, record.Skip(h.latest, history, &event, o.applied.Lineage), &w)
				o.add(&w)
				continue
			}
			w := entry.Write{Client: event.Client, Seq: event.Seq}
			if w.Seq == 0 {
				w.Seq = times.Time
			}
			effect, ops := evaluator.Import(h.latest, history, event.Text, times, o.applied.Lineage)
			o.change(h, effect, &w)
			evaluator.LogChange(&w, h.key, ops)
			record.MarkAsPart(&w) // To a consumer of changes, this is the write that appended the event.
			o.add(&w)
		}
	}
	switch {
	case !p.Begins:
	case created || resumed:
		mark.Created++
	default:
		mark.Existed, mark.Left = mark.Existed+1, append(mark.Left, mark.Pieces)
	}
}
