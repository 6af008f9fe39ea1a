//go:build ignore

package main

import (
	"os"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

func main() {
	box := must(outbox.Open(outbox.Config{Path: os.Getenv("T") + "/outbox", Client: client.Config{Name: "scanner-17", Addrs: addrs[:1]}}))
	if len(os.Args) > 1 {
		must(box.Put(outbox.Write{Key: "parcel", Ops: []client.Op{client.Add("cod", 4000)}}))
		return
	}
	if result := must(box.Wait(patient(), 1)); result.Err != nil {
		bug("no owner ever saw the write, and it ended with: %v", result.Err)
	}
	mended("the write applied")
}
