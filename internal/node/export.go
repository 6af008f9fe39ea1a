package node

import (
	"errors"

	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// sendRecords is a strong read of a whole shard.
func (t *transfer) sendRecords() error {
	id, err := t.shard()
	if err != nil {
		return err
	}
	if err := t.passBarrier(id); err != nil {
		return err
	}
	prefix := []byte(t.query("prefix"))
	return t.withSnapshot(id, source(id), func(summary shard.Summary, snapshot state.Snapshot) error {
		out := t.stream()
		err := t.node.store.Scan(snapshot, t.query("after"), func(key, head []byte) error {
			// An empty message for each that is left out keeps a search for a rare prefix paced, and its reader patient.
			line, err := feed.RecordLine(key, head, prefix, summary.Times)
			return errors.Join(err, out.Message(line))
		})
		if err != nil {
			return err
		}
		return out.End()
	})
}
