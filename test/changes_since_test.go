package test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func changesSince(all []*api.Change, since time.Time) []*api.Change {
	return slices.DeleteFunc(slices.Clone(all), func(c *api.Change) bool { return int64(c.Time) < since.UnixMicro() })
}

func TestChangesStartAtATimeUnderLoadAndKills(t *testing.T) {
	// The smallest budget checkpoints every 8 MiB, so the searches go through volumes on disk.
	c := start(t, devcluster.Config{Shards: 64, Flags: []string{"--memory", "256MiB"}})
	library, text := c.consumer(), strings.Repeat("x", 4<<10)
	type begun struct {
		since   time.Time
		changes []*api.Change
		cursor  string
	}
	var consumers []begun
	began := time.Now()
	for _, victim := range c.Nodes() {
		var writers errgroup.Group
		var written atomic.Int64
		for range 32 {
			writers.Go(func() (err error) {
				for err == nil && written.Add(1) <= 2000 {
					_, err = library.Write(t.Context(), fmt.Sprint("parcel/", rand.N(1000)), client.Append("history", text))
				}
				return err
			})
		}
		require.Eventually(t, func() bool { return written.Load() > 500 }, patience, time.Millisecond)
		victim.Kill()
		b := begun{since: began.Add(rand.N(time.Since(began)))}
		b.changes, b.cursor = drain(t, library, client.ChangeOptions{Since: b.since})
		consumers = append(consumers, b)
		require.NoError(t, writers.Wait())
		c.restart(victim)
	}
	all, _ := drain(t, library, client.ChangeOptions{})
	require.Len(t, all, 6000)
	for _, b := range consumers {
		rest, _ := drain(t, library, client.ChangeOptions{Since: b.since, Cursor: b.cursor})
		requireSameChanges(t, changesSince(all, b.since), byShard(append(b.changes, rest...)))
	}
	for range 3 {
		exactly := time.UnixMicro(int64(all[rand.N(len(all))].Time))
		got, _ := drain(t, library, client.ChangeOptions{Since: exactly})
		requireSameChanges(t, changesSince(all, exactly), got)
	}
}

func TestChangesStartAtATimeByEveryWay(t *testing.T) {
	c := start(t, devcluster.Config{Shards: 2, Window: shortWindow})
	n1 := c.Node("n1")
	c.collect(n1, parcel)
	c.collect(n1, parcel)
	all, _ := drain(t, c.consumer(), client.ChangeOptions{})
	since := time.UnixMicro(int64(all[1].Time))
	from := func(start string, flags ...string) *verb {
		return begin(t, nil, append([]string{"changes", "--from", start, c.addr()}, flags...)...)
	}
	elsewhere := since.In(time.FixedZone("", -5*3600)).Format(time.RFC3339Nano)
	requireSameChanges(t, all[1:], parseChanges(t, onlyJSON(from(elsewhere).succeeds())))
	from("2027-01-09 14:30").fails("a time such as")

	rpc := c.dialRPC(n1)
	defer rpc.Close()
	var got []*api.Change
	for page := (&api.ChangePage{More: true, Cursor: elsewhere}); page.More || len(page.Stuck) > 0; {
		request := &api.ChangesRequest{Cursor: page.Cursor}
		page = new(api.ChangePage)
		require.NoError(t, rpc.read("GetChanges", request, page))
		got = append(got, page.Changes...)
	}
	requireSameChanges(t, all[1:], got)
	if !effort.Thorough {
		return
	}

	recoverFromN1(c)
	from(elsewhere).fails("the time is too old")
	w, _ := c.collect(n1, parcel)
	output := from(elsewhere, "--accept-loss").succeeds()
	require.Contains(t, output, "accepted a loss in these shards")
	require.Contains(t, output, fmt.Sprint(w.Seq))
}
