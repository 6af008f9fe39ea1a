package core

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

// refusesParts answers a write with parts, which no owner can carry out yet.
func (c *Core) refusesParts(write *call.Call) (refused bool) {
	write.Refuse(api.Cause_MALFORMED, "this version does not carry out `with`")
	return true
}
