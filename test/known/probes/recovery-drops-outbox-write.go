//go:build ignore

package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

func awaitFile(name string) {
	for ctx := within(150 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		if _, err := os.Stat(os.Getenv("T") + "/" + name); err == nil {
			return
		}
		check(ctx.Err())
	}
}

func main() {
	box := must(outbox.Open(outbox.Config{Path: os.Getenv("T") + "/outbox", Client: client.Config{Name: "scanner", Addrs: addrs}}))
	add := outbox.Write{Key: "parcel", Ops: []client.Op{client.Add("cod_cents", 4000)}}
	check(must(box.Wait(patient(), must(box.Put(add)))).Err)
	check(os.WriteFile(os.Getenv("T")+"/begun", nil, 0o600))

	awaitFile("put")
	result := must(box.Wait(within(100*time.Second), must(box.Put(add))))
	total := must(dial(client.Config{Name: "check"}).Get(patient(), "parcel")).Counters["cod_cents"]
	fmt.Printf("the second write: %v; the total is %d\n", result.Err, total)
	if errors.Is(result.Err, client.ErrExpired) && total == 4000 {
		bug("a write that was queued after the loss, on a device that was never away, ends as \"nobody knows\" and is never applied")
	}
	mended("the write ended in %v", result.Err)
}
