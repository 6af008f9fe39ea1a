package node

import (
	"bytes"
	"errors"

	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/state"
)

var errPastPrefix = errors.New("no later key has the prefix")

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
		err := t.node.store.Scan(snapshot, max(t.query("after"), state.JustBefore(string(prefix))), func(key, head []byte) error {
			if !bytes.HasPrefix(key, prefix) && bytes.Compare(key, prefix) > 0 {
				return errPastPrefix
			}
			// An empty message for each that is left out keeps a search among expired records paced, and its reader patient.
			line, err := feed.RecordLine(key, head, prefix, summary.Times)
			return errors.Join(err, out.Message(line))
		})
		if err != nil && err != errPastPrefix {
			return err
		}
		return out.End()
	})
}
