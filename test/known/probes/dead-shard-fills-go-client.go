//go:build ignore

package main

import (
	"context"
	"os"
	"time"

	"github.com/parcelwise/waybill/client"
)

func main() {
	dead, live, open := os.Getenv("DEAD"), os.Getenv("LIVE"), 256
	if control {
		open--
	}
	c := dial(client.Config{Name: "hub-3", Addrs: addrs[:1]})
	must(c.Write(patient(), live, client.Add("cod", 4000)))
	for range open {
		check(c.WriteAsync(context.Background(), dead, []client.Op{client.Add("cod", 4000)}, func(client.Receipt, error) {}))
	}
	if _, err := c.Write(within(15*time.Second), live, client.Add("cod", 4000)); err != nil {
		bug("behind %d writes to a dead shard, one to a shard that serves ends in: %v", open, err)
	}
	mended("behind %d writes to a dead shard, one to a shard that serves applied", open)
}
