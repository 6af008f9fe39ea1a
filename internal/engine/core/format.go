package core

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/call"
)

// newestRequestFormat is the highest that formatFor returns. Once it is in use, no call need be decoded to check it.
const newestRequestFormat = cluster.FeedFormat

// formatFor returns the format that a request needs, or 0 if any will do. The node that a client
// chose must check this, as an older owner may drop what it does not know and apply the rest.
func formatFor(request *api.Request) (needed cluster.Format) {
	if h := request.GetHistory(); h.GetLast() != 0 || h.GetWaitMillis() != 0 || h.GetCursor() != "" {
		return cluster.FeedFormat
	}
	if request.GetRefused() != nil {
		return cluster.FollowUpFormat
	}
	for _, followUp := range request.GetWrite().GetThen() {
		needed = max(needed, cluster.FollowUpFormat, formatForOps(followUp.Ops))
	}
	return max(needed, formatForOps(request.GetWrite().GetOps()))
}

func formatForOps(ops []*api.Op) (needed cluster.Format) {
	for _, op := range ops {
		switch op.Op.(type) {
		case *api.Op_Trim, *api.Op_Set, *api.Op_Delete:
			needed = max(needed, cluster.FeedFormat)
		}
	}
	return needed
}

// refusesFormat answers a call that needs a format which is not in use.
func (c *Core) refusesFormat(next *call.Call) (refused bool) {
	formats := c.layout.Formats
	if formats.InUse >= newestRequestFormat {
		return false
	}
	switch needed := formatFor(next.Request()); {
	case needed <= formats.InUse:
		return false
	case needed <= formats.Required:
		// Other nodes may be a step ahead, and have taken a copy.
		next.Refuse(api.Cause_NOT_SERVING, "this node is finishing an upgrade")
	default:
		next.Refuse(api.Cause_MALFORMED, "this request needs a newer format than the cluster has: see `waybill upgrade finalize`")
	}
	return true
}
