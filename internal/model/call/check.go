package call

import (
	"cmp"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
)

// Check is the request's own, and that of its lineage, which only nodes can read.
func Check(request *api.Request) *api.Answer {
	if _, err := lineageOf(request); err != nil {
		return api.Refusal(api.Cause_MALFORMED, err.Error())
	}
	return request.Check()
}

func lineageOf(request *api.Request) (cluster.LineageName, error) {
	text := cmp.Or(request.GetWrite().GetLineage(), request.GetCancel().GetLineage(), request.GetOutcome().GetLineage())
	return cluster.ParseLineageName(codec.View(text))
}
