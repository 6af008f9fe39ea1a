package client

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// dialForBacklog returns a client whose pages have one key of the size that it asks for, and come at so many bytes a second.
func (f *fakeCluster) dialForBacklog(rate *atomic.Int64) *Client {
	serve := func(conn peekedConn) {
		defer conn.Close()
		request, err := http.ReadRequest(conn.reader)
		if err != nil {
			return
		}
		var asked api.ChangesRequest
		if sent, err := io.ReadAll(request.Body); err != nil || asked.UnmarshalVT(sent) != nil {
			return
		}
		body := api.AppendMessage(nil, &api.ChangePage{Cursor: "next", More: true, Changes: []*api.Change{{Key: strings.Repeat("k", asked.Size())}}})
		fmt.Fprintf(conn, "HTTP/1.1 200 X\r\nConnection: close\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n", api.ProtobufType, len(body))
		for piece := range slices.Chunk(body, 8<<10) {
			if _, err := conn.Write(piece); err != nil {
				return
			}
			time.Sleep(time.Duration(len(piece)) * time.Second / time.Duration(rate.Load()))
		}
	}
	return f.dialWithPages(Config{}, func(*fakeNode) func(peekedConn) { return serve })
}

func TestPagesOfChangesFitTheLink(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		const slow, quick = 20_000, 100_000_000
		var rate atomic.Int64
		rate.Store(slow)
		began, pages, grown := time.Now(), 0, false
		for page, err := range f.dialForBacklog(&rate).Changes(within(t, 5*time.Minute), ChangeOptions{}) {
			require.NoError(t, err)
			require.Less(t, pages, 20)
			if pages++; pages == 1 {
				require.Less(t, time.Since(began), 15*time.Second, "a verb would have given up")
				rate.Store(quick)
			} else if len(page.Changes[0].Key) == api.MaxChangesSize {
				grown = true
				rate.Store(slow)
			} else if grown {
				break
			}
		}
	})
}

func TestNoPageIsAskedForAheadWhileTheCallerFindsItsSize(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		var rate, size atomic.Int64
		rate.Store(100_000_000)
		size.Store(1000)
		for page, err := range f.dialForBacklog(&rate).Changes(within(t, time.Hour), ChangeOptions{PageSize: func() int { return int(size.Load()) }}) {
			require.NoError(t, err)
			require.EqualValues(t, size.Load(), len(page.Changes[0].Key))
			time.Sleep(21 * time.Second)
			if size.Add(size.Load()) > 1<<20 {
				break
			}
		}
	})
}
