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
func (t *transfer) sendRecords(withEvents bool) error {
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
		after := max(t.query("after"), state.JustBefore(string(prefix)))
		err := t.node.store.ScanEvents(snapshot, after, withEvents, func(key, head []byte, events state.EventWalk) error {
			if !bytes.HasPrefix(key, prefix) && bytes.Compare(key, prefix) > 0 {
				return errPastPrefix
			}
			// An empty message for each that is left out keeps a search among expired records paced, and its reader patient.
			line, err := feed.RecordLine(key, head, prefix, summary.Times)
			if line != nil && withEvents {
				return feed.AddEvents(line, head, events, out.Message)
			}
			return errors.Join(err, out.Message(line))
		})
		if err != nil && err != errPastPrefix {
			return err
		}
		return out.End()
	})
}
