// Command http measures what a write costs the nodes by HTTP/JSON, gRPC and the stream, alone or in batches, in a closed loop
// on a cluster of its own. Each writer has one connection to any node and adds to counters of its own, so it knows the total
// that every answer must have.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/bench/internal/wayin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

const (
	warmup       = 2 * time.Second
	countersEach = 64
)

var (
	program   = flag.String("waybill", "bin/waybill", "the program")
	cpus      = flag.String("server-cpus", "0-11", "pin the nodes to these CPUs")
	port      = flag.Int("port", 0, "the nodes' first port; 0 picks free ones")
	ways      = flag.String("ways", "stream,http,grpc", "the ways in to measure, in turn")
	writers   = flag.Int("writers", 1024, "clients, each with one request in flight")
	batch     = flag.Int("batch", 1, "writes in a request; 1 sends them alone")
	eventSize = flag.Int("event", 100, "bytes in each write's event")
	shards    = flag.Int("shards", 2000, "number of shards")
	duration  = flag.Duration("duration", 15*time.Second, "how long to measure each way")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	dir, err := os.MkdirTemp("", "waybill-http-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := devcluster.Start(context.Background(), devcluster.Config{Dir: dir, Binary: *program, CPUs: *cpus, Shards: *shards, Port: *port})
	if err != nil {
		return err
	}
	defer cluster.Close()
	for way := range strings.SplitSeq(*ways, ",") {
		if err := measure(cluster, way); err != nil {
			return fmt.Errorf("%s: %w", way, err)
		}
	}
	return nil
}

func measure(cluster *devcluster.Cluster, way string) error {
	nodes, from := cluster.Addresses(), time.Now().Add(warmup)
	waits, errs := make([][]time.Duration, *writers), make([]error, *writers)
	var group sync.WaitGroup
	for i := range *writers {
		group.Go(func() {
			waits[i], errs[i] = write(way, nodes[i%len(nodes)], fmt.Sprint("writer-", from.Unix(), "-", i), from)
		})
	}
	time.Sleep(time.Until(from))
	before, errBefore := wayin.NodesCPU(cluster)
	group.Wait()
	after, errAfter := wayin.NodesCPU(cluster)
	all := slices.Concat(waits...)
	if err := errors.Join(append(errs, errBefore, errAfter)...); err != nil || len(all) == 0 {
		return fmt.Errorf("failed after %d requests: %w", len(all), err)
	}
	slices.Sort(all)
	writes := float64(len(all) * *batch)
	fmt.Printf("%-6s %d writers of %d: %.0f writes/s, %.1f µs of the nodes' CPU each, p50 %v, p99 %v, every total right\n",
		way, *writers, *batch, writes/duration.Seconds(), (after-before).Seconds()*1e6/writes,
		all[len(all)/2].Round(100*time.Microsecond), all[len(all)*99/100].Round(100*time.Microsecond))
	return nil
}

// write returns the waits of the requests that ended in the measured time.
func write(way, node, name string, from time.Time) (waits []time.Duration, _ error) {
	ctx, cancel := context.WithDeadline(context.Background(), from.Add(*duration+time.Minute))
	defer cancel()
	send, err := wayin.Dial(ctx, way, node, *batch)
	if err != nil {
		return nil, err
	}
	ops := []*api.Op{api.NewAdd("n", 1), api.NewAppend("history", strings.Repeat("e", *eventSize))}
	var seq uint64
	for n := 0; time.Since(from) < *duration; n += *batch {
		began, writes := time.Now(), make([]*api.WriteRequest, *batch)
		for i := range writes {
			seq = max(seq+1, uint64(began.UnixMicro())-uint64(*batch))
			writes[i] = &api.WriteRequest{Client: name, Seq: seq, Key: fmt.Sprint(name, "/", (n+i)%countersEach), Ops: ops}
		}
		totals, err := send.Settle(ctx, writes)
		if err != nil {
			return waits, err
		}
		for i, w := range writes {
			if want := int64((n+i)/countersEach + 1); totals[i] != want {
				return waits, fmt.Errorf("WRONG: %v got the total %d, not %d", w, totals[i], want)
			}
		}
		if time.Now().After(from) {
			waits = append(waits, time.Since(began))
		}
	}
	return waits, nil
}
