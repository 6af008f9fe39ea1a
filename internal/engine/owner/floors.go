package owner

import (
	"cmp"
	"strings"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// An outbox searches above a write's floor, which is an id that this shard has recorded. But a restore or a recovery may drop
// that record and set the time back. A copy of the file then gives the write an id below its floor, and that id's claim may be lost.
//
// So an outbox looks up a floor of an earlier lineage, and the answer says where its search must begin. That is above
// the floor while the shard has the record, and otherwise where the floor's lineage ended. See journal/outbox-floors.md.

// checkFloor comes before a look-up, and sets t.searchFrom for any id that may be a floor.
// It reports whether the look-up can go on now, and otherwise takes it up again.
func (o *Owner) checkFloor(t *task) bool {
	id, brief := t.call.Request().GetOutcome(), t.call.Brief()
	if t.searchFrom != 0 || !id.GetTrace() || !api.IsStream(codec.View(id.Client)) {
		return true
	}
	switch o.attemptOf(brief).Origin {
	case once.Untold, once.Here, once.ComingRecovery:
		return true
	default:
	}
	stream, floor := strings.Clone(id.Client), id.Seq
	from, before := o.env.Origins.Unclaimed(stream, floor, brief.Lineage, o.times().Time, o.env.Policy)
	if from > floor || from >= before {
		t.searchFrom = floor + 1
		return true
	}
	var holds bool
	o.env.Stats.Finds++
	o.load(func(store state.Reader) (err error) {
		holds, err = floorHolds(store, o.shard, stream, floor, before)
		return err
	}, func() {
		if t.answered() {
			return
		}
		if t.searchFrom = from; holds {
			t.searchFrom = floor + 1
		}
		o.lookUp(t)
	})
	return false
}

// floorHolds reports whether a stream has reached its floor in a shard, or began there only after the time before which claims were lost.
func floorHolds(store state.Reader, shard uint32, stream string, floor, before uint64) (bool, error) {
	var table remembered
	found, err := store.Find(shard, state.Query{Client: stream, Seq: floor, Since: api.MinSeq})
	switch err = cmp.Or(err, table.read(store, shard, once.WritesOf(stream))); {
	case err != nil:
		return false, err
	case found.Record != nil || max(found.Latest, table.Highest) >= floor:
		return true, nil
	}
	// The lowest seq is in the table, unless no sweep has come to it. Only a recent loss needs all the stream's records.
	lowest := cmp.Or(table.Lowest, found.Latest)
	if lowest >= before && table.Lowest == 0 && table.coverage.Unswept < before {
		err = store.Decided(shard, stream, api.MinSeq, func(d state.Decision) {
			if d.Client == stream {
				lowest = min(lowest, d.Seq)
			}
		})
	}
	return lowest >= before, err
}
