//go:build ignore

// Twenty clients of the library together write RATE times a second, with events of SIZE bytes, and never give up. Their waits are the verdict.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/parcelwise/waybill/client"
)

func main() {
	const clients, keys = 20, 200
	gap := clients * time.Second / time.Duration(must(strconv.Atoi(os.Getenv("RATE"))))
	event := strings.Repeat("x", must(strconv.Atoi(os.Getenv("SIZE"))))
	var nodes []string
	for i := 1; i <= must(strconv.Atoi(os.Getenv("NODE_COUNT"))); i++ {
		nodes = append(nodes, fmt.Sprintf("127.0.0.1%d:%d", i, port))
	}
	var mu sync.Mutex
	var waits []time.Duration
	var failed error
	var totals [keys]int64
	var open sync.WaitGroup
	end := time.Now().Add(time.Duration(6+must(strconv.Atoi(os.Getenv("FOR")))) * time.Second)
	ctx := within(time.Until(end) + time.Minute)
	for i := range clients {
		c := dial(client.Config{Name: fmt.Sprint("hub-", i), Addrs: nodes, Direct: i%2 == 0})
		open.Go(func() {
			for due := time.Now(); due.Before(end); due = due.Add(gap) {
				time.Sleep(time.Until(due))
				key, began := rand.IntN(keys), time.Now()
				done := func(_ client.Receipt, err error) {
					mu.Lock()
					defer mu.Unlock()
					if waits = append(waits, time.Since(began)); err != nil {
						failed = err
					} else {
						totals[key]++
					}
					open.Done()
				}
				open.Add(1)
				ops := []client.Op{client.Add("scans", 1), client.Append("history", event)}
				if err := c.WriteAsync(ctx, fmt.Sprint("parcel/", key), ops, done); err != nil {
					done(client.Receipt{}, err)
				}
			}
		})
	}
	open.Wait()
	if _, err := os.Stat(os.Getenv("T") + "/slowed"); !control {
		check(err)
	}
	if list, err := os.ReadFile(os.Getenv("T") + "/nodes"); err == nil {
		fmt.Printf("near the end of the slow time:\n%s", list)
	}
	slices.Sort(waits)
	inTime, _ := slices.BinarySearch(waits, 10*time.Second)
	figures := fmt.Sprintf("of %d writes, %d waited over 10 s; median %v, longest %v", len(waits), len(waits)-inTime,
		waits[len(waits)/2].Round(time.Millisecond), waits[len(waits)-1].Round(time.Millisecond))
	if inTime < len(waits) || failed != nil {
		bug("%s; last error: %v", figures, failed)
	}
	c := dial(client.Config{Name: "reader", Addrs: nodes})
	for key, want := range totals {
		if got := must(c.Get(context.Background(), fmt.Sprint("parcel/", key))).Counters["scans"]; got != want {
			bug("parcel/%d has %d scans, and %d were acknowledged", key, got, want)
		}
	}
	mended("%s", figures)
}
