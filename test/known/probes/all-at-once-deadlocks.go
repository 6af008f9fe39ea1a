//go:build ignore

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

const count = 1000

func main() {
	// The first life's link goes silent. Each has a deadline, and is saved when it ends as unknown.
	first := dial(client.Config{Name: "hub", Tap: lossy{request: func(r *api.Request) bool { return r.GetMap() == nil }}})
	var saved []client.SavedWrite
	for end := patient(); len(saved) < count; check(end.Err()) {
		_, err := first.Write(within(time.Millisecond), "truck", client.Add("bags", 1))
		if unknown, ok := errors.AsType[*client.UnknownError](err); ok {
			saved = append(saved, unknown.Write)
		}
	}
	first.Close()

	// The second has a sound link, and retries them all at once, in the order of a map or a directory.
	if !control {
		rand.Shuffle(len(saved), func(i, j int) { saved[i], saved[j] = saved[j], saved[i] })
	}
	c := dial(client.Config{Name: "hub"})
	var applied, failed atomic.Int64
	var all sync.WaitGroup
	for _, write := range saved {
		all.Add(1)
		check(c.RetryAsync(context.Background(), write, func(_ client.Receipt, err error) {
			if err == nil {
				applied.Add(1)
			} else if failed.Add(1) == 1 {
				fmt.Println(err)
			}
			all.Done()
		}))
	}
	ctx, ended := context.WithTimeout(context.Background(), 90*time.Second)
	go func() { all.Wait(); ended() }()
	<-ctx.Done()
	_, err := c.Get(within(10*time.Second), "another key")
	fmt.Println("a read of another key:", err)
	if done, lost := applied.Load(), failed.Load(); done < count {
		bug("on a sound cluster %d of %d retries applied, %d failed, and %d have no answer after 90 s", done, count, lost, count-done-lost)
	}
	mended("all %d applied", count)
}
