//go:build ignore

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/client"
)

// radio is the hub's way to the network.
type radio struct {
	mu    sync.Mutex
	off   bool
	conns []net.Conn
}

func (r *radio) dial(ctx context.Context, addr string) (net.Conn, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.off {
		return nil, errors.New("offline")
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err == nil {
		r.conns = append(r.conns, conn)
	}
	return conn, err
}

func (r *radio) turn(on bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, conn := range r.conns {
		conn.Close()
	}
	r.off, r.conns = !on, nil
}

func main() {
	// The first life saves its writes, and dies before it has sent them. Only the oldest is to the parcel's shard.
	first := dial(client.Config{Name: "hub"})
	other := "truck"
	for must(first.Route(patient(), other)).Shard == must(first.Route(patient(), "parcel")).Shard {
		other += "+"
	}
	count := 6000
	if control {
		count = 4000
	}
	saved := []client.SavedWrite{{ID: must(first.NewID(patient(), "parcel")), Ops: []client.Op{client.Append("history", "loaded")}}}
	for len(saved) < count {
		saved = append(saved, client.SavedWrite{ID: must(first.NewID(patient(), other)), Ops: []client.Op{client.Add("bags", 1)}})
	}
	first.Close()

	// The second loses its link, and gives RetryAsync all of them, oldest first, a thousand at a time.
	network := new(radio)
	c := dial(client.Config{Name: "hub", Dialer: network.dial})
	network.turn(false)
	for batch := range slices.Chunk(saved, 1000) {
		var open sync.WaitGroup
		ctx := within(300 * time.Millisecond)
		for _, write := range batch {
			open.Add(1)
			check(c.RetryAsync(ctx, write, func(client.Receipt, error) { open.Done() }))
		}
		open.Wait()
	}
	network.turn(true)
	must(c.Write(patient(), "parcel", client.Append("history", "delivered")))
	if _, err := c.Retry(patient(), saved[0]); !errors.Is(err, client.ErrNotApplied) {
		check(err)
	}

	var got []string
	for _, event := range must(c.History(context.Background(), "parcel", "history", 0, 0)).Events {
		got = append(got, event.Event)
	}
	fmt.Println(got)
	if slices.Equal(got, []string{"delivered", "loaded"}) {
		bug("a new write overtook a retry that had no final answer")
	}
	mended("the order holds")
}
