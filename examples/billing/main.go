// Command billing is a worked example of exactly-once from a scanner to a SQL database.
//
//	go run ./cmd/waybill dev
//	go run ./examples/billing bill /tmp/billing.db
//	go run ./examples/billing deliver 1Z9 driver-17 4000
//
// Deliver a parcel twice, or kill any process at any time. The driver's cash and the table of invoices still count it once.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"strconv"
	"strings"

	"github.com/parcelwise/waybill/client"
)

func main() {
	addrs := flag.String("addr", "127.0.0.1:7400", "some of the cluster's nodes, with commas between")
	flag.Parse()
	if err := run(context.Background(), strings.Split(*addrs, ","), flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, addrs, args []string) error {
	c, err := client.Dial(ctx, client.Config{Name: "example", Addrs: addrs})
	if err != nil {
		return err
	}
	defer c.Close()
	switch {
	case len(args) == 2 && args[0] == "bill":
		return bill(ctx, c, args[1])
	case len(args) == 4 && args[0] == "deliver":
		cents, err := strconv.ParseInt(args[3], 10, 64)
		if err != nil {
			return err
		}
		return deliver(ctx, c, delivery{Parcel: args[1], Driver: args[2], Cents: cents})
	}
	return errors.New("usage: billing deliver PARCEL DRIVER CENTS, or billing bill DATABASE")
}
