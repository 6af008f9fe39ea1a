//go:build ignore

package main

import (
	"context"
	"net"
	"os"
	"strings"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

const oneWay = 1100 * time.Millisecond

func relay(to, from net.Conn) {
	type piece struct {
		due  time.Time
		data []byte
	}
	line := make(chan piece, 4096)
	go func() {
		defer to.Close()
		for p := range line {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	defer close(line)
	for {
		data := make([]byte, 4096)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		line <- piece{time.Now().Add(oneWay), data[:n]}
	}
}

func slowLink(_ context.Context, addr string) (net.Conn, error) {
	far, err := net.Dial("tcp", addr)
	if err != nil {
		return nil, err
	}
	time.Sleep(2 * oneWay)
	own, near := net.Pipe()
	go relay(far, near)
	go relay(near, far)
	return own, nil
}

func main() {
	dead, live := strings.Split(os.Getenv("DEAD"), ","), os.Getenv("LIVE")
	if control {
		dead = dead[:100]
	}
	box := must(outbox.Open(outbox.Config{Path: os.Getenv("T") + "/outbox", Client: client.Config{Name: "scanner-17", Addrs: addrs[:1], Dialer: slowLink}}))
	put := func(key string) uint64 {
		return must(box.Put(outbox.Write{Key: key, Ops: []client.Op{client.Add("cod", 4000)}}))
	}
	must(box.Wait(within(90*time.Second), put(live)))
	for _, key := range dead {
		put(key)
	}
	time.Sleep(40 * time.Second)
	began, limit := time.Now(), within(60*time.Second)
	for n := 1; n <= 4; n++ {
		result, err := box.Wait(limit, put(live))
		if err != nil {
			bug("beside %d dead shards, write %d of four to one that serves is not done in 60 s", len(dead), n)
		}
		check(result.Err)
	}
	mended("beside %d dead shards, four writes to one that serves took %v", len(dead), time.Since(began).Round(time.Second))
}
