package node

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

func (n *Node) newLinks(layout *cluster.Map, self cluster.Node) *peer.Links {
	return peer.New(peer.Config{
		Cluster:    layout.ID,
		Self:       self.ID,
		At:         self.PeerAddr,
		Address:    n.peerAddress,
		Recoveries: func() uint64 { return n.catalog.Map().LineageName().Recovery },
		Differs:    n.catalog.NoteRecovery,
		LocalIP:    listenIP(n.config.Catalog.Listen),
		TLS:        n.peerTLS(),
		Vouch:      n.vouch,
		Handler:    peerHandler{n},
		Lent:       n.inbox.signal,
		Logger:     n.config.Logger,
	})
}

func (n *Node) peerAddress(id cluster.NodeID) (string, bool) {
	node, ok := n.catalog.Map().Node(id)
	return node.PeerAddr, ok
}

// listenIP returns the one address that a node listens on, or nil if it listens on all.
func listenIP(address string) net.IP {
	host, _, _ := net.SplitHostPort(address)
	if ip := net.ParseIP(host); ip != nil && !ip.IsUnspecified() {
		return ip
	}
	return nil
}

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
	h.node.host.copies.receiver.Serve(h.node.failed, from, conn)
}

// askTime bounds how long an operator's question waits for a round.
const askTime = 2 * time.Second

func (n *Node) serveReport(w http.ResponseWriter, r *http.Request) {
	n.catalog.NoteCaller(r)
	ctx, cancel := context.WithTimeout(r.Context(), askTime)
	defer cancel()
	report, err := ask(ctx, n, n.report)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	why := n.Ready()
	if report.Readiness = cluster.ReadinessOf(why); why != nil {
		report.Reason = why.Error()
	}
	report.Cluster, report.Version, report.Reads = n.catalog.Map().ID, n.config.Version, cluster.NewestFormat
	report.Member = n.catalog.Member()
	report.Searching, report.Damaged = !n.checked(), n.store.Damaged()
	report.Harmed = n.store.InUseWithHoles()
	report.SetAside = new(n.hasSetAside.Load())
	report.NoRoomFor = n.misfits.list(n.mono())
	report.WantsMemory = memoryWanted(n.store.Memory())
	n.reportLongLog(&report)
	n.host.copies.describe(&report)
	duplicates := report.Traffic.Duplicates
	report.Traffic = n.front.Traffic()
	report.Traffic.Uptime, report.Traffic.Duplicates = n.mono().Seconds(), duplicates
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(report) // The caller has gone.
}
