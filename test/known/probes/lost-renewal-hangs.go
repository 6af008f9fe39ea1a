//go:build ignore

package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

func main() {
	// The token service is sound, but the answer to its first request never arrives.
	var asked atomic.Int64
	service := must(net.Listen("tcp", "127.0.0.1:0"))
	go http.Serve(service, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1) == 1 && !control {
			<-r.Context().Done()
			return
		}
		io.WriteString(w, os.Getenv("GOOD"))
	}))
	renew := func(ctx context.Context) (string, error) {
		response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, "GET", "http://"+service.Addr().String(), nil)))
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		token, err := io.ReadAll(response.Body)
		return string(token), err
	}
	box := must(outbox.Open(outbox.Config{Path: os.Getenv("T") + "/outbox", Client: client.Config{
		Name: "scanner", Addrs: addrs, TLS: trusting(), Token: os.Getenv("SHORT"), RenewToken: renew,
	}}))
	write := outbox.Write{Key: "parcel", Ops: []client.Op{client.Add("cod_cents", 4000)}}
	check(must(box.Wait(patient(), must(box.Put(write)))).Err)
	time.Sleep(8 * time.Second) // The token lapses.

	_, err := box.Wait(within(100*time.Second), must(box.Put(write)))
	fmt.Printf("the token service was asked %d times; %+v\n", asked.Load(), must(box.Status()))
	if err != nil {
		bug("100 s after one lost renewal, the library has not tried again, and the write has no result")
	}
	mended("the write has its result")
}
