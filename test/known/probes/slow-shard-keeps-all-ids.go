//go:build ignore

package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/parcelwise/waybill/client"
)

func main() {
	slow, sound, ops := os.Getenv("SLOW"), os.Getenv("SOUND"), []client.Op{client.Add("scans", 1)}
	hub, other := dial(client.Config{Name: "hub-go", MaxQueued: 10000}), dial(client.Config{Name: "other-go"})
	timed := func(c *client.Client) int64 {
		began := time.Now()
		must(c.Write(within(100*time.Second), sound, ops...))
		return time.Since(began).Milliseconds()
	}
	timed(hub)
	for range must(strconv.Atoi(os.Getenv("BACKLOG"))) {
		check(hub.WriteAsync(context.Background(), slow, ops, func(client.Receipt, error) {}))
	}
	time.Sleep(time.Second)
	fmt.Println(timed(other), timed(hub))
}
