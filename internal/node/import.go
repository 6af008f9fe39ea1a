package node

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/model/call"
)

type oneReply chan *api.Response

func (r oneReply) Reply(response *api.Response) { r <- response }

// takeImport gives an api.Import to its shard's owner. No other way leads there, so this is also the gate of its format.
func (t *transfer) takeImport(clients *clientWatch) error {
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
	if clients.active(t) {
		if err := t.node.background.Spend(t.ctx(), importCost(request, len(encoded), t.node.catalog.Map().Replicas)); err != nil {
			return err
		}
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

// importCost is about the processor time that all replicas take for a request of some size, checkpoints included. Each node
// is a follower for the others' requests, so it does as much as its own requests cost. journal/import.md has the measurements.
func importCost(request *api.Import, size, replicas int) time.Duration {
	const perPiece, perByte = time.Microsecond, 20 * time.Nanosecond
	return time.Duration(replicas) * (time.Duration(len(request.Pieces))*perPiece + time.Duration(size)*perByte)
}

// A clientWatch tells whether clients are writing to this node's shards. If so, an import is background work. If not, it may take all processors.
type clientWatch struct {
	mu sync.Mutex
	// decided is the node's count of writes when it was last asked. It had risen at wroteAt.
	decided          uint64
	askedAt, wroteAt time.Time
}

func (w *clientWatch) active(t *transfer) bool {
	const askEvery, quietAfter = 50 * time.Millisecond, time.Second
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.askedAt) >= askEvery {
		decided, err := ask(t.ctx(), t.node, func(c *core.Core) uint64 { return c.Stats().Decided })
		if err != nil {
			return true
		}
		if w.askedAt = time.Now(); decided != w.decided {
			w.decided, w.wroteAt = decided, w.askedAt
		}
	}
	return time.Since(w.wroteAt) < quietAfter
}
