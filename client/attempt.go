package client

import (
	"context"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/session"
)

// Attempt sends a request as it is, and calls done with the node's response, whatever that says. It is for
// a program that makes its own ids and retries, as package outbox does. The rules of [Client.WriteAsync] hold for done.
//
// The client still finds a node, renews the token, and replaces a request that is lost. But it does so for at most 10 s,
// unless the request is for the map. An error means silence, or is a [*RefusedError] for a token that no node took.
// Attempts count against no limit of the Config, and keep no order. The request must not change afterwards.
func (c *Client) Attempt(ctx context.Context, message *api.Request, done func(*api.Response, error)) error {
	r := spareRequests.Get().(*request)
	r.call.Kind, r.call.Request.Request, r.heard = session.Attempt, message.Request, done
	return c.driver.submit(ctx, r)
}
