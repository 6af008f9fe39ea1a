package server

import (
	"context"
	"math"
	"net/http"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
)

// List answers a checked request with its page, or else with the refusal. A record without Found may have expired, and must be read alone.
type List func(context.Context, *api.ListRequest) (*api.RecordPage, *api.Answer)

// listPage returns the page, or else the response that refuses the request.
func (v *visit) listPage(decode func([]byte, *api.ListRequest) error) (*api.RecordPage, *api.Response) {
	request := new(api.ListRequest)
	refusal := v.take(func(data []byte) *api.Answer {
		if err := decode(data, request); err != nil {
			return malformed(err)
		}
		if refusal := request.Check(); refusal != nil || v.pass.grant == nil {
			return refusal
		}
		return v.pass.grant.ForbidsPrefix(request.Prefix)
	})
	if refusal != nil {
		return nil, v.refuse(refusal)
	}
	v.leave() // A list that waits its turn takes no room from writes.
	if v.calls.closed.Load() {
		return nil, v.refuse(api.Refusal(api.Cause_NOT_SERVING, "this node is stopping: ask another"))
	}
	page, refusal := v.list(v.ctx, request)
	if refusal == nil {
		refusal = v.settleExpiring(page)
	}
	if refusal != nil {
		return nil, v.refuse(refusal)
	}
	v.metrics.count(kindRead, api.Outcome_OUTCOME_UNSPECIFIED, api.Cause_CAUSE_UNSPECIFIED)
	return page, nil
}

// settleExpiring asks the owners about the records that may have expired, so that a list and a read never disagree.
func (v *visit) settleExpiring(page *api.RecordPage) *api.Answer {
	lacking := func(r *api.KeyedRecord) bool { return !r.Found }
	if !slices.ContainsFunc(page.Records, lacking) {
		return nil
	}
	refusal := v.readEach(new(api.RecordsRequest), slices.DeleteFunc(slices.Clone(page.Records), (*api.KeyedRecord).GetFound))
	page.Records = slices.DeleteFunc(page.Records, lacking)
	return refusal
}

func (s *Server) serveList(w http.ResponseWriter, r *http.Request) {
	s.serveMany(http.MethodGet, kindRead, func(v *visit) (proto.Message, *api.Response) { return v.listPage(decodeList) })(w, r)
}

func decodeList(raw []byte, into *api.ListRequest) error {
	q := parseQuery(raw, "prefix", "after", "limit")
	into.Prefix, into.After, into.Limit = q.Get("prefix"), q.Get("after"), uint32(min(q.number("limit"), math.MaxUint32))
	return q.err
}
