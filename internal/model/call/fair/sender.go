package fair

import (
	"context"

	"github.com/parcelwise/waybill/internal/model/call"
)

type requestKey struct{}

type request struct {
	sender call.Sender
	recall func()
}

// Charge returns the context of a sender's request. Recall must not block, and must have the
// request end soon, whatever its client does. Without one, its memory can't be taken back.
func Charge(ctx context.Context, sender call.Sender, recall func()) context.Context {
	return context.WithValue(ctx, requestKey{}, request{sender, recall})
}

func requestOf(ctx context.Context) request {
	r, _ := ctx.Value(requestKey{}).(request)
	return r
}

// SenderOf returns whom a request is charged to. That is 0 without tokens, and for a node's own work.
func SenderOf(ctx context.Context) call.Sender { return requestOf(ctx).sender }
