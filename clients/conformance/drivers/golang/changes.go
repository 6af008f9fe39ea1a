package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

func (d *driver) changes(c *command) (any, error) {
	options := client.ChangeOptions{Cursor: string(c.Cursor), Prefix: string(c.Key), Part: c.Part, Parts: c.Parts, Follow: c.Follow}
	options.From = api.ChangesRequest_From(api.ChangesRequest_From_value[strings.ToUpper(c.Start)])
	options.Since, _ = time.Parse(time.RFC3339, c.Start) // Any other start leaves it unset.
	var shown []object
	for page, err := range d.client.Changes(context.Background(), options) {
		if err != nil {
			return showRead(nil, err)
		}
		for _, change := range page.Changes {
			one := show(client.Receipt{Results: change.Results}, nil)
			one["kind"], one["key"], one["position"], one["counters"] = change.Kind.String(), change.Key, fmt.Sprint(change.Position), len(change.Record.GetCounters())
			if len(change.Ops) > 0 {
				one["client"], one["seq"], one["event"] = change.Client, fmt.Sprint(change.Seq), change.Ops[1].GetAppend().Event
			}
			shown = append(shown, one)
		}
		if options.Cursor = page.Cursor; c.Follow && len(shown) > 0 {
			break
		}
	}
	return object{"changes": shown, "cursor": options.Cursor}, nil
}
