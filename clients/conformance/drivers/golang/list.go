package main

import (
	"context"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

func (d *driver) list(ctx context.Context, c *command) (any, error) {
	all := new(api.RecordBatch)
	for record, err := range d.client.List(ctx, client.ListOptions{Prefix: string(c.Key), After: string(c.Cursor), PageSize: c.Limit}) {
		if err != nil {
			return showRead(nil, err)
		}
		all.Records = append(all.Records, record)
	}
	return showRead(all, nil)
}
