//go:build ignore

package main

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

const (
	attackTime = 22 * time.Second
	limit      = 3 * time.Second
	// On each node the token has two streams, with this many requests open on each. That is within its limits.
	streams, open = 2, 550
)

var answers atomic.Int64

// flood sends small reads of histories until end, and reads every answer.
func flood(addr string, end time.Time) {
	conn := must(tls.Dial("tcp", addr, trusting()))
	defer conn.Close()
	conn.SetDeadline(end)
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\nAuthorization: Bearer %s\r\n\r\n",
		api.StreamPath, addr, api.StreamProtocol, os.Getenv("READER"))
	in := bufio.NewReaderSize(conn, 64<<10)
	must(http.ReadResponse(in, nil))

	places := make(chan struct{}, open)
	go func() {
		var frames []byte
		for tag := uint64(1); time.Now().Before(end); tag++ {
			places <- struct{}{}
			key := fmt.Sprint("feed/", tag%499)
			request := &api.Request{Tag: tag, Request: &api.Request_History{History: &api.HistoryRequest{Key: key, Field: "h", Last: 30}}}
			if frames = api.AppendFrame(frames, request); len(places) == open || len(frames) > 16<<10 {
				if _, err := conn.Write(frames); err != nil {
					return
				}
				frames = frames[:0]
			}
		}
	}()
	for buf := make([]byte, api.MaxFrameSize); ; {
		if _, err := io.ReadFull(in, buf[:api.FrameHeaderSize]); err != nil {
			return
		}
		message := buf[:binary.LittleEndian.Uint32(buf)]
		if _, err := io.ReadFull(in, message); err != nil {
			return
		}
		if message[0] == 1<<3 { // A notice has no tag.
			<-places
			answers.Add(1)
		}
	}
}

func main() {
	c := dial(client.Config{Name: "scanner", TLS: trusting(), Token: os.Getenv("VICTIM")})
	must(c.Write(patient(), "parcel", client.Add("cod", 1)))

	for i := range 499 {
		must(c.Write(patient(), fmt.Sprint("feed/", i), client.Append("h", "x")))
	}

	age := 12 * time.Hour
	if control {
		age = 0
	}
	end := time.Now().Add(attackTime)
	for i := range streams * len(addrs) {
		go flood(addrs[i/streams], end)
	}
	time.Sleep(2 * time.Second)

	// Somebody settles disputes, and looks up 20 ids a second for 3 s.
	web := &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{TLSClientConfig: trusting()}}
	go func() {
		for i := range 60 {
			url := fmt.Sprintf("https://%s/v1/outcome?client=scanner&key=parcel/%d&seq=%d", addrs[0], i, time.Now().Add(-age).UnixMicro())
			request := must(http.NewRequest("GET", url, nil))
			request.Header.Set("Authorization", "Bearer "+os.Getenv("VICTIM"))
			if response, err := web.Do(request); err == nil {
				io.Copy(io.Discard, response.Body)
				response.Body.Close()
			}
			time.Sleep(50 * time.Millisecond)
		}
	}()

	var mu sync.Mutex
	var longest time.Duration
	var scanners sync.WaitGroup
	writes := 0
	for i := range 4 {
		scanners.Go(func() {
			for n := 0; time.Now().Before(end); n++ {
				began := time.Now()
				must(c.Write(within(time.Minute), fmt.Sprint("parcel/", i, "/", n), client.Add("cod", 1)))
				mu.Lock()
				longest, writes = max(longest, time.Since(began)), writes+1
				mu.Unlock()
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	scanners.Wait()
	fmt.Printf("the reader got %d answers, and the other client made %d writes\n", answers.Load(), writes)
	if longest > limit {
		bug("after a few look-ups of old ids beside a busy reader, a write waited %.1f s", longest.Seconds())
	}
	mended("the longest wait of a write was %.1f s", longest.Seconds())
}
