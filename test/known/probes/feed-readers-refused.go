//go:build ignore

package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/parcelwise/waybill/client"
)

func main() {
	clients := 9
	if control {
		clients = 6
	}
	ctx := within(40 * time.Second)
	for i := range clients {
		c := dial(client.Config{Name: "reader", Addrs: addrs[i%3 : i%3+1]})
		for j := range 2000 {
			go func() {
				time.Sleep(time.Duration(j) * time.Millisecond)
				c.AwaitHistory(ctx, "feed/delivered", "events", 1, 1, time.Minute)
			}()
		}
	}
	time.Sleep(8 * time.Second)

	refused, web := 0, &http.Client{Timeout: 10 * time.Second}
	for i := range 20 {
		response := must(web.Get("http://" + addrs[i%3] + "/v1/history?key=feed/delivered&field=events&from=1&wait=200ms"))
		body := string(must(io.ReadAll(response.Body)))
		response.Body.Close()
		if strings.Contains(body, "OVERLOADED") {
			if refused++; refused == 1 {
				fmt.Print(body)
			}
		}
		time.Sleep(300 * time.Millisecond)
	}
	if refused > 2 {
		bug("with %d waiting reads in the whole cluster, %d of 20 more were refused", clients*2000, refused)
	}
	mended("with %d waiting reads, %d of 20 more were refused", clients*2000, refused)
}
