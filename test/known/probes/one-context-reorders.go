//go:build ignore

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/parcelwise/waybill/client"
)

// goOnline starts to relay the device's only address to a node.
func goOnline(from, to string) {
	listener := must(net.Listen("tcp", from))
	go func() {
		for {
			near := must(listener.Accept())
			far := must(net.Dial("tcp", to))
			go func() { io.Copy(far, near); far.Close() }()
			go func() { io.Copy(near, far); near.Close() }()
		}
	}()
}

const parcels, events = 100, 20

func main() {
	relay := loopback(port + 50)
	c := must(client.New(client.Config{Name: "scanner", Addrs: []string{relay}}))
	var open sync.WaitGroup
	// issue does as WriteAsync's comment says: after ErrNotSent, the callback issues its write again.
	var issue func(ctx context.Context, key string, event int)
	issue = func(ctx context.Context, key string, event int) {
		open.Add(1)
		check(c.WriteAsync(ctx, key, []client.Op{client.Append("history", strconv.Itoa(event))}, func(_ client.Receipt, err error) {
			defer open.Done()
			if errors.Is(err, client.ErrNotSent) {
				issue(context.Background(), key, event)
			} else {
				check(err)
			}
		}))
	}
	// One goroutine, offline. Each parcel's writes share one context, which ends before the next parcel's begin.
	for parcel := range parcels {
		ctx, cancel := context.WithTimeout(context.Background(), 20*time.Millisecond)
		for event := 1; event <= events; event++ {
			if control && event > 1 {
				ctx = context.Background()
			}
			issue(ctx, fmt.Sprint("parcel/", parcel), event)
		}
		time.Sleep(40 * time.Millisecond)
		cancel()
	}
	goOnline(relay, addrs[0])
	open.Wait()

	wrong := 0
	for parcel := range parcels {
		var got []int
		for _, event := range must(c.History(patient(), fmt.Sprint("parcel/", parcel), "history", 0, 0)).Events {
			got = append(got, must(strconv.Atoi(event.Event)))
		}
		if len(got) != events || !slices.IsSorted(got) {
			if wrong++; wrong <= 5 {
				fmt.Println("parcel", parcel, got)
			}
		}
	}
	if wrong > 0 {
		bug("%d of %d histories are out of issue order", wrong, parcels)
	}
	mended("all %d histories are in issue order", parcels)
}
