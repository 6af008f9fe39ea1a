//go:build ignore

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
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

func main() {
	relay := loopback(port + 50)
	c := must(client.New(client.Config{Name: "scanner", Addrs: []string{relay}}))
	var open sync.WaitGroup
	// issue does as WriteAsync's comment says: after ErrNotSent, the callback issues its write again.
	var issue func(ctx context.Context, key, event string, withFollowUp bool)
	issue = func(ctx context.Context, key, event string, withFollowUp bool) {
		open.Add(1)
		ops := []client.Op{client.Append("history", event)}
		done := func(_ client.Receipt, err error) {
			defer open.Done()
			fmt.Printf("%s, %s: %v\n", key, event, err)
			if errors.Is(err, client.ErrNotSent) {
				issue(context.Background(), key, event, withFollowUp)
			} else {
				check(err)
			}
		}
		if withFollowUp && !control {
			check(c.WriteThenAsync(ctx, key, ops, []client.FollowUp{client.Then("driver", client.Add("scans", 1))}, done))
		} else {
			check(c.WriteAsync(ctx, key, ops, done))
		}
	}
	// One goroutine, offline. For one parcel the first write has the follow-up, and for the other the second.
	issue(within(time.Second), "parcel/1", "loaded", true)
	issue(context.Background(), "parcel/1", "delivered", false)
	issue(within(time.Second), "parcel/2", "loaded", false)
	issue(context.Background(), "parcel/2", "delivered", true)
	time.Sleep(2 * time.Second)
	goOnline(relay, addrs[0])
	open.Wait()

	wrong := 0
	for _, key := range []string{"parcel/1", "parcel/2"} {
		var got []string
		for _, event := range must(c.History(patient(), key, "history", 0, 0)).Events {
			got = append(got, event.Event)
		}
		fmt.Println(key, got)
		if !slices.Equal(got, []string{"loaded", "delivered"}) {
			wrong++
		}
	}
	if wrong > 0 {
		bug("%d of 2 parcels were delivered before they were loaded", wrong)
	}
	mended("both histories are in issue order")
}
