//go:build ignore

package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/parcelwise/waybill/client"
)

func setting(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return usual
}

func main() {
	records, rate, events := setting("RECORDS", 500_000), setting("RATE", 5000), 33
	if control {
		events = 32
	}
	deadline := time.Now().Add(time.Duration(setting("TTL", 45)) * time.Second)
	end := deadline.Add(time.Duration(setting("WATCH", 100)) * time.Second)
	forever := within(time.Until(end) + time.Minute)

	c := dial(client.Config{Name: "hub"})
	places := make(chan struct{}, 250)
	var mu sync.Mutex
	applied, longest, last := 0, time.Duration(0), time.Now()
	write := func(i int, ops ...client.Op) {
		places <- struct{}{}
		began := time.Now()
		check(c.WriteAsync(forever, fmt.Sprintf("parcel/%016x", uint64(i+1)*0x9e3779b97f4a7c15), ops, func(_ client.Receipt, err error) {
			check(err)
			mu.Lock()
			applied, longest, last = applied+1, max(longest, time.Since(began)), time.Now()
			mu.Unlock()
			<-places
		}))
	}
	var scans []client.Op
	for range events {
		scans = append(scans, client.Append("history", "scan"))
	}
	for i := range records {
		write(i, append(scans[:events:events], client.ExpireAfter(max(time.Until(deadline), time.Second)))...)
	}
	fmt.Printf("%d records with %d events each expire in %.0f s\n", records, events, time.Until(deadline).Seconds())

	// New parcels go on arriving, and none of them has a time to live.
	began, event := time.Now(), strings.Repeat("x", 1000)
	go func() {
		for done := 0; ; time.Sleep(2 * time.Millisecond) {
			due := int(time.Since(began).Seconds() * float64(rate))
			for done = max(done, due-rate/10); done < due; done++ {
				write(records+done, client.Append("history", event))
			}
		}
	}()
	worst := time.Duration(0)
	for time.Now().Before(end) && worst < time.Duration(setting("LIMIT", 20))*time.Second {
		time.Sleep(5 * time.Second)
		mu.Lock()
		worst = max(longest, time.Since(last))
		fmt.Printf("%+4.0f s from the deadline: %6d writes applied; longest wait so far %v\n", time.Since(deadline).Seconds(), applied, worst.Round(time.Millisecond))
		applied = 0
		mu.Unlock()
	}
	if worst > 10*time.Second {
		bug("with no fault, a write waited %v or more while old records expired", worst.Round(time.Second))
	}
	mended("no write waited longer than %v", worst.Round(time.Millisecond))
}
