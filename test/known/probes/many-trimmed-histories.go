//go:build ignore

package main

import (
	"fmt"
	"math/rand/v2"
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
	records, rate, kept := setting("RECORDS", 60_000), setting("RATE", 8000), setting("KEPT", 40)
	watching := time.Duration(setting("WATCH", 150)) * time.Second
	forever := within(watching + 2*time.Minute)
	pad := strings.Repeat("0", setting("PAD", 0))
	key := func(i int) string { return fmt.Sprintf("scanner/%s%016x", pad, uint64(i+1)*0x9e3779b97f4a7c15) }
	event := strings.Repeat("x", setting("SIZE", 200))

	c := dial(client.Config{Name: "hub"})
	places := make(chan struct{}, 250)
	var mu sync.Mutex
	applied, longest, last := 0, time.Duration(0), time.Now()
	write := func(i int, ops ...client.Op) {
		places <- struct{}{}
		began := time.Now()
		check(c.WriteAsync(forever, key(i), ops, func(_ client.Receipt, err error) {
			check(err)
			mu.Lock()
			applied, longest, last = applied+1, max(longest, time.Since(began)), time.Now()
			mu.Unlock()
			<-places
		}))
	}
	var first []client.Op
	for range kept {
		first = append(first, client.Append("history", "scan"))
	}
	lengths := make([]int, records)
	for i := range lengths {
		lengths[i] = kept
		write(i, first[:33]...)
		write(i, first[33:]...)
	}
	began := time.Now()
	go func() {
		for done := 0; ; time.Sleep(2 * time.Millisecond) {
			due := int(time.Since(began).Seconds() * float64(rate))
			for done = max(done, due-rate/10); done < due; done++ {
				i := rand.IntN(records)
				lengths[i]++
				ops := []client.Op{client.Append("history", event)}
				if !control {
					ops = append(ops, client.Trim("history", uint64(lengths[i]-setting("KEEP_LAST", 1)+1)))
				}
				write(i, ops...)
			}
		}
	}()
	worst := time.Duration(0)
	for time.Since(began) < watching && worst < time.Duration(setting("LIMIT", 30))*time.Second {
		time.Sleep(5 * time.Second)
		mu.Lock()
		worst = max(longest, time.Since(last))
		fmt.Printf("%3.0f s: %6d writes applied; longest wait so far %v\n", time.Since(began).Seconds(), applied, worst.Round(time.Millisecond))
		applied = 0
		mu.Unlock()
	}
	if worst > 10*time.Second {
		bug("with no fault, a write waited %v or more", worst.Round(time.Second))
	}
	mended("no write waited longer than %v", worst.Round(time.Millisecond))
}
