//go:build ignore

package main

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// Shards: 0 is sound, 1 and 2 stay dead, 3 comes back.
func keyOn(name string, shard uint32) string {
	for i := 0; ; i++ {
		if k := fmt.Sprint(name, "/", i); api.ShardOf(k, 4) == shard {
			return k
		}
	}
}

var start = time.Now()

func at(s int) { time.Sleep(time.Until(start.Add(time.Duration(s) * time.Second))) }

// Shard 3 is back well before 22 s.
func main() {
	const name, direct = "hub", true
	c := dial(client.Config{Name: name, Direct: direct})
	var left sync.WaitGroup
	var failed atomic.Int64
	writes := func() {
		for range 300 {
			left.Add(1)
			check(c.WriteAsync(within(70*time.Second), keyOn(name, 3), []client.Op{client.Add("n", 1)}, func(_ client.Receipt, err error) {
				if err != nil {
					failed.Add(1)
				}
				left.Done()
			}))
		}
	}
	writes()
	at(5)
	for range map[bool]int{false: 2000, true: 100}[control] {
		check(c.GetAsync(context.Background(), keyOn(name, 1), func(*api.Record, error) {}))
	}
	at(14)
	writes()
	at(22)
	left.Wait()
	took := time.Since(start).Seconds() - 22
	if took > 10 || failed.Load() > 0 {
		bug("writes ended %.1f s after their shard was back, and %d failed", took, failed.Load())
	}
	mended("the writes had applied %.1f s after their shard was back", took)
}
