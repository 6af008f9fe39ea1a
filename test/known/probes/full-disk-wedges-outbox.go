//go:build ignore

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

func percentUsed(dir string) int {
	var s syscall.Statfs_t
	check(syscall.Statfs(dir, &s))
	return int(100 - 100*s.Bavail/s.Blocks)
}

func main() {
	dir := os.Getenv("T") + "/disk"
	var online atomic.Bool
	config := outbox.Config{Path: dir + "/outbox", Client: client.Config{Name: "scanner", Addrs: addrs,
		Dialer: func(ctx context.Context, addr string) (net.Conn, error) {
			if !online.Load() {
				return nil, errors.New("offline")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}}}
	box := must(outbox.Open(config))
	fill := 70
	if control {
		fill = 35
	}
	queued := 0
	for ; percentUsed(dir) < fill; queued++ {
		ops := []client.Op{client.Add("cod_cents", 4000), client.Append("history", strings.Repeat("x", 500))}
		if _, err := box.Put(outbox.Write{Key: fmt.Sprint("parcel/", queued), Ops: ops}); err != nil {
			fmt.Println("Put:", err)
			break
		}
	}
	fmt.Printf("offline: %d writes were taken, and the disk is %d%% full\n", queued, percentUsed(dir))

	online.Store(true)
	for run := 1; run <= 2; run++ {
		// Every result is forgotten at once. The run ends when nothing has moved for 15 s.
		for must(box.Status()).Unsettled > 0 {
			results, err := box.Results(within(15*time.Second), 1000)
			if err != nil {
				break
			}
			var numbers []uint64
			for _, result := range results {
				numbers = append(numbers, result.Number)
			}
			if err := box.Forget(numbers...); err != nil {
				fmt.Println("Forget:", err)
				time.Sleep(15 * time.Second)
				break
			}
		}
		status := must(box.Status())
		fmt.Printf("online, run %d: %+v\n", run, status)
		if status.Unsettled == 0 {
			mended("all %d writes were sent", queued)
		}
		check(box.Close())
		box = must(outbox.Open(config))
	}
	bug("%d of %d writes are never sent, also after a restart: the outbox has filled the disk by itself, and needs room to empty", must(box.Status()).Unsettled, queued)
}
