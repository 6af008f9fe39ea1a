package outbox_test

import (
	"context"
	"fmt"
	"log"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

func Example() {
	box, err := outbox.Open(outbox.Config{
		Path:   "outbox.db",
		Client: client.Config{Name: "scanner-17", Addrs: []string{"localhost:7400"}},
	})
	if err != nil {
		log.Fatal(err)
	}
	defer box.Close()

	// This returns once the write is on the device's disk, online or not.
	_, err = box.Put(outbox.Write{
		Key:  "parcel/1Z9",
		Ops:  []client.Op{client.Add("cod_cents", 4000)},
		Note: []byte("stop 12"),
	})
	if err != nil {
		log.Fatal(err)
	}

	// These may be results of earlier runs of the program too.
	results, err := box.Results(context.Background(), 100)
	if err != nil {
		log.Fatal(err)
	}
	for _, result := range results {
		fmt.Printf("%s: %v, %v\n", result.Write.Note, result.Results, result.Err)
		if err := box.Forget(result.Number); err != nil {
			log.Fatal(err)
		}
	}
}
