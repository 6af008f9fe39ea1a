package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// Upgrade says how far finalizing has come.
type Upgrade struct {
	// Format is the newest that every node reads.
	Format cluster.Format `json:"format"`
	// Waiting lists the nodes that have yet to take the present step. It is empty once all use Format.
	Waiting []string `json:"waiting,omitempty"`
}

// finalize takes the next step toward the newest format, if every node has taken the last.
// There are two, as a node may be given an older program between its report and the edit.
func (h *handler) finalize(r *http.Request) (any, error) {
	state, seen := h.look()
	begun := ""
	if state.Formats.Required > state.Formats.InUse {
		begun = ". Finalizing has begun, so no node can go back to the old program any more"
	}
	if down := nodesWhere(state, seen, func(report cluster.Report) bool { return report.Node == 0 }); len(down) > 0 {
		return nil, refuse(http.StatusConflict, "no word from %s: every node must be up, or removed%s", strings.Join(down, ", "), begun)
	}
	oldest, newest := readable(seen)
	if oldest < newest {
		old := nodesWhere(state, seen, func(report cluster.Report) bool { return report.Reads < newest })
		return nil, refuse(http.StatusConflict, "%s can't read format %d: run the new program there first%s", strings.Join(old, ", "), newest, begun)
	}

	next := cluster.Formats{Required: newest, InUse: state.Formats.InUse}
	waiting := nodesWhere(state, seen, func(report cluster.Report) bool { return report.Formats.Required < newest })
	if len(waiting) == 0 {
		next.InUse = newest
		waiting = nodesWhere(state, seen, func(report cluster.Report) bool { return report.Formats.InUse < newest })
	}
	if next == state.Formats {
		return Upgrade{Format: newest, Waiting: waiting}, nil
	}
	_, err := h.catalog.Edit(r.Context(), func(s *catalog.State) error {
		sameNode := func(a, b cluster.Node) bool { return a.ID == b.ID }
		if s.Formats != state.Formats || !slices.EqualFunc(s.Nodes, state.Nodes, sameNode) {
			return refuse(http.StatusServiceUnavailable, "the cluster changed meanwhile")
		}
		s.Formats = next
		return nil
	})
	return Upgrade{Format: newest, Waiting: waiting}, err
}

// readable returns the newest format that every node that answered reads, and that any does.
func readable(seen *survey.Survey) (byAll, byAny cluster.Format) {
	for _, report := range seen.Reports {
		if byAll == 0 || report.Reads < byAll {
			byAll = report.Reads
		}
		byAny = max(byAny, report.Reads)
	}
	return byAll, byAny
}

// nodesWhere names the nodes whose report passes the test. One that did not answer has an empty report.
func nodesWhere(state *catalog.State, seen *survey.Survey, test func(cluster.Report) bool) (list []string) {
	for _, n := range state.Nodes {
		if test(seen.Reports[n.ID]) {
			list = append(list, n.Name)
		}
	}
	return list
}

// Finalize has the cluster use the newest format that its nodes read, and returns that. There is no way back.
func (c *Client) Finalize(ctx context.Context) (cluster.Format, error) {
	var upgrade Upgrade
	err := c.await(ctx, func() (string, bool, error) {
		upgrade = Upgrade{}
		if err := c.submit(ctx, "POST", "upgrade/finalize", nil, &upgrade); err != nil {
			return "", false, final{err}
		}
		if len(upgrade.Waiting) == 0 {
			return "", true, nil
		}
		return fmt.Sprintf("waiting for %s to take format %d", strings.Join(upgrade.Waiting, ", "), upgrade.Format), false, nil
	})
	return upgrade.Format, err
}
