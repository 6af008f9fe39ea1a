package main

import (
	"context"
	"fmt"
	"hash/maphash"
	"log"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

const (
	consumers  = 4
	reportGap  = 5 * time.Second
	shownFlaws = 20
)

// tally checks that each change goes on from its key's last. So it finds any that is doubled, lost or
// out of order, but for the loss of a key's first or last. Those show in the count of the load's writes.
type tally struct {
	mu   sync.Mutex
	seed maphash.Seed
	// latest has each field's total or length.
	latest                 map[uint64]int64
	lags                   *hdr.Histogram
	ofLoad, expired, flaws int
}

func followChanges(c *client.Client) error {
	following, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	t := &tally{seed: maphash.MakeSeed(), latest: map[uint64]int64{}, lags: hdr.New(1, time.Hour.Milliseconds(), 3)}
	go t.reportLags()
	var group errgroup.Group
	for part := range uint32(consumers) {
		group.Go(func() error {
			options := client.ChangeOptions{From: client.FromNow, Follow: true, Part: part + 1, Parts: consumers}
			if err := t.read(following, c, &options); following.Err() == nil {
				log.Print(err)
				return err
			}
			options.Follow = false
			return t.read(context.Background(), c, &options)
		})
	}
	err := group.Wait()
	log.Printf("%d writes of the load, %d expiries; %d changes did not go on from the one before", t.ofLoad, t.expired, t.flaws)
	return err
}

func (t *tally) read(ctx context.Context, c *client.Client, options *client.ChangeOptions) error {
	for page, err := range c.Changes(ctx, *options) {
		if err != nil {
			return err
		}
		t.mu.Lock()
		now := time.Now().UnixMicro()
		for _, change := range page.Changes {
			_ = t.lags.RecordValue(max(0, now-int64(change.Time)) / 1000) // No run lasts an hour.
			t.take(change)
		}
		t.mu.Unlock()
		options.Cursor = page.Cursor
	}
	return nil
}

func (t *tally) take(change *api.Change) {
	if change.Kind == api.Change_EXPIRY {
		t.expired++
	} else if strings.Contains(change.Client, "/scanner-") || strings.Contains(change.Client, "/hub-") {
		t.ofLoad++
	}
	for i, op := range change.Ops {
		if add := op.GetAdd(); add != nil {
			t.step(change, add.Field, add.Amount, change.Results[i].GetTotal())
		} else if event := op.GetAppend(); event != nil {
			t.step(change, event.Field, 1, int64(change.Results[i].GetPosition()))
		}
	}
}

func (t *tally) step(change *api.Change, field string, by, to int64) {
	name := maphash.Comparable(t.seed, [2]string{change.Key, field})
	if from, seen := t.latest[name]; seen && from+by != to {
		if t.flaws++; t.flaws <= shownFlaws {
			log.Printf("WRONG: %s was at %d before %v", field, from, change)
		}
	}
	t.latest[name] = to
}

func (t *tally) reportLags() {
	fmt.Println("time,changes,p50_ms,p99_ms,max_ms")
	for now := range time.Tick(reportGap) {
		t.mu.Lock()
		fmt.Printf("%d,%d,%d,%d,%d\n", now.Unix(), t.lags.TotalCount(), t.lags.ValueAtPercentile(50), t.lags.ValueAtPercentile(99), t.lags.Max())
		t.lags.Reset()
		t.mu.Unlock()
	}
}
