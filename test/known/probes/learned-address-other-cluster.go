//go:build ignore

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

// radio is the devices' way to the network.
type radio struct {
	mu    sync.Mutex
	off   bool
	conns []net.Conn
}

func (r *radio) dial(ctx context.Context, addr string) (net.Conn, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.off {
		return nil, errors.New("offline")
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err == nil {
		r.conns = append(r.conns, conn)
	}
	return conn, err
}

func (r *radio) turn(on bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, conn := range r.conns {
		conn.Close()
	}
	r.off, r.conns = !on, nil
}

const scanners = 80

func main() {
	dir, network := os.Getenv("T"), new(radio)
	add := outbox.Write{Key: "driver", Ops: []client.Op{client.Add("cash_cents", 4000)}}
	var boxes []*outbox.Outbox
	for i := range scanners {
		// They are given n1 to n3, and never the address of n4.
		box := must(outbox.Open(outbox.Config{Path: fmt.Sprint(dir, "/outbox", i),
			Client: client.Config{Name: fmt.Sprint("scanner-", i), Addrs: addrs, Dialer: network.dial}}))
		check(must(box.Wait(patient(), must(box.Put(add)))).Err)
		boxes = append(boxes, box)
	}
	network.turn(false)
	check(os.WriteFile(dir+"/offline", nil, 0o600))
	for ctx := within(150 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		if _, err := os.Stat(dir + "/online"); err == nil {
			break
		}
		check(ctx.Err())
	}
	network.turn(true)
	confirmed := int64(scanners)
	for _, box := range boxes {
		if result, err := box.Wait(patient(), must(box.Put(add))); err == nil && result.Err == nil {
			confirmed++
		}
	}
	held := must(dial(client.Config{Name: "check"}).Get(patient(), "driver")).Counters["cash_cents"] / 4000
	if held < confirmed {
		bug("%d writes were confirmed, and the cluster has %d: the others went to another cluster", confirmed, held)
	}
	mended("%d writes were confirmed, and the cluster has %d", confirmed, held)
}
