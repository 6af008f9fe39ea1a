// Command reads measures what each kind of read costs the nodes by the stream, HTTP/JSON and gRPC, in a closed loop on a
// cluster of its own. It checks every answer against what it wrote. Linux only.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/bench/internal/wayin"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// The store has so many parcels with so many events each, and one feed.
const parcels, parcelEvents, feedEvents, vanParcels = 10_000, 4, 4000, 200

var (
	program   = flag.String("waybill", "bin/waybill", "the program")
	cpus      = flag.String("server-cpus", "", "pin the nodes to these CPUs")
	port      = flag.Int("port", 0, "the nodes' first port; 0 picks free ones")
	only      = flag.String("only", "", "a regular expression for the trials to run, whose names are like http/stale")
	readers   = flag.Int("readers", 8, "clients, each with one request in flight")
	eventSize = flag.Int("event", 100, "bytes in each event")
	duration  = flag.Duration("duration", 2*time.Second, "how long to measure each trial")
)

// A kind of read makes one request, and returns how many records or events it brought.
var kinds = []struct {
	name string
	read func(reader) (int, error)
}{
	{"strong", func(r reader) (int, error) { return readParcel(r, 0) }},
	{"stale", func(r reader) (int, error) { return readParcel(r, 10*time.Second) }},
	{"van", readVan},
	{"history", func(r reader) (int, error) { return readEvents(r, anyParcel(), 1, api.HistoryRequest_OLDEST) }},
	{"feed", func(r reader) (int, error) { return readEvents(r, "feed", anyPosition(), api.HistoryRequest_OLDEST) }},
	{"feed-newest", func(r reader) (int, error) { return readEvents(r, "feed", anyPosition(), api.HistoryRequest_NEWEST) }},
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "waybill-reads-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := devcluster.Start(ctx, devcluster.Config{Dir: dir, Binary: *program, CPUs: *cpus, Port: *port})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := fill(ctx, cluster.Addresses()); err != nil {
		return err
	}
	for _, kind := range kinds {
		for _, way := range []string{"stream", "http", "grpc"} {
			if name := way + "/" + kind.name; wanted.MatchString(name) {
				if err := measure(ctx, cluster, name, way, kind.read); err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
			}
		}
	}
	return nil
}

func parcel(n int) string { return fmt.Sprint("parcel/", n) }
func anyParcel() string   { return parcel(rand.N(parcels)) }

// anyPosition leaves a full page on each side.
func anyPosition() uint64 {
	return api.MaxPageEvents + rand.N[uint64](feedEvents-2*api.MaxPageEvents)
}

func event(key string, position uint64) string {
	text := fmt.Sprint(key, "@", position)
	return text + strings.Repeat(".", max(*eventSize-len(text), 0))
}

func fill(ctx context.Context, nodes []string) error {
	c, err := client.Dial(ctx, client.Config{Name: "filler", Addrs: nodes})
	if err != nil {
		return err
	}
	defer c.Close()
	write := func(key string, events uint64) error {
		for position := uint64(1); position <= events; position += parcelEvents {
			ops := []client.Op{client.Add("n", parcelEvents)}
			for i := range uint64(parcelEvents) {
				ops = append(ops, client.Append("history", event(key, position+i)))
			}
			if _, err := c.Write(ctx, key, ops...); err != nil {
				return err
			}
		}
		return nil
	}
	var group errgroup.Group
	group.SetLimit(256)
	group.Go(func() error { return write("feed", feedEvents) })
	for n := range parcels {
		group.Go(func() error { return write(parcel(n), parcelEvents) })
	}
	return group.Wait()
}

func measure(ctx context.Context, cluster *devcluster.Cluster, name, way string, read func(reader) (int, error)) error {
	ctx, cancel := context.WithTimeout(ctx, *duration+time.Minute)
	defer cancel()
	nodes, all := cluster.Addresses(), make([]reader, *readers)
	for i := range all {
		var err error
		if all[i], err = dial(ctx, way, nodes[i%len(nodes)]); err != nil {
			return err
		}
		if _, err := read(all[i]); err != nil {
			return err
		}
	}
	waits, items := make([][]time.Duration, *readers), make([]int, *readers)
	before, errBefore := wayin.NodesCPU(cluster)
	start := time.Now()
	var group errgroup.Group
	for i, r := range all {
		group.Go(func() error {
			for began := start; began.Sub(start) < *duration; began = time.Now() {
				count, err := read(r)
				if err != nil {
					return err
				}
				waits[i], items[i] = append(waits[i], time.Since(began)), items[i]+count
			}
			return nil
		})
	}
	err := group.Wait()
	took := time.Since(start)
	after, errAfter := wayin.NodesCPU(cluster)
	if err := errors.Join(err, errBefore, errAfter); err != nil {
		return err
	}
	sorted, total := slices.Sorted(slices.Values(slices.Concat(waits...))), 0
	for _, count := range items {
		total += count
	}
	fmt.Printf("%-18s %6.0f requests/s of %4d, %7.2f µs of the nodes' CPU for each record or event, p50 %v\n", name,
		float64(len(sorted))/took.Seconds(), total/len(sorted), (after-before).Seconds()*1e6/float64(total), sorted[len(sorted)/2].Round(100*time.Microsecond))
	return nil
}

func readParcel(r reader, maxStale time.Duration) (int, error) {
	key := anyParcel()
	record, err := r.record(key, maxStale)
	if err == nil && record.Counters["n"] != parcelEvents {
		err = fmt.Errorf("WRONG: %s is %v", key, record)
	}
	return 1, err
}

func readVan(r reader) (int, error) {
	keys, first := make([]string, vanParcels), rand.N(parcels-vanParcels)
	for i := range keys {
		keys[i] = parcel(first + i)
	}
	records, err := r.records(keys)
	if err == nil && !slices.EqualFunc(keys, records, func(key string, got *api.KeyedRecord) bool {
		return got.Key == key && got.Counters["n"] == parcelEvents
	}) {
		err = fmt.Errorf("WRONG: the van from %s is %v", keys[0], records)
	}
	return vanParcels, err
}

func readEvents(r reader, key string, position uint64, order api.HistoryRequest_Order) (int, error) {
	page, err := r.history(&api.HistoryRequest{Key: key, Field: "history", From: position, Limit: api.MaxPageEvents, Order: order})
	if err != nil {
		return 0, err
	}
	if len(page.Events) < parcelEvents {
		return 0, fmt.Errorf("WRONG: %s has only %v", key, page)
	}
	for _, got := range page.Events {
		if got.Position != position || got.Event != event(key, position) {
			return 0, fmt.Errorf("WRONG: %s has %v at %d", key, got, position)
		}
		if order == api.HistoryRequest_NEWEST {
			position--
		} else {
			position++
		}
	}
	return len(page.Events), nil
}
