package core

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/call"
)

// refusesForFormat answers a call that needs format 9, unless the cluster uses that format.
// This is done at the node that the client chose, since an older owner would not understand the call.
func (c *Core) refusesForFormat(next *call.Call) (refused bool) {
	var feature string
	switch {
	case next.Brief().Kind == call.WriteWith:
		feature = "`with`"
	case next.History().NewestFirst():
		feature = "`order`"
	default:
		return false
	}
	switch formats := c.layout.Formats; {
	case formats.Uses(cluster.Format9):
		return false
	case formats.Required >= cluster.Format9 || !c.Trusted():
		// Another node may be a step ahead, or this one be on an old disk. So a copy of a write may have been taken.
		next.Refuse(api.Cause_NOT_SERVING, "this node does not know yet whether the upgrade that "+feature+" needs is finalized")
	default:
		next.Refuse(api.Cause_MALFORMED, feature+" needs format 9, and the cluster has an older one: see `waybill upgrade finalize`")
	}
	return true
}
