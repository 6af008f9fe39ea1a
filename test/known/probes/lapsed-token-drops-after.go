//go:build ignore

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

func main() {
	config := client.Config{Name: "hub", TLS: trusting(), Token: os.Getenv("SHORT")}
	if control {
		config.Token, config.Tap = os.Getenv("GOOD"), lossy{request: func(r *api.Request) bool { return r.GetWrite() != nil }}
	}
	c := dial(config)
	var mu sync.Mutex
	var saved []client.SavedWrite
	stopped := make(chan struct{})
	stop := sync.OnceFunc(func() { close(stopped) })
	issue := func(event int) {
		check(c.WriteAsync(context.Background(), "parcel", []client.Op{client.Append("history", fmt.Sprint(event))}, func(_ client.Receipt, err error) {
			if unknown, ok := errors.AsType[*client.UnknownError](err); ok {
				mu.Lock()
				defer mu.Unlock()
				if saved = append(saved, unknown.Write); len(saved) >= 40 {
					stop()
				}
			}
		}))
	}
	if control {
		for event := range 40 {
			issue(event)
		}
		c.Close()
	} else {
		for event, end := 0, patient(); end.Err() == nil && !isClosed(stopped); time.Sleep(10 * time.Millisecond) {
			for range 10 {
				event++
				issue(event)
			}
		}
		c.Close()
	}
	if len(saved) < 2 {
		panic("too few writes ended as unknown")
	}

	// Another client, with a good token, retries them all at once.
	c = dial(client.Config{Name: "hub", TLS: trusting(), Token: os.Getenv("GOOD")})
	errs := make([]error, len(saved))
	var all sync.WaitGroup
	chained := 0
	for i, write := range saved {
		if write.After != 0 {
			chained++
		}
		all.Go(func() { _, errs[i] = c.Retry(patient(), write) })
	}
	all.Wait()
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	fmt.Printf("%d saved writes, of which %d name a predecessor\n", len(saved), chained)
	if len(errs) > 0 {
		bug("%d of %d saved writes did not apply: %v", len(errs), len(saved), errs[0])
	}
	mended("all %d saved writes applied", len(saved))
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
