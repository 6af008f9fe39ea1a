package owner

import (
	"cmp"
	"encoding/binary"
	"strings"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// An outbox searches above a write's floor, which is an id that this shard has recorded. But a restore may drop that
// record and set the time back. The write then gets an id below its floor, where a copy of the file would not look.
//
// A copy with that floor searches before it gives such an id, and so shows the owner a floor that lies in the future. The
// owner notes the lowest seq that can still apply, before it answers. A later search of that stream begins at the noted
// seq, unless its own floor has a record.
//
// An older copy lacks the floor, and so leaves no note. But if a floor without a record is later than the restore and than
// the shard's recoveries, only a restore can have dropped it. That search begins at the restore. See journal/outbox-floors.md.

// checkFloor comes before a look-up. It reports whether the look-up can go on now, and otherwise takes it up again.
func (o *Owner) checkFloor(t *task) bool {
	id := t.call.Request().GetOutcome()
	if t.floorChecked || !isSearch(id) || id.Seq <= api.MinSeq || !api.IsStream(codec.View(id.Client)) {
		return true
	}
	stream, floor, applied := strings.Clone(id.Client), id.Seq-1, o.applied.Times
	ahead := floor > o.env.Policy.FenceAt(o.times().Time) && o.env.Formats.Uses(cluster.Format9)
	claimsLost := o.env.Origins.ClaimsLost(stream, o.env.Policy)
	if !ahead && claimsLost == 0 {
		return true
	}
	var noted, restored uint64
	if o.env.Formats.Uses(cluster.Format9) {
		restored = o.env.Origins.RestoredBelow(floor, o.shard, o.env.Policy)
	}
	o.load(func(store state.Reader) (err error) {
		noted, err = readSetBack(store, o.shard, stream)
		return err
	}, func() {
		from := min(cmp.Or(noted, restored), cmp.Or(restored, noted))
		switch {
		case t.answered():
		case noted == 0 && ahead:
			o.noteSetBack(t, stream, max(applied.Horizon, applied.Fence, api.MinSeq))
		case from != 0 && from <= floor && from < claimsLost: // Otherwise the stream's claims list each id below the floor.
			o.searchBelowFloor(t, stream, floor, from)
		default:
			t.floorChecked = true
			o.lookUp(t)
		}
	})
	return false
}

// noteSetBack logs that the stream may get ids from lowest on, whatever its floors are. The search goes on once that has committed.
func (o *Owner) noteSetBack(t *task, stream string, lowest uint64) {
	switch {
	case !o.awaitStreams(t):
	case !o.hasRoomFor(codec.View(stream)):
		o.answer(t, api.Refusal(api.Cause_OVERLOADED, "the shard must log a note for this search, and has no room for that now"))
	default:
		o.trackStream()
		o.noteWith(once.SetBack(stream), lowest, entry.Completion{
			Fingerprint: uint64(once.SetBackOf(stream)), Answer: binary.BigEndian.AppendUint64(nil, lowest),
		})
		open := o.open()
		open.reads = append(open.reads, t)
	}
}

// readSetBack returns the seq that noteSetBack has logged, or 0. The stream table has it once the note is gone.
func readSetBack(store state.Reader, shard uint32, stream string) (uint64, error) {
	lowest, err := notedFrom(store, shard, once.SetBack(stream), api.MinSeq)
	if err != nil || lowest != 0 {
		return lowest, err
	}
	var table remembered
	err = table.read(store, shard, once.SetBackOf(stream))
	return table.Lowest, err
}

// searchBelowFloor answers a search as if it began at from, unless the shard has the floor's record.
func (o *Owner) searchBelowFloor(t *task, stream string, floor, from uint64) {
	var found state.Found
	var table remembered
	o.env.Stats.Finds++
	o.load(func(store state.Reader) (err error) {
		if found, err = store.Find(o.shard, state.Query{Client: stream, Seq: floor, Since: from}); err != nil {
			return err
		}
		return table.read(store, o.shard, once.WritesOf(stream))
	}, func() {
		if t.answered() {
			return
		}
		if found.Record != nil || table.Highest >= floor {
			t.floorChecked = true
			o.lookUp(t)
			return
		}
		answer := &api.Answer{Outcome: api.Outcome_EXPIRED, Reason: "cluster time has been set back since this id was made"}
		if sign := max(found.Latest, table.Highest, table.folded); sign >= from {
			answer.Position = sign
		} else {
			answer.KeptFrom = table.knownFrom(&o.applied.Times)
		}
		t.searchFrom = from
		o.answerSearch(t, answer)
	})
}
