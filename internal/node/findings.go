package node

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/diagnosis"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/model/call"
)

func (n *Node) serveFindings(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), askTime)
	defer cancel()
	seen, err := ask(ctx, n, (*core.Core).Seen)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	readers := map[call.Sender]string{}
	for _, sample := range seen.Samples {
		if sample.Client == "" && sample.Sender != 0 {
			readers[sample.Sender] = ""
		}
	}
	n.front.NameSenders(readers)
	m := n.catalog.Map()
	self, _ := m.NodeNamed(n.config.Catalog.Name)
	findings := diagnosis.Find(m, self, seen, readers)
	if disk := n.fullness.Load(); disk != nil {
		findings.Disk = *disk
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(findings) // The caller has gone.
}

// followFullness measures the disk apart from those who ask, as one that has stalled would hold them up. Nor does a stop wait for it.
func (n *Node) followFullness() {
	var trend diagnosis.Trend
	for {
		if usage, err := vfs.Default.GetDiskUsage(n.config.Dir); err == nil {
			trend.Note(n.mono(), usage.UsedBytes+usage.AvailBytes, usage.AvailBytes)
			n.fullness.Store(new(trend.Disk()))
		}
		if sleep.For(n.failed, diagnosis.TrendInterval) != nil {
			return
		}
	}
}

func (n *Node) collectFullness(m metricSink) {
	if disk := n.fullness.Load(); disk != nil {
		m.gauge("disk_size_bytes", "Size of the file system that has the node's directory, less what is kept for root.", disk.Size)
		m.gauge("disk_free_bytes", "How much of that is free.", disk.Free)
	}
}
