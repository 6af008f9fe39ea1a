package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// exported is a record as /v1/record has it, with its key.
type exported struct {
	Key       string            `json:"key"`
	Counters  map[string]string `json:"counters,omitempty"`
	States    map[string]string `json:"states,omitempty"`
	Histories map[string]string `json:"histories,omitempty"`
	ExpiresAt uint64            `json:"expiresAt,omitempty,string"`
}

// sendRecords is a strong read of a whole shard.
func (t *transfer) sendRecords() error {
	id, err := t.shard()
	if err != nil {
		return err
	}
	if passed, err := t.passBarriers([]uint32{id}, timeout.Call); !passed[id] {
		return errors.Join(fmt.Errorf("this node does not serve shard %d", id), err)
	}
	prefix := []byte(t.query("prefix"))
	return t.withSnapshot(id, source(id), func(summary shard.Summary, snapshot state.Snapshot) error {
		out := t.stream()
		err := t.node.store.Scan(snapshot, t.query("after"), func(key, head []byte) error {
			if !bytes.HasPrefix(key, prefix) || entry.IsPrivate(key) || api.IsClaim(key) || record.Expired(head, summary.Times.Odometer()) {
				// An empty message for each keeps a search for a rare prefix paced, and its reader patient.
				return out.Message(nil)
			}
			r := record.Read(head)
			if r.ExpiresAt != 0 {
				r.ExpiresAt += summary.Times.Skipped
			}
			line, err := json.Marshal(exported{string(key), inQuotes(r.Counters), r.States, inQuotes(r.Histories), r.ExpiresAt})
			return errors.Join(err, out.Message(line))
		})
		if err != nil {
			return err
		}
		return out.End()
	})
}

func inQuotes[N int64 | uint64](numbers map[string]N) map[string]string {
	quoted := make(map[string]string, len(numbers))
	for name, n := range numbers {
		quoted[name] = strconv.FormatInt(int64(n), 10)
	}
	return quoted
}
