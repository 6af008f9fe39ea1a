//go:build ignore

package main

import (
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

func open() *outbox.Outbox {
	return must(outbox.Open(outbox.Config{Path: os.Getenv("T") + "/outbox.db", Client: client.Config{Name: "scanner", Addrs: addrs}}))
}

func put(box *outbox.Outbox, key string) uint64 {
	return must(box.Put(outbox.Write{Key: key, Ops: []client.Op{client.Add("scans", 1)}}))
}

func main() {
	sound := os.Getenv("SOUND")
	if sound == "" {
		for range 8 {
			box := open()
			must(box.Wait(patient(), put(box, "earlier")))
			check(box.Close())
		}
		return
	}
	box := open()
	time.Sleep(time.Second)
	for _, pid := range strings.Fields(os.Getenv("DOOMED")) {
		check(syscall.Kill(must(strconv.Atoi(pid)), syscall.SIGKILL))
	}
	for _, key := range strings.Fields(os.Getenv("DEAD")) {
		put(box, key)
	}
	began := time.Now()
	if _, err := box.Wait(within(time.Minute), put(box, sound)); err != nil {
		mended("this shows nothing, as the shard of the claims may be dead: %v", err)
	}
	if took := time.Since(began); took >= 10*time.Second {
		bug("a write to a sound shard waited %v for dead ones", took.Round(time.Second))
	}
	mended("the write took %v", time.Since(began).Round(time.Second))
}
