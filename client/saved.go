package client

import (
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
)

// ID names a write. Client and Seq are the request id, and Key finds its shard.
type ID struct {
	Client string `json:"client"`
	Seq    uint64 `json:"seq,string"`
	Key    string `json:"key"`
	// Lineage names the cluster and its latest recovery, as they were when the id was made. Keep it with
	// the id if you can: without it, only the clocks tell whether the id is from before a restore or a recovery.
	Lineage string `json:"lineage,omitempty"`
	// Seal is a hash of the key that the id was made for, or 0. An id with another key is refused,
	// since only its own key's shard knows of it: another shard would apply it again, or say that it never applied.
	Seal uint32 `json:"seal,omitempty"`
}

func sealOf(key string) uint32 { return uint32(api.HashOf(key)) | 1 }

func (id ID) checkSeal() error {
	if id.Seal != 0 && id.Seal != sealOf(id.Key) {
		return refused(api.Refusal(api.Cause_ID_REUSED, "the id was made for another key"))
	}
	return nil
}

// Receipt describes a write. Beside an error it has no results, and its ID has no
// Client and no Seq if the write was never sent.
type Receipt struct {
	ID ID
	// Results has one entry for each operation. After a restore, that for the state of an erased record may be empty.
	Results []*api.Result
	// With has the results of each part. From Cancel and Outcome, the result of a Move or a Set is empty.
	With []*api.PartResults
	// Attempts counts the times that this call sent the request.
	Attempts int
}

// SavedWrite is all that a retry needs. As JSON it is the body of POST
// /v1/write, so it can be retried with curl too.
type SavedWrite struct {
	ID ID
	// After is the seq of the write that this one waits for, or 0.
	After uint64
	Ops   []Op
	Then  []FollowUp
	With  []Part
}

// MarshalJSON implements [encoding/json.Marshaler].
func (s SavedWrite) MarshalJSON() ([]byte, error) {
	return protojson.Marshal(&api.WriteRequest{
		Client: s.ID.Client, Seq: s.ID.Seq, After: s.After, Key: s.ID.Key, Lineage: s.ID.Lineage, Seal: s.ID.Seal, Ops: s.Ops, Then: s.Then,
		With: s.With,
	})
}

// UnmarshalJSON implements [encoding/json.Unmarshaler].
func (s *SavedWrite) UnmarshalJSON(data []byte) error {
	var w api.WriteRequest
	if err := protojson.Unmarshal(data, &w); err != nil {
		return err
	}
	*s = SavedWrite{ID: ID{Client: w.Client, Seq: w.Seq, Key: w.Key, Lineage: w.Lineage, Seal: w.Seal}, After: w.After, Ops: w.Ops, Then: w.Then}
	s.With = w.With
	return nil
}
