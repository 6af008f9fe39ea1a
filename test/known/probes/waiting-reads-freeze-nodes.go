//go:build ignore

package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

func main() {
	first := func(node int) *client.Client {
		return dial(client.Config{Name: "first", Token: os.Getenv("FIRST_TOKEN"), TLS: trusting(), Addrs: addrs[node : node+1]})
	}
	second := dial(client.Config{Name: "second", Token: os.Getenv("SECOND_TOKEN"), TLS: trusting()})

	writers := []*client.Client{first(0), first(1), first(2)}
	const busy = "hub/4"
	twin, shards := "twin", writers[0].Shards()
	for i := 0; api.ShardOf(twin, shards) != api.ShardOf(busy, shards); i++ {
		twin = fmt.Sprint("twin/", i)
	}
	for _, key := range []string{busy, twin} {
		for field := range 120 {
			must(writers[0].Write(patient(), key, client.Set(fmt.Sprintf("%064d", field), strings.Repeat("x", 128))))
		}
	}
	watched := busy
	if control {
		watched = twin
	}

	ctx := within(33 * time.Second)
	for i := range 6 {
		c := first(i % 3)
		for j := range 1800 {
			go func() {
				time.Sleep(time.Duration(j) * time.Millisecond)
				for ctx.Err() == nil {
					if _, err := c.AwaitHistory(ctx, watched, fmt.Sprintf("a%063d", j%100), 1, 1, time.Minute); err != nil {
						time.Sleep(time.Second)
					}
				}
			}()
		}
	}
	time.Sleep(3 * time.Second)

	// About 1,500 writes a second, each with five appends.
	var applied atomic.Int64
	scan := client.Append("scans", "x")
	then := client.Then(busy, scan)
	for i := range 750 {
		go func() {
			time.Sleep(time.Duration(i) * time.Millisecond)
			for ctx.Err() == nil {
				pause := time.After(500 * time.Millisecond)
				if _, err := writers[i%3].WriteThen(ctx, busy, []client.Op{scan}, then, then, then, then); err == nil {
					applied.Add(1)
				}
				<-pause
			}
		}()
	}

	var mu sync.Mutex
	var waits []time.Duration
	var all sync.WaitGroup
	for i := 0; ctx.Err() == nil; i++ {
		all.Go(func() {
			limit, cancel := context.WithTimeout(context.Background(), time.Minute)
			defer cancel()
			began := time.Now()
			second.Write(limit, fmt.Sprint("parcel/", i), client.Add("cod", 4000))
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(began).Round(time.Millisecond))
		})
		time.Sleep(200 * time.Millisecond)
	}
	all.Wait()
	slices.Sort(waits)
	median, tenth, longest := waits[len(waits)/2], waits[len(waits)*9/10], waits[len(waits)-1]
	fmt.Printf("the first client made %d writes; the second made %d, and waited %v at the median and %v at most\n", applied.Load(), len(waits), median, longest)
	if tenth >= time.Second {
		bug("beside one client's waiting reads, a tenth of another's writes waited %v or more", tenth)
	}
	mended("nine in ten of the other client's writes waited at most %v", tenth)
}
