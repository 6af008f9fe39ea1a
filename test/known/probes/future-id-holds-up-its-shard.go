//go:build ignore

package main

import (
	"os"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

func main() {
	config := outbox.Config{Path: os.Getenv("T") + "/outbox", Client: client.Config{Name: "scanner-17", Addrs: addrs[:1]}}
	if len(os.Args) > 1 {
		config.Client.Tap = lossy{request: func(r *api.Request) bool {
			if r.GetWrite() != nil {
				os.Exit(0) // Its id is on disk, and the file can't show that no copy left.
			}
			return false
		}}
	}
	box := must(outbox.Open(config))
	number := must(box.Put(outbox.Write{Key: "parcel", Ops: []client.Op{client.Add("cod", 4000)}}))
	result, err := box.Wait(within(20*time.Second), number)
	if err != nil {
		bug("write %d is not sent after 20 s: %v", number, must(box.Status()).Trouble)
	}
	check(result.Err)
	if total := result.Results[0].GetTotal(); total != 8000 {
		bug("two writes of 4000 came to %d", total)
	}
	mended("both writes applied")
}
