package outbox

import (
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/parcelwise/waybill/api"
)

// Sending a write makes the log longer, and it gets shorter only by a rewrite. So the outbox takes a new write only if its files are
// long enough for the queue and some headroom. On a full disk it fills them and rewrites them in place, and frees nothing that another program could take.

const (
	// resultRoom is for a write's id and its outcome. opRoom is for a part, or for an operation's result apart from a state.
	resultRoom, opRoom = 256, 16
	// All other records leave room for one that forgets the results, up to forgetsAtOnce of them. It takes forgetRoom for each.
	forgetRoom, forgetsAtOnce = 32, 1000
)

// valuesRoom returns what the values in w's result may take in the file: those of all operations, or those of one that fails.
func (w Write) valuesRoom() int {
	ops := slices.Clone(w.Ops)
	for _, part := range w.With {
		ops = append(ops, part.GetOps()...)
	}
	applied, failed := opRoom*(len(ops)+len(w.With)), 0
	for _, op := range ops {
		applied += len(op.GetMove().GetTo()) + len(op.GetSet().GetTo())
		if move := op.GetMove(); move != nil {
			// The state that it found is in the reason too.
			failed = max(failed, len(move.Field)+len(move.From)+2*api.MaxStateSize)
		}
	}
	return base64.StdEncoding.EncodedLen(max(applied, failed))
}

// roomFor returns how long the files must be for the queue to empty, with these new steps.
func (q *queue) roomFor(steps []step) int {
	room, largest := q.stored+resultRoom*len(q.unsettled)+q.valuesRoom, q.largest
	for _, s := range steps {
		room += s.length() + resultRoom + s.Room
		largest = max(largest, len(s.Entry))
	}
	return room + largest + spareBytes
}

// reserveFor comes before r is appended, with this length.
func (f *file) reserveFor(r record, length int) error {
	results := min(len(f.queue.settled)+len(r.Steps), forgetsAtOnce)
	room := f.log.Size() + length + 2*stepOverhead + forgetRoom*results
	switch {
	case uint64(r.Last) > f.queue.last:
		return f.log.Reserve(max(room, f.queue.roomFor(r.Steps)))
	case slices.ContainsFunc(r.Steps, func(s step) bool { return !s.forgets() }):
		return f.log.Reserve(room)
	}
	return nil
}

// makeRoomFor follows a record that did not fit. It tries again, unless that has new writes.
func (f *file) makeRoomFor(r record, why error) error {
	adds, worth := uint64(r.Last) > f.queue.last, stepOverhead
	if adds {
		worth = spareBytes
	}
	if f.log.Size() > f.queue.stored+worth {
		f.rewrite()
	}
	if adds {
		return fmt.Errorf("%w: %v", ErrFull, why)
	}
	return f.append(r)
}
