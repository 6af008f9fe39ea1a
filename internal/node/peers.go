package node

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/core"
)

// peerHandler takes what the links bring from other nodes.
type peerHandler struct{ node *Node }

func (h peerHandler) Received(from cluster.NodeID, packet []byte) {
	h.node.inbox.addPacket(from, packet)
}

func (h peerHandler) Gone(node cluster.NodeID) {
	h.node.inbox.add(func(in *core.Input) { in.Gone = append(in.Gone, node) })
}

func (h peerHandler) Silent(node cluster.NodeID) {
	h.node.inbox.add(func(in *core.Input) { in.Silent = append(in.Silent, node) })
}

func (h peerHandler) Stream(from cluster.NodeID, conn net.Conn) {
	if err := h.node.host.receiveSnapshot(conn); err != nil {
		h.node.config.Logger.Warn("could not receive a snapshot", "from", from, "error", err)
	}
}

// askTime bounds how long an operator's question waits for a round.
const askTime = 2 * time.Second

func (n *Node) serveReport(w http.ResponseWriter, r *http.Request) {
	n.catalog.NoteCaller(r)
	ctx, cancel := context.WithTimeout(r.Context(), askTime)
	defer cancel()
	report, err := ask(ctx, n, (*core.Core).Report)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	why := n.Ready()
	if report.Ready = why == nil; !report.Ready {
		report.Reason = why.Error()
	}
	report.Version, report.Reads = n.config.Version, cluster.NewestFormat
	report.Suspended = n.catalog.Suspended()
	duplicates := report.Traffic.Duplicates
	report.Traffic = n.front.Traffic()
	report.Traffic.Uptime, report.Traffic.Duplicates = n.mono().Seconds(), duplicates
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(report) // The caller has gone.
}
