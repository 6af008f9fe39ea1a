//go:build ignore

package main

import (
	"context"
	"errors"
	"net"
	"os"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

func main() {
	path := os.Getenv("T") + "/outbox"
	offline := func(context.Context, string) (net.Conn, error) { return nil, errors.New("offline") }
	box := must(outbox.Open(outbox.Config{Path: path, Client: client.Config{Name: "scanner-17", Addrs: addrs, Dialer: offline}}))
	must(box.Put(outbox.Write{Key: "parcel", Ops: []client.Op{client.Add("cod", 4000)}}))
	check(box.Close())

	box, err := outbox.Open(outbox.Config{Path: path, Client: client.Config{Name: os.Getenv("NAME"), Token: os.Getenv("TOKEN"), Addrs: addrs, TLS: trusting()}})
	if err != nil {
		bug("%v", err)
	}
	result, err := box.Wait(within(20*time.Second), 1)
	if err != nil {
		bug("the write is not sent after 20 s: %v", must(box.Status()).Trouble)
	}
	check(result.Err)
	mended("the write applied")
}
