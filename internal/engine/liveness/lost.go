package liveness

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// OutOfContact reports whether we watch a node, and have no contact with it. Of the others we know nothing.
func (t *Table) OutOfContact(id cluster.NodeID) bool {
	p := t.lookUp(id)
	return p.watched && !p.inContact
}

// Silence returns for how long a node that is out of contact has acknowledged nothing, and 0 for any other.
func (t *Table) Silence(id cluster.NodeID) time.Duration {
	if !t.OutOfContact(id) {
		return 0
	}
	return t.now - t.lookUp(id).ack
}
