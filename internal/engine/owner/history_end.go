package owner

import (
	"bytes"
	"fmt"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// When a history that has had a reader goes, a private record notes how far it had come, so
// that the reader can tell whether it has missed anything. A later one may take its place.

func endPrefix(buf []byte, incarnation, lineage uint64) []byte {
	return codec.AppendFixed(codec.AppendFixed(append(buf, record.OpaqueMark), incarnation), lineage)
}

// noteEnds is for an effect that is about to be logged. It leaves the entry open for that.
func (o *Owner) noteEnds(h *head, effect *record.Effect) {
	joining := o.pending.joining
	o.pending.joining = true
	for _, ended := range effect.Ended {
		// A reader from before its first event may have missed it altogether: see history_empty.go.
		end := once.EndOf(h.key, ended.Field)
		seq, number := o.note(end, 0)
		o.recent.Add(noteID(end), seq, number, once.Noted, &o.env.Records)
		o.open().lose(historyID{h.id, ended.Field}, replaced)
		if ended.Incarnation != 0 {
			noted := codec.AppendFixed(endPrefix(o.env.privateHead, ended.Incarnation, o.applied.Lineage), ended.Length)
			o.logPrivate(followup.EndKey(ended.Incarnation), noted)
		}
	}
	o.pending.joining = joining
}

// refuseReplaced answers a read whose cursor is of a history that is gone.
func (o *Owner) refuseReplaced(t *task, cursor api.Cursor) {
	var noted []byte
	o.load(func(store state.Reader) (err error) {
		noted, err = store.Head(o.shard, followup.EndKey(cursor.Incarnation).String())
		return err
	}, func() {
		refusal := api.Refusal(api.Cause_REPLACED, "the cursor's history is gone: it was deleted, has expired, or was lost in a restore or a recovery")
		// In another lineage its positions may have named other events.
		length, found := bytes.CutPrefix(noted, endPrefix(nil, cursor.Incarnation, cursor.Lineage))
		if found && cursor.Lineage == o.applied.Lineage {
			r := codec.NewReader(length)
			refusal.Position = r.Fixed()
			refusal.Reason = fmt.Sprintf("the cursor's history ended at position %d: it was deleted, or has expired", refusal.Position)
		}
		o.answer(t, refusal)
	})
}
