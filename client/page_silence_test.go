package client_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// timeFirstPage has a consumer ask four nodes, each of whose answers takes delay. The first to be asked for
// changes leaves out the last so many bytes of its page, and if that is any, never answers again.
func timeFirstPage(t *testing.T, delay time.Duration, withheld int) (took time.Duration, asked int) {
	var mu sync.Mutex
	var silent string
	page := api.AppendMessage(nil, &api.ChangePage{Cursor: "next"})
	serve := func(addr string, conn net.Conn) {
		context.AfterFunc(t.Context(), func() { conn.Close() })
		request, err := http.ReadRequest(bufio.NewReader(conn))
		if err != nil || request.URL.Path != api.ChangesPath && request.URL.Path != "/readyz" {
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		mu.Lock()
		defer mu.Unlock()
		answer := fmt.Sprintf("HTTP/1.1 200 OK\r\n%s: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s",
			api.RequestHeader, request.Header.Get(api.RequestHeader), api.ProtobufType, len(page), page)
		sent := answer
		if addr == silent {
			return
		} else if request.URL.Path == api.ChangesPath {
			if asked++; asked == 1 && withheld > 0 {
				silent, sent = addr, answer[:max(0, len(answer)-withheld)]
			}
		}
		time.AfterFunc(delay, func() { _, _ = io.WriteString(conn, sent) })
	}
	c, err := client.New(client.Config{Name: "billing", Addrs: []string{"a:1", "b:1", "c:1", "d:1"}, Dialer: func(_ context.Context, addr string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go serve(addr, theirs)
		return ours, nil
	}})
	require.NoError(t, err)
	defer c.Close()
	began := time.Now()
	for _, err = range c.Changes(t.Context(), client.ChangeOptions{Follow: true}) {
		break
	}
	require.NoError(t, err)
	mu.Lock()
	defer mu.Unlock()
	return time.Since(began), asked
}

func TestAConsumerSoonLeavesASilentNode(t *testing.T) {
	for _, withheld := range []int{1, 1000} {
		synctest.Test(t, func(t *testing.T) {
			took, asked := timeFirstPage(t, 25*time.Millisecond, withheld)
			require.Less(t, took, 3500*time.Millisecond)
			require.Equal(t, 2, asked)
		})
	}
}

func TestAConsumerOnASlowLinkStays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		took, asked := timeFirstPage(t, 4*time.Second, 0)
		require.Equal(t, 4*time.Second, took)
		require.Equal(t, 1, asked)
	})
}
