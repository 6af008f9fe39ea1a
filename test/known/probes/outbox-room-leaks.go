//go:build ignore

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

func main() {
	dir := os.Getenv("T") + "/disk"
	if len(os.Args) > 1 {
		// The other program: it logs 4 MB a second, and ignores errors.
		log := must(os.OpenFile(dir+"/log", os.O_WRONLY|os.O_APPEND, 0))
		for range time.Tick(time.Millisecond) {
			log.Write(make([]byte, 4096))
		}
	}
	var online atomic.Bool
	box := must(outbox.Open(outbox.Config{Path: dir + "/outbox", Client: client.Config{Name: "scanner", Addrs: addrs,
		Dialer: func(ctx context.Context, addr string) (net.Conn, error) {
			if !online.Load() {
				return nil, errors.New("offline")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}}}))
	put := func(i int) error {
		_, err := box.Put(outbox.Write{Key: fmt.Sprint("parcel/", i), Ops: []client.Op{client.Add("cod_cents", 4000), client.Append("history", strings.Repeat("x", 500))}})
		return err
	}
	room := func() int64 {
		if info, err := os.Stat(dir + "/outbox.room"); err == nil {
			return info.Size()
		}
		return 0
	}
	for i := range 1500 {
		check(put(i))
	}
	os.WriteFile(dir+"/log", make([]byte, 16<<20), 0o600) // It ends when the disk is full.
	logger := exec.Command(os.Args[0], "log")
	logger.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if !control {
		check(logger.Start())
	}
	fmt.Println("the disk is full, and the room has", room())

	// The application acts on one result at a time, and asks again whenever something fails.
	online.Store(true)
	failures := 0
	for forgotten, moved := 0, time.Now(); forgotten < 1500; time.Sleep(20 * time.Millisecond) {
		results, err := box.Results(within(time.Second), 1)
		if err == nil {
			if err = box.Forget(results[0].Number); err != nil {
				failures++
			}
		}
		if err == nil {
			forgotten, moved = forgotten+1, time.Now()
		} else if time.Since(moved) > 45*time.Second {
			status, _ := box.Status()
			bug("%d of 1500 writes are not sent, and nothing has moved for 45 s; the room has %d; %v; trouble: %v", status.Unsettled, room(), err, status.Trouble)
		}
	}
	mended("all writes were sent, and Forget failed %d times", failures)
}
