// Command parts measures writes with parts on a cluster of its own, and checks that the records add up afterwards.
// Each write adds one to a record that is drawn from a Zipf distribution, and takes one from another record. Linux only.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/bench/internal/transfers"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

var (
	program = flag.String("waybill", "bin/waybill", "the program")
	cpus    = flag.String("server-cpus", "", "pin the nodes to these CPUs")
	port    = flag.Int("port", 7400, "the first node's")
	shards  = flag.Int("shards", 64, "number of shards")
	load    = transfers.Flags()
)

func main() {
	flag.StringVar(&load.Shape, "shape", "with", "with: the other record is a part; hot-part: the busy record is the part; "+
		"crossing: both are drawn evenly from one kind; then: the other is a follow-up; plain: there is no other")
	flag.Parse()
	if !slices.Contains([]string{"with", "hot-part", "crossing", "then", "plain"}, load.Shape) || load.Keys < 2 {
		log.Fatal("give one of the shapes that -help lists, and at least two keys")
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("/var/tmp", "waybill-parts-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	nodes, err := devcluster.Start(ctx, devcluster.Config{
		Dir: dir, Binary: *program, Shards: *shards, CPUs: *cpus, Port: *port,
	})
	if err != nil {
		return err
	}
	defer nodes.Close()
	var scanners []*client.Client
	for i := range load.Clients {
		c, err := client.Dial(ctx, client.Config{Name: fmt.Sprint("scanner-", i), Addrs: nodes.Addresses(), Direct: true})
		if err != nil {
			return err
		}
		defer c.Close()
		scanners = append(scanners, c)
	}
	totals, err := load.Run(ctx, func(ctx context.Context, i int, own, other string) error {
		return write(ctx, scanners[i], own, other)
	})
	if err != nil {
		return err
	}
	return check(ctx, scanners[0], totals)
}

func write(ctx context.Context, c *client.Client, own, other string) (err error) {
	give, take := []client.Op{client.Add("n", 1)}, client.Add("n", -1)
	switch load.Shape {
	case "plain":
		_, err = c.Write(ctx, own, give...)
	case "then":
		_, err = c.WriteThen(ctx, own, give, client.Then(other, take))
	default:
		_, err = c.WriteWith(ctx, own, give, []client.Part{client.With(other, take)})
	}
	return err
}

// check reads every record that was written.
func check(ctx context.Context, c *client.Client, totals map[string]int64) error {
	if load.Shape == "then" {
		time.Sleep(transfers.Warmup) // The last follow-ups have yet to land.
	}
	var readers errgroup.Group
	readers.SetLimit(256)
	for key, want := range totals {
		readers.Go(func() error {
			if record, err := c.Get(ctx, key); record.GetCounters()["n"] != want {
				return cmp.Or(err, fmt.Errorf("%s is %v, and should be %d", key, record, want))
			}
			return nil
		})
	}
	return readers.Wait()
}
