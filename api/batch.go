package api

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrBatchTooLong is the error for a batch with more than MaxBatch writes, ids or keys.
var ErrBatchTooLong = fmt.Errorf("a batch may have %d writes, ids or keys, and this has more: send it in parts", MaxBatch)

// SplitBatch gives each write of an encoded WriteBatch, or each id of an IDBatch, to take, still encoded. So a fault in one is no fault of the batch.
func SplitBatch(batch []byte, take func(write []byte)) error {
	r := fields{data: batch, end: len(batch)}
	for count := 1; r.at < r.end; count++ {
		write := r.bytes(batchList)
		if write == nil {
			return errors.New("the message must be a batch, with no field but its list")
		}
		if count > MaxBatch {
			return ErrBatchTooLong
		}
		take(write)
	}
	return nil
}

// AppendWriteRequest appends the Request, without a tag, for an encoded write.
func AppendWriteRequest(buf, write []byte) []byte { return appendBytes(buf, requestWrite, write) }

// AppendOutcomeRequest is the same for the look-up of an encoded id.
func AppendOutcomeRequest(buf, id []byte) []byte { return appendBytes(buf, requestOutcome, id) }

// AppendWithAfter appends a copy of the Request for a plain write, with another After.
func AppendWithAfter(buf, message []byte, after uint64) []byte {
	var p Plain
	p.Begin(message)
	var room [MaxClientSize + 32]byte
	id := appendNumber(appendNumber(appendBytes(room[:0], writeClient, p.Client), writeSeq, p.Seq), writeAfter, after)
	rest := message[p.rest.at:]
	buf = protowire.AppendTag(appendNumber(buf, requestTag, p.Tag), requestWrite, protowire.BytesType)
	buf = protowire.AppendVarint(buf, uint64(len(id)+1+protowire.SizeBytes(len(p.Key))+len(rest)))
	return append(appendBytes(append(buf, id...), writeKey, p.Key), rest...)
}

// SalvageID returns the client, seq, after and key of an encoded write that is not fit to be decoded, as far as they can be read.
func SalvageID(write []byte) *WriteRequest {
	id := new(WriteRequest)
	for len(write) > 0 {
		number, _, size := protowire.ConsumeField(write)
		if size < 0 {
			break
		}
		if number <= writeKey {
			_ = id.UnmarshalVT(write[:size]) // A field of the wrong type stays empty.
		}
		write = write[size:]
	}
	return id
}

// Check returns an INVALID answer if r is malformed or passes a limit, and nil otherwise.
func (r *RecordsRequest) Check() *Answer {
	var c checker
	if len(r.Keys) > MaxBatch {
		c.refuse(Cause_TOO_LARGE, "%v", ErrBatchTooLong)
	}
	if r.Last > MaxPageEvents {
		c.refuse(Cause_TOO_LARGE, "last is %d, and the limit is %d", r.Last, MaxPageEvents)
	}
	if _, err := r.StaleMillis(); err != nil {
		c.refuse(Cause_MALFORMED, "%v", err)
	}
	for _, key := range r.Keys {
		c.name("key", key, MaxKeySize)
	}
	return c.refusal
}
