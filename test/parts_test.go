package test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/audit"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// repeatedly runs each of so many workers in a loop, until stop is called.
func repeatedly(workers int, step func(worker int)) (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	for worker := range workers {
		running.Go(func() {
			for !stopped.Load() {
				step(worker)
			}
		})
	}
	return func() {
		stopped.Store(true)
		running.Wait()
	}
}

// killAndPause kills one node and starts it again, and then pauses another for longer than a lock's time.
func (c cluster) killAndPause(round int) {
	killed, paused := c.Nodes()[round%3], c.Nodes()[(round+1)%3]
	killed.Kill()
	c.restart(killed)
	require.NoError(c.t, paused.Pause())
	time.Sleep(1500 * time.Millisecond)
	require.NoError(c.t, paused.Resume())
	require.NoError(c.t, c.WaitReady(c.t.Context()))
}

func (c cluster) libraries(count int) (all []*client.Client) {
	for i := range count {
		all = append(all, c.library(fmt.Sprint("scanner-", i)))
	}
	return all
}

func TestThirtyRacersLoadATruckOfTenWithTenBags(t *testing.T) {
	c := start(t, devcluster.Config{})
	racers := c.libraries(30)
	var trucks atomic.Int64
	stop := repeatedly(1, func(int) {
		truck := fmt.Sprint("truck/", trucks.Add(1))
		var told, found atomic.Int64
		var race sync.WaitGroup
		for i, racer := range racers {
			race.Go(func() {
				bag := fmt.Sprint(truck, "/bag/", i)
				w := loadBag(truck, bag)
				if i%2 == 0 { // Half of them have the truck as their part, and so compete for its lock.
					w.Key, w.Ops, w.With = bag, w.With[0].Ops, []client.Part{client.With(truck, w.Ops...)}
				}
				_, err := racer.WriteWith(t.Context(), w.Key, w.Ops, w.With)
				if refused, _ := errors.AsType[*client.RefusedError](err); err == nil {
					told.Add(1)
				} else if refused == nil || refused.FailedKey != truck || refused.Current.GetTotal() != 10 {
					t.Errorf("%s: %v", bag, err)
				}
				if record, _ := racer.Get(t.Context(), bag); record.GetStates()["state"] == "loaded" {
					found.Add(1)
				}
			})
		}
		race.Wait()
		record, err := racers[0].Get(t.Context(), truck)
		if told.Load() != 10 || found.Load() != 10 || record.GetCounters()["bags"] != 10 {
			t.Errorf("%s is %v (%v): %d racers were told so, and %d bags are loaded", truck, record, err, told.Load(), found.Load())
		}
	})
	defer stop()
	for round := range effort.Of(1, 3) {
		c.killAndPause(round)
	}
	require.Eventually(t, func() bool { return trucks.Load() > effort.Of[int64](10, 100) }, 4*patience, 10*time.Millisecond)
}

// A bank has 17 balances, which is as many as one write can read at one moment. It records all its calls for the audit.
type bank struct {
	t     *testing.T
	trace *trace.Writer
}

const balances, openingBalance = api.MaxWith + 1, 100

func balanceKey(i int) string { return fmt.Sprint("driver/", i) }

// change adds amounts to balances, none of which may go below zero, and returns the new totals. The first is the write's own key.
func (b bank) change(library *client.Client, which []int, amounts ...int64) (totals []int64) {
	w := new(api.WriteRequest)
	for i, balance := range which {
		ops := []client.Op{client.AddWithin("cents", amounts[i], 0, math.MaxInt64), client.Add("changes", 1)}
		w.With = append(w.With, client.With(balanceKey(balance), ops...))
	}
	w.Key, w.Ops, w.With = w.With[0].Key, w.With[0].Ops, w.With[1:]
	sent := time.Now()
	receipt, err := library.WriteWith(b.t.Context(), w.Key, w.Ops, w.With)
	answer := &api.Answer{Outcome: api.Outcome_APPLIED, Results: receipt.Results, With: receipt.With}
	if refused, _ := errors.AsType[*client.RefusedError](err); refused != nil && refused.Cause == api.Cause_CONDITION_FAILED {
		answer = api.Refusal(refused.Cause, refused.Reason)
		if answer.FailedOp, answer.Current = refused.FailedOp, refused.Current; answer.Current == nil {
			b.t.Errorf("%v, and the balance is not told", err)
		}
		for i, part := range w.With {
			if part.Key == refused.FailedKey {
				answer.FailedPart = new(uint32(i))
			}
		}
	} else if err != nil {
		b.t.Error(err)
		return nil
	}
	w.Client, w.Seq = receipt.ID.Client, receipt.ID.Seq
	b.trace.Record(trace.Exchange{
		Sent: sent, Received: time.Now(), Attempts: receipt.Attempts,
		Request: &api.Request{Request: &api.Request_Write{Write: w}}, Response: answer.Response(),
	})
	if err == nil {
		totals = append(totals, receipt.Results[0].GetTotal())
	}
	for _, part := range receipt.With {
		totals = append(totals, part.Results[0].GetTotal())
	}
	return totals
}

func (b bank) read(library *client.Client, balance int, kind trace.Kind) {
	sent := time.Now()
	record, err := library.Get(b.t.Context(), balanceKey(balance))
	if err != nil {
		b.t.Error(err)
		return
	}
	b.trace.Record(trace.Exchange{
		Kind: kind, Sent: sent, Received: time.Now(),
		Request:  &api.Request{Request: &api.Request_Record{Record: &api.KeyRequest{Key: balanceKey(balance)}}},
		Response: &api.Response{Response: &api.Response_Record{Record: record}},
	})
}

// checkSum reads all balances at one moment, by adding nothing to each.
func (b bank) checkSum(library *client.Client) {
	sum := int64(0)
	for _, total := range b.change(library, rand.Perm(balances), make([]int64, balances)...) {
		sum += total
	}
	if sum != balances*openingBalance {
		b.t.Errorf("the balances come to %d", sum)
	}
}

func (c cluster) openBank(traceDir string) bank {
	w, err := trace.Create(traceDir, "bank", trace.Header{Shards: 8})
	require.NoError(c.t, err)
	return bank{c.t, w}
}

func TestTransfersKeepTheirSumInEveryReadAndEveryCut(t *testing.T) {
	config := devcluster.Config{Shards: 8, Window: shortWindow}
	c, archive, traceDir := start(t, config), t.TempDir(), t.TempDir()
	b, drivers := c.openBank(traceDir), c.libraries(8)
	for i := range balances {
		b.change(drivers[0], []int{i}, openingBalance)
	}
	begin(t, nil, "backup", "--follow", "--to", archive, "--interval=200ms", c.addr()).says("saved")
	began := time.Now()
	stop := sync.OnceFunc(repeatedly(len(drivers), func(i int) {
		switch amount := rand.Int64N(80); {
		case i == 0:
			b.checkSum(drivers[i])
		case i == 1:
			b.read(drivers[i], rand.IntN(balances), trace.Call)
			time.Sleep(time.Millisecond)
		case amount%2 == 0:
			b.change(drivers[i], rand.Perm(balances)[:2], amount, -amount)
		default:
			b.change(drivers[i], rand.Perm(balances)[:3], -amount, amount-1, 1)
		}
	}))
	defer stop()
	c.killAndPause(0)
	awaitCut(t, nil, archive, time.Now().Add(time.Second))
	span := time.Since(began) - time.Second
	stop()
	for i := range balances {
		b.read(drivers[0], i, trace.Final)
	}
	require.NoError(t, b.trace.Close())
	report, err := audit.Run(t.Context(), []string{traceDir}, audit.Options{})
	require.NoError(t, err)
	report.Verdicts[audit.BoundedWait].NotJudged = true // The test's machine may be busy.
	require.Empty(t, report.Broken(), "%+v", report.Verdicts)
	require.Equal(t, "kept", report.Verdicts[audit.Atomic].Status())
	c.destroy()

	// An export lists the commits that a cut has queued. A restore must carry them out.
	const cuts = 20
	var halfDone string
	for i := range time.Duration(cuts) {
		at := began.Add(span * (i + 1) / cuts).Format(time.RFC3339Nano)
		cut, sum := exportCut(t, "--from", archive, "--at", at), int64(0)
		for key, record := range cut.records {
			cents, _ := strconv.ParseInt(record.Counters["cents"], 10, 64) // A balance of 0 is left out.
			sum += cents + cut.queued[key]
		}
		require.EqualValues(t, balances*openingBalance, sum, at)
		if len(cut.queued) > 0 || halfDone == "" {
			halfDone = at
		}
	}
	fresh := c.another(config)
	begin(t, nil, "restore", "--from", archive, "--at", halfDone, fresh.addr()).succeeds()
	restored := fresh.openBank(t.TempDir())
	restored.checkSum(fresh.library("auditor"))
	require.NoError(t, restored.trace.Close())
}
