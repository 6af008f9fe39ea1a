//go:build ignore

package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

func main() {
	silent := 0
	for _, damage := range []struct {
		name string
		do   func(path string) error
	}{
		{"both cut to nothing", func(path string) error { return errors.Join(os.Truncate(path, 0), os.Truncate(path+".copy", 0)) }},
		{"one cut to nothing, one gone", func(path string) error { return errors.Join(os.Truncate(path, 0), os.Remove(path+".copy")) }},
	} {
		config := outbox.Config{Path: must(os.MkdirTemp(os.Getenv("T"), "box")) + "/outbox.db",
			Client: client.Config{Name: "scanner", Addrs: []string{loopback(port + 50)}}}
		box := must(outbox.Open(config))
		for range 20 {
			must(box.Put(outbox.Write{Key: "parcel", Ops: []client.Op{client.Add("cod_cents", 4000)}}))
		}
		check(box.Close())
		if control {
			check(os.Truncate(config.Path, 0))
		} else {
			check(damage.do(config.Path))
		}
		box, err := outbox.Open(config)
		if err != nil {
			fmt.Printf("%s: %v\n", damage.name, err)
			continue
		}
		status := must(box.Status())
		fmt.Printf("%s: opened, with %+v\n", damage.name, status)
		if status.Unsettled != 20 {
			silent++
		}
	}
	if silent > 0 {
		bug("%d of 2 outboxes lost 20 queued writes in silence, and number from 1 again", silent)
	}
	mended("nothing was lost in silence")
}
