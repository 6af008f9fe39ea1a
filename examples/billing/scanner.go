package main

import (
	"context"
	"encoding/json"

	"github.com/parcelwise/waybill/client"
)

// The feed is an ordinary history.
const feedKey, feedField = "feed/delivered", "events"

type delivery struct {
	Parcel string `json:"parcel"`
	Driver string `json:"driver"`
	Cents  int64  `json:"cents"`
}

// deliver is one tap on a scanner. A second tap fails the move, with client.ErrNotApplied, and so has no follow-ups.
func deliver(ctx context.Context, c *client.Client, d delivery) error {
	event, err := json.Marshal(d)
	if err != nil {
		return err
	}
	_, err = c.WriteThen(ctx, "parcel/"+d.Parcel,
		[]client.Op{client.Move("state", "", "delivered"), client.Add("cod_cents", d.Cents)},
		client.Then("driver/"+d.Driver, client.Add("cash_cents", d.Cents)),
		client.Then(feedKey, client.Append(feedField, string(event))))
	return err
}
