//go:build ignore

package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

const bytesPerSecond = 8000 // 64 kbit/s

var connections, carried atomic.Int64

// slowLink relays to a node. It loses nothing and breaks nothing. Only the way up is slow, and each connection has the whole rate.
func slowLink(to string) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		for {
			near := must(listener.Accept())
			far := must(net.Dial("tcp", to))
			connections.Add(1)
			go func() { io.Copy(near, far); near.Close() }()
			go func() {
				defer far.Close()
				for buf := make([]byte, 400); ; {
					n, err := near.Read(buf)
					time.Sleep(time.Duration(n) * time.Second / bytesPerSecond)
					carried.Add(int64(n))
					if _, failed := far.Write(buf[:n]); err != nil || failed != nil {
						return
					}
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func main() {
	links := map[string]string{}
	for _, addr := range addrs {
		links[addr] = slowLink(addr)
	}
	box := must(outbox.Open(outbox.Config{Path: os.Getenv("T") + "/outbox", Client: client.Config{
		Name: "scanner", Addrs: addrs,
		Dialer: func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", links[addr])
		},
	}}))
	size := 50 << 10 // Four of these take the link 26 s.
	if control {
		size = 8 << 10
	}
	part := client.Append("photo", strings.Repeat("x", size))
	photo := must(box.Put(outbox.Write{Key: "parcel/1", Ops: []client.Op{part, part, part, part}}))
	time.Sleep(time.Second)
	for parcel := 2; parcel <= 6; parcel++ {
		must(box.Put(outbox.Write{Key: fmt.Sprint("parcel/", parcel), Ops: []client.Op{client.Add("cod_cents", 4000)}}))
	}
	began := time.Now()
	limit := 150 * time.Second
	if longer := os.Getenv("LIMIT"); longer != "" {
		limit = must(time.ParseDuration(longer))
	}
	result, err := box.Wait(within(limit), photo)
	status := must(box.Status())
	fmt.Printf("after %.0f s: %d connections, %d bytes carried, %+v\n", time.Since(began).Seconds(), connections.Load(), carried.Load(), status)
	if err != nil {
		bug("a write that takes the link %d s has no result after %v, and %d of 6 writes are unsettled", 4*size/bytesPerSecond, limit, status.Unsettled)
	}
	mended("the write ended in %v", result.Err)
}
