//go:build ignore

// With an argument, this queues a write and loses its copies. Without, it waits for that write's result.
package main

import (
	"os"
	"sync"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

func main() {
	config := outbox.Config{Path: os.Getenv("T") + "/outbox.db", Client: client.Config{Name: "scanner-17", Addrs: addrs, TLS: trusting(), Token: os.Getenv("TOKEN")}}
	if len(os.Args) > 1 {
		left := make(chan struct{})
		leave := sync.OnceFunc(func() { close(left) })
		config.Client.Tap = lossy{request: func(r *api.Request) bool {
			lost := r.GetWrite() != nil && !api.IsClaim(r.Key())
			if lost {
				leave()
			}
			return lost
		}}
		box := must(outbox.Open(config))
		must(box.Put(outbox.Write{Key: "parcel", Ops: []client.Op{client.Add("cod", 4000)}}))
		<-left
		check(box.Close())
		return
	}
	if result := must(must(outbox.Open(config)).Wait(patient(), 1)); result.Err != nil {
		bug("the write ended with: %v", result.Err)
	}
	mended("the write applied")
}
