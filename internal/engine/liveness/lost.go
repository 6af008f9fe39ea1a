package liveness

import "github.com/parcelwise/waybill/internal/base/cluster"

// OutOfContact reports whether we watch a node, and have no contact with it. Of the others we know nothing.
func (t *Table) OutOfContact(id cluster.NodeID) bool {
	p := t.lookUp(id)
	return p.watched && !p.inContact
}
