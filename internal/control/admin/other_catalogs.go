package admin

import (
	"context"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// otherCatalogs names the nodes that follow another catalog than this node does. It asks only those that report another revision.
func (h *handler) otherCatalogs(ctx context.Context, state *catalog.State, seen *survey.Survey) string {
	differ := slices.DeleteFunc(slices.Clone(state.Nodes), func(n cluster.Node) bool {
		return !seen.Answered(n.ID) || seen.Reports[n.ID].Revision == state.Revision
	})
	switch others, silent := h.catalog.OnOtherCatalogs(ctx, differ); {
	case len(others) > 0:
		return "the map of " + catalog.NamesOf(others) + " is from another catalog: run `waybill catalog rebuild` on a node whose catalog is up, and is the one to keep"
	case len(silent) > 0:
		return "the map of " + catalog.NamesOf(silent) + " has another revision, and may be from another catalog: ask again"
	}
	return ""
}
