package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/bench/internal/wayin"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// measure runs a trial on keys that begin with name.
func measure(cluster *devcluster.Cluster, w *worker, t trial, name string) (f figures, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = w.Process.Kill() })()
	checker, err := client.Dial(ctx, client.Config{Name: "checker", Addrs: cluster.Addresses()})
	if err != nil {
		return f, err
	}
	defer checker.Close()
	link, err := newDelay(cluster.Addresses()[0], t.roundTrip)
	if err != nil {
		return f, err
	}
	defer link.Close()

	o, writes := order{mode: t.mode, addr: link.Addr().String(), name: name, count: t.count}, t.count
	for len(o.event) < t.event {
		o.event += rand.Text()
	}
	if o.event = o.event[:t.event]; t.mode == "van" {
		// An answer may have 3 MiB.
		o.event, writes = o.event[:min(t.event, 2<<10)], vanEvents*keys
		if err := o.fill(ctx, checker); err != nil {
			return f, err
		}
	}
	if _, err := w.ask(o.String()); err != nil {
		return f, err
	}
	before, errBefore := readClocks(cluster, w)
	began := time.Now()
	waits, err := w.ask("start")
	f.took = time.Since(began)
	after, errAfter := readClocks(cluster, w)
	if err := errors.Join(errBefore, err, errAfter); err != nil {
		return f, err
	}
	f.nodes, f.client = after.nodes-before.nodes, after.client-before.client
	for _, micros := range strings.Fields(waits) {
		wait, err := time.ParseDuration(micros + "us")
		if err != nil {
			return f, err
		}
		f.waits = append(f.waits, wait)
	}
	if t.mode == "paced" {
		f.waits = f.waits[pacedRate:] // The first second opens the connections.
	}
	slices.Sort(f.waits)
	return f, o.checkTotals(ctx, checker, writes)
}

func readClocks(cluster *devcluster.Cluster, w *worker) (f figures, err error) {
	if f.nodes, err = wayin.NodesCPU(cluster); err == nil {
		f.client, err = wayin.CPU(w.Process.Pid)
	}
	return f, err
}

func (o order) fill(ctx context.Context, c *client.Client) error {
	var writes errgroup.Group
	writes.SetLimit(256)
	for n := range vanEvents * keys {
		writes.Go(func() error {
			_, err := c.Write(ctx, o.key(n), o.ops()...)
			return err
		})
	}
	return writes.Wait()
}

func (o order) checkTotals(ctx context.Context, c *client.Client, writes int) error {
	records, err := c.Records(ctx, o.keys(keys), 0)
	for i, r := range records {
		if want := (writes + keys - 1 - i) / keys; r.Counters["n"] != int64(want) || r.Histories["history"] != uint64(want) {
			return fmt.Errorf("WRONG: %d writes have left %v", want, r)
		}
	}
	return err
}
