package core

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/call"
)

// refusesParts answers a write with parts, unless the cluster uses the format that such a write needs.
// This is done at the node that the client chose, since an older owner would not understand the write.
func (c *Core) refusesParts(write *call.Call) (refused bool) {
	switch formats := c.layout.Formats; {
	case formats.Uses(cluster.Format9):
		return false
	case formats.Required >= cluster.Format9 || !c.Trusted():
		// Another node may be a step ahead, or this one be on an old disk. So a copy of this write may have been taken.
		write.Refuse(api.Cause_NOT_SERVING, "this node does not know yet whether the upgrade that `with` needs is finalized")
	default:
		write.Refuse(api.Cause_MALFORMED, "`with` needs format 9, and the cluster has an older one: see `waybill upgrade finalize`")
	}
	return true
}
