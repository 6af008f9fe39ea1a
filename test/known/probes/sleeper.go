//go:build ignore

package main

import (
	"fmt"
	"os"
	"time"

	"github.com/parcelwise/waybill/client"
)

func await(name string) {
	for i := 0; i < 20000; i++ {
		if _, err := os.Stat(os.Getenv("T") + "/" + name); err == nil {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
	panic("never told: " + name)
}

func main() {
	c, add := dial(client.Config{Name: "scanner"}), client.Add("cod", 40)
	must(c.Write(patient(), "parcel", add))
	fmt.Println("idle")
	await("woken")
	first := make(chan error, 1)
	check(c.WriteAsync(within(150*time.Second), "parcel", []client.Op{add}, func(_ client.Receipt, err error) { first <- err }))
	await("serving")
	began := time.Now()
	r, err := c.Write(within(90*time.Second), os.Getenv("OTHER"), add)
	took := time.Since(began)
	fmt.Printf("a new write to another shard: %v after %v and %d attempts; the one from the outage: %v\n", err, took, r.Attempts, <-first)
	if took > 10*time.Second {
		bug("a new write waited %.1f s for a shard that served", took.Seconds())
	}
	mended("it waited %.1f s", took.Seconds())
}
