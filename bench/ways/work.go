package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/bench/internal/wayin"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

// work is the worker for Go's library, and for plain HTTP and gRPC.
func work() error {
	for in := bufio.NewScanner(os.Stdin); in.Scan(); fmt.Println() {
		var o order
		must(fmt.Sscan(in.Text(), &o.mode, &o.addr, &o.name, &o.count, &o.event))
		if o.mode == "backlog" {
			offline := o.open("127.0.0.1:1")
			o.put(offline)
			must(0, offline.Close())
		}
		fmt.Println()
		in.Scan()
		for _, wait := range o.run() {
			fmt.Print(wait.Microseconds(), " ")
		}
	}
	return nil
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func checkTotal(n int, total int64) {
	if total != int64(n/keys+1) {
		log.Fatalf("WRONG: write %d got %d", n, total)
	}
}

func check(n int, results []*api.Result) {
	checkTotal(n, results[0].GetTotal())
	checkTotal(n, int64(results[1].GetPosition()))
}

func (o order) run() (waits []time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	switch {
	case o.mode == "alone":
		o.closedLoop(ctx, 250, 1)
	case *as != "go":
		o.closedLoop(ctx, 4, keys/4)
	case o.mode == "puts" || o.mode == "backlog":
		o.drain(ctx)
	default:
		c := must(client.Dial(ctx, client.Config{Name: "bench", Addrs: []string{o.addr}, Dialer: wayin.Only(o.addr), MaxInFlight: keys}))
		defer c.Close()
		if o.mode == "van" {
			return o.van(ctx, c)
		}
		return o.write(c)
	}
	return nil
}

// closedLoop has so many clients, with one request each in flight. Each key has one of them.
func (o order) closedLoop(ctx context.Context, clients, batch int) {
	var group sync.WaitGroup
	for i := range clients {
		group.Go(func() {
			send, name, seq := must(wayin.Dial(ctx, *as, o.addr, batch)), fmt.Sprint(o.name, "/", i), uint64(0)
			for first := i * batch; first < o.count; first += clients * batch {
				writes := make([]*api.WriteRequest, batch)
				for j := range writes {
					seq = max(seq+1, uint64(time.Now().UnixMicro())-uint64(batch))
					writes[j] = &api.WriteRequest{Client: name, Seq: seq, Key: o.key(first + j), Ops: o.ops()}
				}
				for j, total := range must(send.Settle(ctx, writes)) {
					checkTotal(first+j, total)
				}
			}
		})
	}
	group.Wait()
}

// write is for flood and paced. A paced write's wait counts from when it was due.
func (o order) write(c *client.Client) []time.Duration {
	var open sync.WaitGroup
	began, waits, room := time.Now(), make([]time.Duration, o.count), make(chan bool, 2*keys)
	for n := range o.count {
		due := began.Add(time.Duration(n) * time.Second / pacedRate)
		if o.mode == "paced" {
			time.Sleep(time.Until(due))
		}
		room <- true
		open.Add(1)
		must(0, c.WriteAsync(context.Background(), o.key(n), o.ops(), func(receipt client.Receipt, err error) {
			check(n, must(receipt, err).Results)
			waits[n] = time.Since(due)
			<-room
			open.Done()
		}))
	}
	if open.Wait(); o.mode != "paced" {
		return nil
	}
	return waits
}

func (o order) van(ctx context.Context, c *client.Client) (waits []time.Duration) {
	for range o.count {
		began := time.Now()
		records := must(c.Records(ctx, o.keys(vanParcels), vanEvents))
		waits = append(waits, time.Since(began))
		for _, r := range records {
			if events := r.Events["history"].GetEvents(); len(events) != vanEvents || events[0].Event != o.event {
				log.Fatalf("WRONG: %v", r)
			}
		}
	}
	return waits
}

func (o order) open(addr string) *outbox.Outbox {
	return must(outbox.Open(outbox.Config{Path: o.name, Client: client.Config{Name: "bench", Addrs: []string{addr}, Dialer: wayin.Only(addr)}}))
}

// put gives each key one caller, which keeps its order.
func (o order) put(box *outbox.Outbox) {
	var group sync.WaitGroup
	for caller := range putters {
		group.Go(func() {
			for n := range o.count {
				if n%keys%putters == caller {
					must(box.Put(outbox.Write{Key: o.key(n), Ops: o.ops(), Note: fmt.Append(nil, n)}))
				}
			}
		})
	}
	group.Wait()
}

func (o order) drain(ctx context.Context) {
	box := o.open(o.addr)
	if o.mode == "puts" {
		o.put(box)
	}
	for number := range uint64(o.count) {
		result := must(box.Wait(ctx, number+1))
		check(must(strconv.Atoi(string(result.Write.Note))), must(result.Results, result.Err))
	}
	must(0, box.Close())
}
