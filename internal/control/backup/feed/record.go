package feed

import (
	"bytes"
	"encoding/json"
	"strconv"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
)

// exported is a record as /v1/record has it, with its key.
type exported struct {
	Key       string            `json:"key"`
	Counters  map[string]string `json:"counters,omitempty"`
	States    map[string]string `json:"states,omitempty"`
	Histories map[string]string `json:"histories,omitempty"`
	ExpiresAt uint64            `json:"expiresAt,omitempty,string"`
}

// RecordLine returns a record's line in an export of the keys with a prefix, or nil if it has none. Times are its shard's.
func RecordLine(key, head, prefix []byte, times entry.Times) ([]byte, error) {
	if !bytes.HasPrefix(key, prefix) || entry.IsPrivate(key) || api.IsClaim(key) || record.Expired(head, times.Odometer()) {
		return nil, nil
	}
	r := record.Read(head)
	if r.ExpiresAt != 0 {
		r.ExpiresAt += times.Skipped
	}
	return json.Marshal(exported{string(key), inQuotes(r.Counters), r.States, inQuotes(r.Histories), r.ExpiresAt})
}

func inQuotes[N int64 | uint64](numbers map[string]N) map[string]string {
	quoted := make(map[string]string, len(numbers))
	for name, n := range numbers {
		quoted[name] = strconv.FormatInt(int64(n), 10)
	}
	return quoted
}
