package node

import (
	"fmt"
	"io"
	"net/http"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/model/call"
)

type oneReply chan *api.Response

func (r oneReply) Reply(response *api.Response) { r <- response }

// takeImport gives an api.Import to its shard's owner. No other way leads there, so this is also the gate of its format.
func (t *transfer) takeImport() error {
	if formats := t.node.catalog.Map().Formats; formats.Required < cluster.Format9 {
		return &admin.Error{Status: http.StatusConflict, Message: "an import needs format 9, and the cluster has an older one: see `waybill upgrade finalize`"}
	} else if !formats.Uses(cluster.Format9) {
		return &admin.Error{Status: http.StatusServiceUnavailable, Message: "the upgrade that an import needs is not finalized yet"}
	}
	encoded, err := io.ReadAll(io.LimitReader(feed.NewReader(t), api.MaxFrameSize))
	if err != nil {
		return err
	}
	request := new(api.Import)
	if len(encoded) == api.MaxFrameSize || api.ScreenWhole(encoded, request.ProtoReflect().Descriptor()) != nil || request.UnmarshalVT(encoded) != nil {
		return &admin.Error{Status: http.StatusBadRequest, Message: fmt.Sprintf("the body must be an Import of under %d bytes", api.MaxFrameSize)}
	}
	reply := make(oneReply, 1)
	t.node.Submit(call.New(&api.Request{Request: &api.Request_Import{Import: request}}, reply))
	select {
	case <-t.ctx().Done():
		return t.ctx().Err()
	case response := <-reply:
		switch answer := response.GetAnswer(); {
		case answer == nil:
			out := feed.NewWriter(t)
			_ = out.Message(api.AppendMessage(nil, response)) // End reports the error.
			return out.End()
		case answer.Outcome == api.Outcome_INVALID:
			return &admin.Error{Status: http.StatusBadRequest, Message: answer.Reason}
		default:
			return &admin.Error{Status: http.StatusServiceUnavailable, Message: answer.Reason}
		}
	}
}
