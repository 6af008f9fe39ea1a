package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
	"github.com/parcelwise/waybill/internal/verify/load/meter"
	"github.com/parcelwise/waybill/internal/verify/load/usage"
)

const (
	// The fill runs on fillers hub servers, with callsPerFiller writes open on each.
	fillers        = 8
	callsPerFiller = 1024
	// fillPatience bounds the fill's wait for its next answer.
	fillPatience = 2 * time.Minute
	// The fill's merges are over once no node has had any due at quietPolls polls in a row.
	debtPoll, quietPolls = 250 * time.Millisecond, 3
	// maxStock leaves room for arrivals in the ledger's 32-bit numbers.
	maxStock = 2_000_000_000
	// maxAgedEvent lets the longest history fit in one page.
	maxAgedEvent = 4096
)

// Aged describes the parcels that the store is filled with before the load begins.
type Aged struct {
	Parcels int `json:"parcels"`
	// Passes is how many writes a parcel's scans are spread over, each in its own pass over all parcels.
	Passes int `json:"passes"`
	// Bare parcels have a state and a deadline but no events, so that more fit on a disk.
	Bare bool `json:"bare,omitempty"`
}

// Aging is what only an aged run reports.
type Aging struct {
	FillSeconds float64 `json:"fill_s"`
	// SettleSeconds is how long the run then waited for the nodes to catch up and to merge.
	SettleSeconds float64 `json:"settle_s"`
	// These count parcels during the warm-up and the measured seconds.
	Arrived int `json:"arrived"`
	Expired int `json:"expired"`
	// Disk is nil if the nodes' disk could not be sampled.
	Disk    *DiskCost    `json:"disk,omitempty"`
	Sequels []SequelTime `json:"sequels,omitempty"`
}

// DiskCost is what all nodes together asked of the disk in the measured seconds, for each acknowledged write.
type DiskCost struct {
	Reads        float64 `json:"reads_per_write"`
	BytesRead    float64 `json:"bytes_read_per_write"`
	BytesWritten float64 `json:"bytes_written_per_write"`
	// These are the sizes of all the nodes' files.
	HeldAtStart int64 `json:"held_at_start_bytes"`
	HeldAtEnd   int64 `json:"held_at_end_bytes"`
}

// arrivals returns the new parcels a second.
func (s Shape) arrivals() float64 {
	return s.Rate * s.Mix.Scans / s.Mix.sum() / float64(ledger.ScansPerParcel)
}

// stock has parcels leave for somewhat longer than the run, as they begin to while their deadlines are being set.
func (s Shape) stock() ledger.Stock {
	if s.Aged.Parcels == 0 {
		return ledger.Stock{}
	}
	return ledger.Stock{Parcels: s.Aged.Parcels, Bare: s.Aged.Bare, Leaving: int(s.arrivals() * (1.25*(s.Warmup+s.Duration).Seconds() + 5))}
}

func (c Config) checkAged() error {
	switch least := max(1, 2*c.stock().Leaving); {
	case c.Aged == Aged{}:
		return nil
	case c.Aged.Parcels < least || c.Aged.Parcels > maxStock:
		return fmt.Errorf("an aged run of this rate and length needs from %d to %d parcels", least, maxStock)
	case c.Aged.Passes < 1 || c.Aged.Passes > ledger.ScansPerParcel:
		return fmt.Errorf("a fill takes from 1 to %d passes", ledger.ScansPerParcel)
	case c.EventSize > maxAgedEvent:
		return fmt.Errorf("an event of an aged run can have at most %d bytes", maxAgedEvent)
	case c.Parts > 1 || c.TraceDir != "":
		return errors.New("an aged run has one part, and no trace")
	}
	return nil
}

// fill writes the stock as any client would, so it knows nothing of how a node stores it.
func (r *run) fill(ctx context.Context) error {
	began := time.Now()
	for pass := range r.Aged.Passes {
		what := fmt.Sprintf("filling, pass %d of %d", pass+1, r.Aged.Passes)
		err := r.fillWith(ctx, what, r.Aged.Parcels, func(n int) (ledger.Fill, bool) { return r.ledger.Fill(n, pass, r.Aged.Passes) })
		if err != nil {
			return err
		}
	}
	r.filledIn = time.Since(began)
	if r.AfterFill != nil {
		if err := r.AfterFill(ctx); err != nil {
			return err
		}
	}
	if r.Aged.Parcels > 0 {
		r.awaitMerges(ctx)
		r.settledIn = time.Since(began) - r.filledIn
	}
	return ctx.Err()
}

// awaitMerges waits until no node has merges due. A fill writes faster than any real load, and leaves many.
func (r *run) awaitMerges(ctx context.Context) {
	patience := time.Now().Add(fillPatience + 5*r.filledIn)
	for poll, quiet := 1, 0; quiet < quietPolls && sleep.For(ctx, debtPoll) == nil; poll++ {
		metrics, err := r.sumOfMetrics(ctx)
		debt := metrics["store_compaction_debt_bytes"]
		switch {
		case err != nil:
			r.say("the run may begin among the fill's merges, since those can't be seen: %v", err)
			return
		case time.Now().After(patience):
			r.say("the run begins although the nodes still have %.0f MiB to merge", debt/(1<<20))
			return
		case debt == 0:
			quiet++
		default:
			if quiet = 0; poll%20 == 0 {
				r.say("waiting for the fill's merges: %.0f MiB are due", debt/(1<<20))
			}
		}
	}
}

// startExpiry spreads the deadlines of the oldest parcels over the run. The fill can't, as it doesn't know when it will end.
func (r *run) startExpiry(ctx context.Context) error {
	began := time.Now()
	return r.fillWith(ctx, "setting deadlines", r.stock().Leaving, func(n int) (ledger.Fill, bool) {
		return r.ledger.Leave(n, began.Add(time.Duration(float64(n)/r.arrivals()*float64(time.Second)))), true
	})
}

// fillWith sends the writes for parcels 0 to count-1, as fast as they are answered.
func (r *run) fillWith(ctx context.Context, what string, count int, write func(n int) (ledger.Fill, bool)) error {
	group, ctx := errgroup.WithContext(ctx)
	for first := range min(fillers, count) {
		group.Go(func() error {
			f, err := r.newFiller(ctx)
			if err != nil {
				return err
			}
			defer f.close()
			said := time.Now()
			for n := first; n < count && f.ctx.Err() == nil; n += fillers {
				if w, ok := write(n); ok {
					f.send(w)
				}
				if first == 0 && time.Since(said) > 5*time.Second {
					r.say("%s: %d of %d parcels", what, n, count)
					said = time.Now()
				}
			}
			return f.wait()
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}

// filler is a hub server that keeps a fixed number of writes open. Its context ends at the first failure.
type filler struct {
	ledger *ledger.Ledger
	client *client.Client
	ctx    context.Context
	fail   context.CancelCauseFunc
	stall  *time.Timer
	open   chan struct{}
}

func (r *run) newFiller(ctx context.Context) (*filler, error) {
	conn, err := r.dial(ctx, client.Config{Name: "filler", Direct: true, MaxInFlight: callsPerFiller})
	if err != nil {
		return nil, err
	}
	f := &filler{ledger: r.ledger, client: conn, open: make(chan struct{}, callsPerFiller)}
	f.ctx, f.fail = context.WithCancelCause(ctx)
	f.stall = time.AfterFunc(fillPatience, func() { f.fail(fmt.Errorf("no answer for %v", fillPatience)) })
	return f, nil
}

func (f *filler) close() {
	f.stall.Stop()
	f.client.Close()
	f.fail(nil)
}

// enter waits for room for one more write, and reports whether there is any point.
func (f *filler) enter() bool {
	select {
	case f.open <- struct{}{}:
		f.stall.Reset(fillPatience)
		return true
	case <-f.ctx.Done():
		return false
	}
}

func (f *filler) send(w ledger.Fill) {
	if f.enter() {
		f.issue(w)
	}
}

// issue makes a write again if it waited out the window, which is short in a bench and may pass while the store is busy.
func (f *filler) issue(w ledger.Fill) {
	began := time.Now()
	done := func(receipt client.Receipt, err error) {
		f.ledger.Took(w.Target, time.Since(began))
		if refused, ok := errors.AsType[*client.RefusedError](err); ok && refused.Cause == api.Cause_NEVER_ARRIVED {
			f.issue(w)
			return
		}
		if err != nil {
			f.fail(err)
		} else {
			f.ledger.Filled(w, receipt.ID, receipt.Results)
		}
		<-f.open
	}
	if err := f.client.WriteAsync(context.Background(), f.ledger.Key(w.Target), w.Ops, done); err != nil {
		done(client.Receipt{}, err)
	}
}

// wait returns once every write is answered, which is when it has all the room to itself.
func (f *filler) wait() error {
	for range callsPerFiller {
		f.enter()
	}
	return context.Cause(f.ctx)
}

// readHistory takes one page, which holds any history of a parcel.
func (s *seat) readHistory(m *member, a arrival, target ledger.Target) {
	r := s.run
	read := r.beginRead(target)
	key, group := r.ledger.Key(read.Target()), meter.Histories
	if s.bad {
		group = meter.BadReads
	}
	done := func(page *api.HistoryPage, err error) {
		wait := meter.Never
		if err == nil || errors.Is(err, client.ErrNotFound) {
			r.ledger.EndHistory(read, page.GetEvents())
			wait = r.now() - a.due()
		} else if errors.Is(err, client.ErrInvalid) {
			r.findings.Add(ledger.WrongRefusal, "a read of the history of %s: %v", key, err)
		}
		r.meter.Record(group, a.due(), wait, false)
		s.mu.Lock()
		s.endAndUnlock(m)
	}
	if err := m.client.MaxStale(r.MaxStale).HistoryAsync(context.Background(), key, ledger.FieldHistory, 1, api.MaxPageEvents, done); err != nil {
		done(nil, err)
	}
}

// sampleDisk samples the disk at second 0 and at the end of the arrivals.
func (r *run) sampleDisk(measuring context.Context) {
	if r.Disk == nil {
		return
	}
	r.sleepUntil(measuring, 0)
	first, err := r.Disk()
	<-measuring.Done()
	last, lastErr := r.Disk()
	if err := errors.Join(err, lastErr); err != nil {
		r.say("the disk could not be sampled: %v", err)
		return
	}
	r.disk = []usage.DiskSample{first, last}
}

func (r *run) aging(result *Result) *Aging {
	a := &Aging{
		FillSeconds: r.filledIn.Seconds(), SettleSeconds: r.settledIn.Seconds(), Arrived: r.ledger.Arrived(),
		Expired: r.ledger.Expiring(r.zero.Add(-r.Warmup), r.zero.Add(time.Duration(result.Seconds)*time.Second)),
	}
	if writes := float64(result.Figures.Applied); r.disk != nil && writes > 0 {
		first, last := r.disk[0], r.disk[1]
		a.Disk = &DiskCost{
			Reads:        float64(last.Reads-first.Reads) / writes,
			BytesRead:    float64(last.BytesRead-first.BytesRead) / writes,
			BytesWritten: float64(last.BytesWritten-first.BytesWritten) / writes,
			HeldAtStart:  first.Held, HeldAtEnd: last.Held,
		}
	}
	return a
}

func (r *Result) writeAging(out io.Writer) {
	a := r.Aging
	if a == nil {
		return
	}
	fmt.Fprintf(out, "Aged      %d parcels, filled in %.0f s and merged in %.0f s more; %d arrived and %d expired (with the warm-up)\n",
		r.Shape.Aged.Parcels, a.FillSeconds, a.SettleSeconds, a.Arrived, a.Expired)
	if d := a.Disk; d != nil {
		fmt.Fprintf(out, "Disk      %.2f reads, %.0f bytes read and %.0f bytes written for each write, on all nodes together\n",
			d.Reads, d.BytesRead, d.BytesWritten)
		fmt.Fprintf(out, "          they held %d MiB at the start and %d MiB at the end\n", d.HeldAtStart>>20, d.HeldAtEnd>>20)
	}
	for _, s := range a.Sequels {
		fmt.Fprintf(out, "Then      a %s took %.1f s, until %d parcels had been read and checked; the nodes held %d MiB\n", s.Name, s.Seconds, sequelParcels, s.Held>>20)
	}
}
