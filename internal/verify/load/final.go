package load

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

const (
	// The final check runs on readers hub servers, with callsPerReader calls open on each.
	readers        = 4
	callsPerReader = 128

	// maxDoubts bounds the writes that are settled in the end. The checks allow
	// for any others having applied or not.
	maxDoubts = 1 << 20
	// maxHistory is more events than any parcel is given.
	maxHistory = 1000
)

// Final says what the final check covered.
type Final struct {
	// Settled counts the writes in doubt whose outcomes were found out first.
	Settled  int64 `json:"settled"`
	Counters int64 `json:"counters_read"`
	Drivers  int64 `json:"drivers_read,omitempty"`
	// Parcels were read with their whole histories, in random order, out of AllParcels.
	Parcels    int64 `json:"parcels_read"`
	AllParcels int64 `json:"parcels"`
	// Failure says why the check could not be finished.
	Failure string `json:"failure,omitempty"`
}

// doubts lists the writes that were sent and whose outcomes are unknown.
type doubts struct {
	mu  sync.Mutex
	all []doubt
}

type doubt struct {
	write ledger.Write
	id    client.ID
}

func (d *doubts) add(w ledger.Write, id client.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.all) < maxDoubts {
		d.all = append(d.all, doubt{w, id})
	}
}

// reader is a clean client for the final check.
type reader struct {
	*run
	client *client.Client
	// An outage puts deadlines off.
	afterOutage bool
}

func (r *run) readBack(ctx context.Context, result *Result) {
	if err := r.check(ctx, result); err != nil {
		result.Final.Failure, result.Totals = err.Error(), nil
	}
}

func (r *run) check(ctx context.Context, result *Result) (err error) {
	var clients []reader
	for range readers {
		conn, err := r.dial(ctx, client.Config{Name: "checker", Direct: true})
		if err != nil {
			return err
		}
		defer conn.Close()
		clients = append(clients, reader{run: r, client: conn})
	}
	final := &result.Final
	if final.Settled, err = each(ctx, clients, slices.Values(r.doubts.all), reader.settle); err != nil {
		return fmt.Errorf("settling the writes in doubt: %w", err)
	}
	if err := r.cluster.meet(ctx, "finished", r.Drain+connectTimeout); err != nil {
		return err
	}

	count, parcels := r.ledger.Parcels(r.random(streamFinal, 0))
	r.say("reading back the counters and %d parcels", count)
	result.Totals, final.AllParcels = r.ledger.Totals(), int64(count)
	final.Counters, err = each(ctx, clients, r.ledger.Counters(), func(c reader, ctx context.Context, t ledger.Target) error {
		record, err := c.get(ctx, r.ledger.Key(t))
		result.Totals.Store(t, record)
		return err
	})
	if err != nil {
		return err
	}
	if final.Drivers, err = each(ctx, clients, r.ledger.Drivers(), reader.checkDriver); err != nil {
		return err
	}
	if r.CheckTime > 0 && r.trace == nil {
		parcels = until(time.Now().Add(r.CheckTime), parcels)
	}
	final.Parcels, err = each(ctx, clients, parcels, reader.checkParcel)
	return err
}

// each visits the items, many at a time, and stops at the first error.
func each[T any](ctx context.Context, clients []reader, items iter.Seq[T], visit func(reader, context.Context, T) error) (int64, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(len(clients) * callsPerReader)
	var count int64
	for item := range items {
		if ctx.Err() != nil {
			break
		}
		c := clients[count%int64(len(clients))]
		count++
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			return visit(c, ctx, item)
		})
	}
	return count, group.Wait()
}

func until[T any](deadline time.Time, items iter.Seq[T]) iter.Seq[T] {
	return func(yield func(T) bool) {
		for item := range items {
			if !yield(item) || time.Now().After(deadline) {
				return
			}
		}
	}
}

// settle cancels a write, or looks it up if it is too old for that. One whose
// outcome is no longer kept stays in doubt.
func (c reader) settle(ctx context.Context, d doubt) error {
	sent := time.Now()
	receipt, err := c.client.Cancel(ctx, d.id)
	c.note(trace.Probe, sent, cancelRequest(d.id), answerResponse(receipt, err))
	if errors.Is(err, client.ErrExpired) {
		sent = time.Now()
		receipt, err = c.client.Outcome(ctx, d.id)
		c.note(trace.Probe, sent, outcomeRequest(d.id), answerResponse(receipt, err))
	}
	switch {
	case err == nil:
		c.ledger.Applied(d.write, d.id, receipt.Results)
	case errors.Is(err, client.ErrNotApplied):
		c.ledger.NotApplied(d.write)
	case !errors.Is(err, client.ErrExpired):
		return err
	}
	return nil
}

// get returns nil for a key that was never written.
func (c reader) get(ctx context.Context, key string) (*api.Record, error) {
	sent := time.Now()
	record, err := c.client.Get(ctx, key)
	c.note(trace.Final, sent, recordRequest(key), recordResponse(record, err))
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return nil, fmt.Errorf("reading %s: %w", key, err)
	}
	return record, nil
}

func (c reader) checkParcel(ctx context.Context, parcel ledger.Target) error {
	key, read := c.ledger.Key(parcel), c.ledger.BeginRead(parcel)
	record, err := c.get(ctx, key)
	if err != nil {
		return err
	}
	var history []*api.Event
	if record != nil {
		if !c.afterOutage {
			c.ledger.StoredDeadline(read, record)
		}
		history, err = c.history(ctx, key, maxHistory)
	}
	if err == nil {
		c.ledger.StoredParcel(parcel, record, history)
	}
	return err
}

// history reads pages until it has them all, or so many events.
func (c reader) history(ctx context.Context, key string, most int) (history []*api.Event, _ error) {
	for from := uint64(1); from != 0 && len(history) < most; {
		sent := time.Now()
		page, err := c.client.History(ctx, key, ledger.FieldHistory, from, 0)
		c.note(trace.Final, sent, historyRequest(key, ledger.FieldHistory, from), historyResponse(page, err))
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return nil, fmt.Errorf("reading the history of %s: %w", key, err)
		}
		if len(page.GetEvents()) == 0 {
			break
		}
		history = append(history, page.Events...)
		from = page.Next
	}
	return history, nil
}
