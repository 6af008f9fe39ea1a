//go:build ignore

package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/parcelwise/waybill/client"
)

// counted says how each connection has ended.
type counted struct {
	net.Conn
	began time.Time
	bytes int
	tell  sync.Once
}

func (c *counted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes += n
	if err != nil && !os.IsTimeout(err) {
		c.tell.Do(func() {
			fmt.Printf("a connection ended after %.0f s and %d bytes: %v\n", time.Since(c.began).Seconds(), c.bytes, err)
		})
	}
	return n, err
}

func (c *counted) Close() error {
	c.tell.Do(func() { fmt.Printf("the library gave up a connection after %.0f s\n", time.Since(c.began).Seconds()) })
	return c.Conn.Close()
}

func main() {
	c, writes := dial(client.Config{Name: "hub"}), 20
	if control {
		writes = 2
	}
	for range writes {
		var ops []client.Op
		for range 50 {
			ops = append(ops, client.Append("events", strings.Repeat("x", 400)))
		}
		must(c.Write(patient(), "feed", ops...))
	}
	c.Close()
	check(exec.Command("sh", "-ec", os.Getenv("SHAPE")).Run())

	began := time.Now()
	if os.Getenv("SMALL_PAGES") != "" {
		c = dial(client.Config{Name: "scanner"})
		for from := uint64(1); from != 0; {
			from = must(c.History(within(160*time.Second), "feed", "events", from, 20)).Next
		}
		mended("in pages of 20, all was read in %.0f s", time.Since(began).Seconds())
	}
	c = dial(client.Config{Name: "scanner", Dialer: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return &counted{Conn: conn, began: time.Now()}, nil
	}})
	page, err := c.Consume("feed", "events", "").Next(within(160 * time.Second))
	if err != nil {
		bug("the consumer has no event after 160 s: %v", err)
	}
	mended("the consumer has %d events after %.0f s", len(page.Events), time.Since(began).Seconds())
}
