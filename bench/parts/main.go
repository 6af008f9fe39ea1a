// Command parts measures writes with parts on a cluster of its own, and checks that the records add up afterwards.
// Each write adds one to a record that is drawn from a Zipf distribution, and takes one from another record. Linux only.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

const warmup = 3 * time.Second

var (
	program  = flag.String("waybill", "bin/waybill", "the program")
	cpus     = flag.String("server-cpus", "", "pin the nodes to these CPUs")
	port     = flag.Int("port", 7400, "the first node's")
	shards   = flag.Int("shards", 64, "number of shards")
	clients  = flag.Int("clients", 256, "clients, each of which sends its next write when the last is answered")
	keys     = flag.Int("keys", 100_000, "records of each of the two kinds")
	duration = flag.Duration("duration", 10*time.Second, "how long to measure")
	shape    = flag.String("shape", "with", "with: the other record is a part; hot-part: the busy record is the part; "+
		"crossing: both are drawn evenly from one kind; then: the other is a follow-up; plain: there is no other")
)

func main() {
	flag.Parse()
	if !slices.Contains([]string{"with", "hot-part", "crossing", "then", "plain"}, *shape) || *keys < 2 {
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
	m := &measure{addrs: nodes.Addresses(), weights: zipfWeights(*keys), totals: map[string]int64{}}
	m.from = time.Now().Add(warmup)
	var writers errgroup.Group
	for i := range *clients {
		writers.Go(func() error { return m.write(ctx, fmt.Sprint("scanner-", i)) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	slices.Sort(m.waits)
	at := func(share float64) time.Duration {
		return m.waits[int(share*float64(len(m.waits)-1))].Round(time.Millisecond / 10)
	}
	fmt.Printf("%s: %.0f writes/s, p50 %v, p99 %v, max %v\n", *shape, float64(len(m.waits))/duration.Seconds(), at(0.5), at(0.99), at(1))
	return m.check(ctx)
}

// zipfWeights returns the running sums of the weights of so many keys, with the exponent 0.99.
func zipfWeights(count int) (sums []float64) {
	for rank, sum := 1, 0.0; rank <= count; rank++ {
		sum += math.Pow(float64(rank), -0.99)
		sums = append(sums, sum)
	}
	return sums
}

type measure struct {
	addrs   []string
	weights []float64
	from    time.Time

	mu     sync.Mutex
	waits  []time.Duration
	totals map[string]int64
}

// draw returns a write's own key, and the key of its other record.
func (m *measure) draw() (own, other string) {
	rank, _ := slices.BinarySearch(m.weights, rand.Float64()*m.weights[len(m.weights)-1])
	even := rand.IntN(*keys)
	switch busy := fmt.Sprint("truck/", rank); *shape {
	case "crossing":
		return fmt.Sprint("bag/", (even+1+rand.IntN(*keys-1))%*keys), fmt.Sprint("bag/", even)
	case "hot-part":
		return fmt.Sprint("bag/", even), busy
	default:
		return busy, fmt.Sprint("bag/", even)
	}
}

func (m *measure) write(ctx context.Context, name string) error {
	c, err := client.Dial(ctx, client.Config{Name: name, Addrs: m.addrs, Direct: true})
	if err != nil {
		return err
	}
	defer c.Close()
	give, take := []client.Op{client.Add("n", 1)}, client.Add("n", -1)
	for sent := time.Now(); sent.Before(m.from.Add(*duration)); sent = time.Now() {
		own, other := m.draw()
		taken := int64(1)
		switch *shape {
		case "plain":
			_, err = c.Write(ctx, own, give...)
			taken = 0
		case "then":
			_, err = c.WriteThen(ctx, own, give, client.Then(other, take))
		default:
			_, err = c.WriteWith(ctx, own, give, []client.Part{client.With(other, take)})
		}
		if err != nil {
			return err
		}
		m.mu.Lock()
		m.totals[own]++
		if m.totals[other] -= taken; time.Now().After(m.from) {
			m.waits = append(m.waits, time.Since(sent))
		}
		m.mu.Unlock()
	}
	return nil
}

// check reads every record that was written.
func (m *measure) check(ctx context.Context) error {
	c, err := client.Dial(ctx, client.Config{Name: "check", Addrs: m.addrs, Direct: true})
	if err != nil {
		return err
	}
	defer c.Close()
	if *shape == "then" {
		time.Sleep(warmup) // The last follow-ups have yet to land.
	}
	var readers errgroup.Group
	readers.SetLimit(256)
	for key, want := range m.totals {
		readers.Go(func() error {
			if record, err := c.Get(ctx, key); record.GetCounters()["n"] != want {
				return cmp.Or(err, fmt.Errorf("%s is %v, and should be %d", key, record, want))
			}
			return nil
		})
	}
	return readers.Wait()
}
