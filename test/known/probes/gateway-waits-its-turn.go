//go:build ignore

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/parcelwise/waybill/client"
)

func main() {
	// Only the gateway is in reach. It leads to n1, and the nodes' own addresses fail at once.
	const gateway = "gateway:7400"
	conns := make(chan net.Conn, 100)
	c := dial(client.Config{Name: "scanner", Addrs: []string{gateway}, Dialer: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == gateway {
			addr = addrs[0]
		} else if !control {
			return nil, errors.New("no route")
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil {
			conns <- conn
		}
		return conn, err
	}})
	must(c.Write(patient(), "parcel", client.Add("bags", 1)))
	(<-conns).Close()
	began := time.Now()
	must(c.Write(within(2*time.Minute), "parcel", client.Add("bags", 1)))
	took := time.Since(began).Round(time.Millisecond)
	fmt.Println("the write took", took)
	if took > 10*time.Second {
		bug("one broken connection cost a write %v, with the cluster and the gateway both well", took)
	}
	mended("one broken connection cost a write %v", took)
}
