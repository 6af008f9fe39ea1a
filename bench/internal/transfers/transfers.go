// Package transfers is a load of writes to two records, for Waybill and for PostgreSQL.
// Each write adds one to its own record, and takes one from another. The records must add up afterwards.
package transfers

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Warmup is the load's first stretch, which is left out of the figures.
const Warmup = 3 * time.Second

// Load says what to send.
type Load struct {
	// Shape is "hot-part" if the busy record is the other one, and "crossing" if no record is busy.
	Shape         string
	Clients, Keys int
	Rate          float64
	Duration      time.Duration
}

// Flags returns the load that the command line describes, once that is parsed. The caller gives the shape.
func Flags() *Load {
	l := new(Load)
	flag.IntVar(&l.Clients, "clients", 256, "clients, each of which has one write in flight at most")
	flag.IntVar(&l.Keys, "keys", 100_000, "records of each of the two kinds")
	flag.Float64Var(&l.Rate, "rate", 0, "writes a second, whose waits count from when they were due (default: each client sends as soon as it is answered)")
	flag.DurationVar(&l.Duration, "duration", 10*time.Second, "how long to measure")
	return l
}

// Send makes one write of a client, and returns once that is applied.
type Send func(ctx context.Context, client int, own, other string) error

// Run sends the load and prints its figures. It returns the total that each record should now have.
func (l *Load) Run(ctx context.Context, send Send) (totals map[string]int64, _ error) {
	var mu sync.Mutex
	var waits []time.Duration
	totals, weights := map[string]int64{}, zipfWeights(l.Keys)
	began := time.Now()
	from, end := began.Add(Warmup), began.Add(Warmup+l.Duration)
	writers, ctx := errgroup.WithContext(ctx)
	for client := range l.Clients {
		writers.Go(func() error {
			for sent := 0; time.Now().Before(end); sent++ {
				due := time.Now()
				if l.Rate > 0 {
					due = began.Add(time.Duration(float64(sent*l.Clients+client) / l.Rate * float64(time.Second)))
					if due.After(end) {
						break
					}
					time.Sleep(time.Until(due))
				}
				own, other := l.draw(weights)
				if err := send(ctx, client, own, other); err != nil {
					return err
				}
				mu.Lock()
				totals[own]++
				if l.Shape != "plain" {
					totals[other]--
				}
				if time.Now().After(from) {
					waits = append(waits, time.Since(due))
				}
				mu.Unlock()
			}
			return nil
		})
	}
	if err := writers.Wait(); err != nil {
		return nil, err
	}
	if len(waits) == 0 {
		return nil, fmt.Errorf("no write was answered in %v", l.Duration)
	}
	slices.Sort(waits)
	at := func(share float64) time.Duration {
		return waits[int(share*float64(len(waits)-1))].Round(time.Millisecond / 10)
	}
	fmt.Printf("%s: %.0f writes/s, p50 %v, p99 %v, max %v\n", l.Shape, float64(len(waits))/l.Duration.Seconds(), at(0.5), at(0.99), at(1))
	return totals, nil
}

// zipfWeights returns the running sums of the weights of so many keys, with the exponent 0.99.
func zipfWeights(count int) (sums []float64) {
	for rank, sum := 1, 0.0; rank <= count; rank++ {
		sum += math.Pow(float64(rank), -0.99)
		sums = append(sums, sum)
	}
	return sums
}

// draw returns a write's own key, and the key of its other record.
func (l *Load) draw(weights []float64) (own, other string) {
	rank, _ := slices.BinarySearch(weights, rand.Float64()*weights[len(weights)-1])
	even := rand.IntN(l.Keys)
	switch busy := fmt.Sprint("truck/", rank); l.Shape {
	case "crossing":
		return fmt.Sprint("bag/", (even+1+rand.IntN(l.Keys-1))%l.Keys), fmt.Sprint("bag/", even)
	case "hot-part":
		return fmt.Sprint("bag/", even), busy
	default:
		return busy, fmt.Sprint("bag/", even)
	}
}
