//go:build ignore

// READERS consumers wait on feeds that get no event. Beside them ten clients write 200 times a second to other records.
package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/parcelwise/waybill/client"
)

// measure returns the waits of 15 s of writes, in order of length.
func measure(writers []*client.Client) (waits []time.Duration) {
	var mu sync.Mutex
	var open sync.WaitGroup
	ctx := within(time.Minute)
	for i, due := 0, time.Now(); i < 3000; i, due = i+1, due.Add(5*time.Millisecond) {
		time.Sleep(time.Until(due))
		began := time.Now()
		open.Go(func() {
			writers[i%len(writers)].Write(ctx, fmt.Sprint("parcel/", rand.IntN(500)), client.Add("scans", 1))
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(began).Round(time.Millisecond))
		})
	}
	open.Wait()
	slices.Sort(waits)
	return waits
}

func main() {
	nodes := []string{fmt.Sprint("127.0.0.11:", port), fmt.Sprint("127.0.0.12:", port), fmt.Sprint("127.0.0.13:", port)}
	var writers []*client.Client
	for i := range 10 {
		writers = append(writers, dial(client.Config{Name: fmt.Sprint("hub-", i), Addrs: nodes, Direct: true}))
	}
	count, feeds := must(strconv.Atoi(os.Getenv("READERS"))), must(strconv.Atoi(os.Getenv("FEEDS")))
	if control {
		count = 0
	}
	ctx := within(2 * time.Minute)
	var c *client.Client
	for i := range count {
		if i%500 == 0 {
			c = dial(client.Config{Name: fmt.Sprint("billing-", i), Addrs: nodes, Direct: true})
			time.Sleep(100 * time.Millisecond)
		}
		go c.Consume(fmt.Sprint("feed/", i%feeds), "events", "").Next(ctx)
	}
	time.Sleep(5 * time.Second)
	waits := measure(writers)
	figures := fmt.Sprintf("beside %d waiting readers, writes took %v at the median, %v at p98, and up to %v", count, waits[len(waits)/2], waits[len(waits)*98/100], waits[len(waits)-1])
	if waits[len(waits)*98/100] > 500*time.Millisecond {
		bug("%s", figures)
	}
	mended("%s", figures)
}
