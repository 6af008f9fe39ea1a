//go:build ignore

package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/client"
)

func setting(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return usual
}

// pace calls do so many times a second, until ctx ends. What it could not do in time it leaves out.
func pace(ctx context.Context, rate int, do func()) {
	began, done := time.Now(), 0
	for ctx.Err() == nil {
		due := int(time.Since(began).Seconds() * float64(rate))
		for done = max(done, due-rate/10-1); done < due; done++ {
			do()
		}
		time.Sleep(2 * time.Millisecond)
	}
}

func main() {
	rate, batch, kept := setting("RATE", 3000), setting("BATCH", 20), setting("KEPT", 1_000_000)
	feeding, watching := time.Duration(setting("FEED", 120))*time.Second, time.Duration(setting("WATCH", 120))*time.Second
	ctx, began := within(watching), time.Now()
	forever := within(watching + time.Minute)

	// The feed: each write appends a few events, and trims what is older than the newest million.
	// It starts out that long, as a feed that has been in use would be.
	feeder := dial(client.Config{Name: "hub"})
	length := 0
	var fed atomic.Int64
	places := make(chan struct{}, 200)
	feed := func(events int) {
		var ops []client.Op
		for range events {
			length++
			ops = append(ops, client.Append("events", "1Z"+strconv.Itoa(length)))
		}
		if length > kept && !control {
			ops = append(ops, client.Trim("events", uint64(length-kept+1)))
		}
		select {
		case places <- struct{}{}:
			check(feeder.WriteAsync(forever, "feed/delivered", ops, func(client.Receipt, error) { fed.Add(1); <-places }))
		case <-ctx.Done():
		}
	}
	for length < kept {
		feed(min(64, kept-length))
	}
	go pace(within(feeding), rate, func() { feed(batch) })

	// Other clients write to other records.
	var scans atomic.Int64
	scanner := dial(client.Config{Name: "scanners"})
	event, next := strings.Repeat("x", setting("SIZE", 1000)), 0
	go pace(ctx, setting("SCANS", 1000), func() {
		next++
		_ = scanner.WriteAsync(forever, fmt.Sprint("parcel/", next), []client.Op{client.Append("history", event)}, func(_ client.Receipt, err error) {
			if err == nil {
				scans.Add(1)
			}
		})
	})

	var mu sync.Mutex
	var longest time.Duration
	since := time.Now()
	go func() {
		c := dial(client.Config{Name: "cash"})
		for ctx.Err() == nil {
			mu.Lock()
			since = time.Now()
			mu.Unlock()
			if _, err := c.Write(forever, "driver/17", client.Add("cash", 1)); err != nil {
				return
			}
			mu.Lock()
			longest = max(longest, time.Since(since))
			mu.Unlock()
			time.Sleep(50 * time.Millisecond)
		}
	}()
	limit := time.Duration(setting("LIMIT", 30)) * time.Second
	worst := time.Duration(0)
	for ctx.Err() == nil && worst < limit {
		time.Sleep(5 * time.Second)
		mu.Lock()
		worst = max(longest, time.Since(since))
		mu.Unlock()
		fmt.Printf("%3.0f s: %6d writes to the feed and %5d to parcels applied; longest wait so far %v\n",
			time.Since(began).Seconds(), fed.Swap(0), scans.Swap(0), worst.Round(time.Millisecond))
	}
	if worst > 10*time.Second {
		bug("with no fault, a write to another record waited %v or more", worst.Round(time.Second))
	}
	mended("no write to another record waited longer than %v", worst.Round(time.Millisecond))
}
