package liveness

import "github.com/parcelwise/waybill/internal/base/cluster"

// AwaitsCompany reports whether the next packet to a node should wait for a later round.
//
// Idle processors make short rounds, and so many small packets. Their heartbeats can take a quarter of a thin link, and to
// receive them can take most of a slow node. A packet that would queue there anyway loses little by waiting here for a part of that time.
func (t *Table) AwaitsCompany(to cluster.NodeID) bool {
	p := t.lookUp(to)
	onLink, inInbox := p.lateness.by, p.pace.Round-lagFactor*t.self.pace.Round-lagMargin
	// Both figures outlast a stall. A node that has had our last packet has no queue, whatever they say.
	return p.inContact && p.ack < p.lastSent && t.now < p.lastSent+min(max(onLink/4, inInbox/2), queueTime/packetsPerWindow)
}
