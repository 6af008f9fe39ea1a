package liveness

import (
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// A node logs its peers' marks, so that it is still a witness after its own restart.

// AppendMarks appends the marks that changed since the last call, or all of them.
func (t *Table) AppendMarks(buf []byte, all bool) []byte {
	for _, p := range t.peers {
		if p.unlogged || all {
			buf = p.witnessed.Append(codec.AppendUint(buf, p.id))
			p.unlogged = false
		}
	}
	return buf
}

// Marks are the peers' marks that were found in the log.
type Marks map[cluster.NodeID]identity.Mark

// Replay takes what AppendMarks wrote.
func (m Marks) Replay(data []byte) error {
	r := codec.NewReader(data)
	for r.More() {
		id := cluster.NodeID(r.Uint())
		m[id] = identity.ReadMark(&r)
	}
	return r.Err()
}

// Restore makes the table remember marks from before its node started.
func (t *Table) Restore(marks Marks) {
	for id, mark := range marks {
		t.peer(id).witnessed = mark
	}
}
