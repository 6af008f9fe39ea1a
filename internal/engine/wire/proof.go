package wire

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// ProofSize is room for an encoded Proof.
const ProofSize = 40

// Proof is the Body of a HowFresh or a Fresh. The answer repeats the question, with another Index.
type Proof struct {
	// Replica asks, in a Run of its node, at a time that only that run can read.
	Replica, Run uint64
	AskedAt      time.Duration
	// Index is the asker's applied index, and in the answer the confirmed commit index.
	Index uint64
	// An Urgent question has heartbeats sent for it.
	Urgent bool
}

// Message returns the proof as a message of a kind, with its body in space.
func (p Proof) Message(kind Kind, space []byte) Message {
	body := codec.AppendUint(codec.AppendUint(codec.AppendUint(space, p.Replica), p.AskedAt), p.Index)
	if p.Urgent {
		body = append(body, 1)
	}
	return Message{Kind: kind, ID: p.Run, Body: body}
}

// Proof undoes Proof.Message.
func (m *Message) Proof() (_ Proof, wellFormed bool) {
	r := codec.NewReader(m.Body)
	p := Proof{Run: m.ID, Replica: r.Uint(), AskedAt: time.Duration(r.Uint()), Index: r.Uint(), Urgent: r.More()}
	return p, r.Err() == nil
}
