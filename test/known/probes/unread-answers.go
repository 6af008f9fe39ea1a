//go:build ignore

package main

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

const (
	attackTime = 25 * time.Second
	limit      = 4 * time.Second
)

// hog asks for large pages on one connection after another, until end. Only in a control run does it read them.
func hog(addr, token string, end time.Time) {
	page := &api.Request_History{History: &api.HistoryRequest{Key: "large", Field: "history"}}
	for ; time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		conn, err := tls.Dial("tcp", addr, trusting())
		if err != nil {
			continue
		}
		if !control {
			conn.NetConn().(*net.TCPConn).SetReadBuffer(4096)
		}
		conn.SetDeadline(end)
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\nAuthorization: Bearer %s\r\n\r\n",
			api.StreamPath, addr, api.StreamProtocol, token)
		conn.Read(make([]byte, 200))
		if control {
			go io.Copy(io.Discard, conn)
		}
		for tag := uint64(1); tag < 10_000 && time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
			var frames []byte
			for range 32 {
				frames, tag = api.AppendFrame(frames, &api.Request{Tag: tag, Request: page}), tag+1
			}
			if _, err := conn.Write(frames); err != nil {
				break
			}
		}
		conn.NetConn().Close()
	}
}

func main() {
	addrs = addrs[:1]
	c := dial(client.Config{Name: "scanner", TLS: trusting(), Token: os.Getenv("VICTIM")})
	for range 9 {
		must(c.Write(patient(), "large", client.Append("history", strings.Repeat("x", 60<<10))))
	}
	end := time.Now().Add(attackTime)
	tokens := strings.Fields(os.Getenv("HOSTILE"))
	for _, token := range tokens {
		for i := range 15 {
			time.AfterFunc(time.Duration(i)*100*time.Millisecond, func() { hog(addrs[0], token, end) })
		}
	}

	var longest time.Duration
	writes := 0
	for ; time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		began := time.Now()
		_, err := c.Write(within(40*time.Second), "parcel", client.Append("history", strings.Repeat("s", 1<<10)))
		if err == nil {
			_, err = c.History(within(40*time.Second), "parcel", "history", 1, 1)
		}
		if longest = max(longest, time.Since(began)); err != nil {
			bug("another client had no answer after %.1f s: %v", longest.Seconds(), err)
		}
		writes++
	}
	if longest > limit {
		bug("beside %d tokens that leave answers unread, another client's write and read waited %.1f s (%d writes in all)", len(tokens), longest.Seconds(), writes)
	}
	mended("the longest of %d writes waited %.1f s", writes, longest.Seconds())
}
