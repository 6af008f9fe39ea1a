package node

import (
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// locatePeers learns where all nodes are, one at a time, as a call may have to be forwarded to any.
func (n *Node) locatePeers() {
	for {
		for _, node := range n.catalog.Map().Nodes {
			n.links.Locate(n.failed, node.ID)
		}
		if sleep.For(n.failed, timeout.Longest) != nil {
			return
		}
	}
}
