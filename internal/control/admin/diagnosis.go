package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/diagnosis"
	"github.com/parcelwise/waybill/internal/control/survey"
)

func (h *handler) diagnosis(r *http.Request) (any, error) {
	m := h.catalog.Map()
	var mu sync.Mutex
	all := map[cluster.NodeID]diagnosis.Findings{}
	survey.Ask(r.Context(), m, func(ctx context.Context, node cluster.Node) {
		var findings diagnosis.Findings
		body, err := h.catalog.Get(ctx, node, diagnosis.Path)
		if err == nil && json.Unmarshal(body, &findings) == nil && findings.Cluster == m.ID && findings.Node == node.ID {
			mu.Lock()
			defer mu.Unlock()
			all[node.ID] = findings
		}
	})
	return diagnosis.Of(m, all), nil
}

// Diagnosis says what makes the load, where writes wait, and how full the disks are.
func (c *Client) Diagnosis(ctx context.Context) (diagnosis.Diagnosis, error) {
	var d diagnosis.Diagnosis
	err := c.call(ctx, "GET", "diagnosis", nil, &d)
	return d, err
}
