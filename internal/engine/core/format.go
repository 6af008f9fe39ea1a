package core

import (
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/call"
)

// formatFor returns the format that a request needs, or 0 if any will do. The node that a client
// chose must check this, as an older owner would drop what it does not know and apply the rest.
func formatFor(request *api.Request) cluster.Format {
	if len(request.GetWrite().GetThen()) > 0 || request.GetRefused() != nil {
		return cluster.FollowUpFormat
	}
	if h := request.GetHistory(); h.GetLast() != 0 || h.GetWaitMillis() != 0 || h.GetCursor() != "" {
		return cluster.FeedFormat
	}
	if slices.ContainsFunc(request.GetWrite().GetOps(), needsFeedFormat) {
		return cluster.FeedFormat
	}
	return 0
}

func needsFeedFormat(op *api.Op) bool {
	switch op.Op.(type) {
	case *api.Op_Trim, *api.Op_Set, *api.Op_Delete:
		return true
	}
	return false
}

func (c *Core) refuseFormat(refused *call.Call, needed cluster.Format) {
	if needed <= c.layout.Formats.Required {
		// Other nodes may be a step ahead, and have taken a copy.
		refused.Refuse(api.Cause_NOT_SERVING, "this node is finishing an upgrade")
		return
	}
	refused.Refuse(api.Cause_MALFORMED, "this request needs a newer format than the cluster has: see `waybill upgrade finalize`")
}
