//go:build ignore

package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/parcelwise/waybill/client"
)

func main() {
	c := dial(client.Config{Name: "app"})
	fill := func(name string, count int) {
		for i := 1; i <= count; i++ {
			must(c.Write(patient(), "feed", client.Append("events", fmt.Sprint(name, i))))
		}
	}
	fill("old-", 10)
	go func() {
		delay := 500 * time.Millisecond
		if control {
			delay = 3 * time.Second
		}
		time.Sleep(delay)
		must(c.Write(patient(), "feed", client.Delete("events")))
		time.Sleep(5 * time.Second)
		fill("new-", 12)
	}()
	page, err := c.ConsumeFrom("feed", "events", 11).Next(patient())
	if errors.Is(err, client.ErrLostPlace) {
		mended("the consumer was told: %v", err)
	}
	check(err)
	if event := page.Events[0].Event; event != "new-1" {
		bug("the consumer went on in another history at %q, and skipped the events before it in silence", event)
	}
	mended("nothing was skipped")
}
