package test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func positionsIn(page *api.HistoryPage) (positions []uint64) {
	for _, event := range page.GetEvents() {
		positions = append(positions, event.Position)
	}
	return positions
}

func countDown(from, to uint64) (positions []uint64) {
	for ; from >= to; from-- {
		positions = append(positions, from)
	}
	return positions
}

func TestAHistoryIsReadBackwardsByEveryWayIn(t *testing.T) {
	c := start(t, devcluster.Config{})
	library, ctx := c.library("billing"), t.Context()
	// The large events fill several pages, and small ones lie on either side of them.
	for n := 1; n <= 60; n++ {
		text := fmt.Sprint(n)
		if n > 20 && n <= 50 {
			text += strings.Repeat("x", 60<<10)
		}
		c.publish(event(text))
	}
	_, err := library.Write(ctx, "feed", client.Trim("history", 5))
	require.NoError(t, err)

	_, others := c.roles("feed")
	rpc := c.dialRPC(others[0])
	ways := map[string]func(from uint64) *api.HistoryPage{
		"stream": func(from uint64) *api.HistoryPage {
			page, err := library.HistoryNewestFirst(ctx, "feed", "history", from, 25)
			require.NoError(t, err)
			return page
		},
		"stale": func(from uint64) *api.HistoryPage {
			page, err := library.MaxStale(time.Millisecond).HistoryNewestFirst(ctx, "feed", "history", from, 25)
			require.NoError(t, err)
			return page
		},
		"gRPC": func(from uint64) *api.HistoryPage {
			page := new(api.HistoryPage)
			request := &api.HistoryRequest{Key: "feed", Field: "history", From: from, Limit: 25, Order: api.HistoryRequest_NEWEST}
			require.Eventually(t, func() bool { return rpc.read("GetHistory", request, page) == nil }, patience, 20*time.Millisecond)
			return page
		},
		"HTTP": func(from uint64) *api.HistoryPage {
			got, page := c.settle(others[1], fmt.Sprint(feedPath, "&order=newest&limit=25&from=", from), nil), new(api.HistoryPage)
			for _, e := range got.Events {
				page.Events = append(page.Events, &api.Event{Position: numberIn(t, e.Position)})
			}
			page.Next = numberIn(t, got.Next)
			return page
		},
	}
	for name, read := range ways {
		page := read(0)
		all := positionsIn(page)
		for page.Next != 0 {
			page = read(page.Next)
			all = append(all, positionsIn(page)...)
		}
		require.Equal(t, countDown(60, 5), all, name)
		require.EqualValues(t, 60, read(1000).Events[0].Position, name)
	}
	var printed []uint64
	for line := range strings.Lines(begin(t, nil, "history", "feed", "history", "--order=newest", "--from=58", "--limit=50", c.addr()).succeeds()) {
		printed = append(printed, numberIn(t, strings.Fields(line)[0]))
	}
	require.Equal(t, countDown(58, 9), printed)

	for _, query := range []string{"&order=latest", "&order=newest&last=3", "&order=newest&wait=1s"} {
		require.Equal(t, http.StatusBadRequest, c.settle(others[0], feedPath+query, nil).Status, query)
	}
	_, err = library.HistoryNewestFirst(ctx, "feed", "history", 4, 0)
	require.ErrorIs(t, err, client.ErrLostPlace)

	// A cursor is not moved by new events, and does not go on in another history of the name.
	whole, replaced := library.ConsumeNewestFirst("feed", "history", 0), library.ConsumeNewestFirst("feed", "history", 0)
	_, err = replaced.Next(ctx)
	require.NoError(t, err)
	var all []uint64
	for page, err := whole.Next(ctx); err != io.EOF; page, err = whole.Next(ctx) {
		require.NoError(t, err)
		all = append(all, positionsIn(page)...)
		c.publish(event("later"))
	}
	require.Equal(t, countDown(60, 5), all)
	_, err = library.Write(ctx, "feed", client.Delete("history"), client.Append("history", "another"))
	require.NoError(t, err)
	_, err = replaced.Next(ctx)
	require.ErrorIs(t, err, client.ErrLostPlace)
	_, err = library.ConsumeNewestFirst("feed", "none", 0).Next(ctx)
	require.Equal(t, io.EOF, err)
}

// A reader must begin at or above every acknowledged event, and then get each earlier one once.
func TestAHistoryIsReadBackwardsWhileNodesFail(t *testing.T) {
	c := start(t, devcluster.Config{Shards: 4})
	libraries, ctx := c.libraries(6), t.Context()
	var acknowledged atomic.Uint64
	var texts sync.Map
	write := func(library *client.Client) {
		text := rand.Text()
		receipt, err := library.Write(ctx, "feed", client.Append("history", text))
		if !assert.NoError(t, err) {
			return
		}
		position := receipt.Results[0].GetPosition()
		texts.Store(position, text)
		for seen := uint64(0); seen < position && !acknowledged.CompareAndSwap(seen, position); seen = acknowledged.Load() {
		}
	}
	readBack := func(library *client.Client) {
		next, begun := acknowledged.Load(), false
		consumer := library.ConsumeNewestFirst("feed", "history", 0)
		for page, err := consumer.Next(ctx); err != io.EOF && assert.NoError(t, err); page, err = consumer.Next(ctx) {
			if !begun {
				next, begun = max(next, page.Events[0].Position), true
			}
			for _, e := range page.Events {
				if text, known := texts.Load(next); e.Position != next || known && text != e.Event {
					t.Errorf("the event at %d is %v, and should have the text %v", next, e, text)
					return
				}
				next--
			}
		}
		assert.Zero(t, next, "the history ends early")
	}
	stop := sync.OnceFunc(repeatedly(len(libraries), func(i int) {
		if i < 4 {
			write(libraries[i])
		} else {
			readBack(libraries[i])
		}
	}))
	defer stop()
	for round := range effort.Of(1, 3) {
		c.killAndPause(round)
	}
	stop()
	require.NotZero(t, acknowledged.Load())
	readBack(libraries[0])
}

// numberIn takes a number that was left out for 0.
func numberIn(t *testing.T, text string) (number uint64) {
	if text != "" {
		require.NoError(t, json.Unmarshal([]byte(text), &number))
	}
	return number
}
