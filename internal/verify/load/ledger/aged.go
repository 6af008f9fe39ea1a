package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/codec"
)

const (
	// Life is the time to live that every write to a parcel sets in an aged run. It outlasts any run.
	Life = 120 * 24 * time.Hour
	// clockSlack is how far cluster time may be from this machine's clock.
	clockSlack = 5 * time.Second
)

var renewal = client.ExpireAfter(Life)

// Stock describes the parcels that the store holds before an aged run. They are numbered
// from the oldest. The first Leaving are delivered, and expire during the run. The rest are
// the live set, with 1 to ScansPerParcel scans each, as it would be after a long time.
type Stock struct {
	Parcels, Leaving int
	// Bare leaves out the events of those scans.
	Bare bool
}

func (l *Ledger) aged() bool { return l.config.Stock.Parcels > 0 }

func (ps *parcels) stock(s Stock) {
	ps.scattered = s.Parcels > 0
	for n := range s.Parcels {
		b := &ps.bins[n%len(ps.bins)]
		if n >= s.Leaving {
			b.live = append(b.live, uint32(len(b.all)))
		}
		b.all = append(b.all, parcel{})
	}
}

func (ps *parcels) stocked(n int) Target {
	return Target{parcel: true, index: uint32(n/len(ps.bins)*maxBins + n%len(ps.bins))}
}

// leaves reports whether t is one of the parcels that expire during the run.
func (l *Ledger) leaves(t Target) bool {
	return int(t.index/maxBins)*len(l.parcels.bins)+int(t.index%maxBins) < l.config.Stock.Leaving
}

// Fill is a write that prepares a parcel of the stock.
type Fill struct {
	Target Target
	Ops    []client.Op
	// The write takes the parcel from one count of scans to another.
	from, to uint8
	life     time.Duration
	began    time.Time
}

// Fill returns the write that gives parcel n its share of scans for one of several passes
// over the stock. It returns false if that share is empty. Each pass must end before the next.
func (l *Ledger) Fill(n, pass, passes int) (Fill, bool) {
	t, scans := l.parcels.stocked(n), ScansPerParcel
	if n >= l.config.Stock.Leaving {
		scans = 1 + int(scramble(uint64(n))%uint64(ScansPerParcel))
	}
	after := func(done int) uint8 { return uint8((scans*done + passes - 1) / passes) }
	f := Fill{Target: t, from: after(pass), to: after(pass + 1), life: Life, began: time.Now()}
	if f.from == f.to {
		return f, false
	}
	f.Ops = append(make([]client.Op, 0, 2+f.to-f.from), client.Move(FieldState, route[f.from], route[f.to]))
	for scan := f.from; scan < f.to && !l.config.Stock.Bare; scan++ {
		f.Ops = append(f.Ops, client.Append(FieldHistory, codec.ViewString(l.event(make([]byte, 0, l.config.EventSize+8), Write{
			eventSeed: scramble(uint64(n)<<8 | uint64(scan)),
		}))))
	}
	f.Ops = append(f.Ops, client.ExpireAfter(f.life))
	return f, true
}

// Leave returns the write that has parcel n, which is one of those that leave, expire at the given time.
func (l *Ledger) Leave(n int, at time.Time) Fill {
	life := max(time.Second, time.Until(at))
	return Fill{
		Target: l.parcels.stocked(n), Ops: []client.Op{client.ExpireAfter(life)},
		from: uint8(ScansPerParcel), to: uint8(ScansPerParcel), life: life, began: time.Now(),
	}
}

// Filled checks the results of f and enters it in the ledger.
func (l *Ledger) Filled(f Fill, id client.ID, results []*api.Result) {
	if err := l.filled(f, id, results); err != nil {
		l.findings.Add(WrongResult, "%s, write %s %d: %v", id.Key, id.Client, id.Seq, err)
	}
}

func (l *Ledger) filled(f Fill, id client.ID, results []*api.Result) (err error) {
	if len(results) != len(f.Ops) {
		return fmt.Errorf("%d results for %d operations", len(results), len(f.Ops))
	}
	if got := results[0].GetState(); f.from < f.to && got != route[f.to] {
		err = fmt.Errorf("the state is %q, not %q", got, route[f.to])
	}
	l.parcels.update(f.Target.index, func(p *parcel) {
		if l.config.Stock.Bare {
			p.acked = progress{scans: f.to, bare: f.to}
			return
		}
		for i := 1; i <= int(f.to-f.from); i++ {
			p.acked.scans++
			p.digest = extend(p.digest, hashEvent(f.Ops[i].GetAppend().GetEvent(), id.Client, id.Seq))
			if got := results[i].GetPosition(); got != uint64(p.acked.scans) {
				err = fmt.Errorf("the position is %d, not %d", got, p.acked.scans)
			}
		}
	})
	return errors.Join(err, l.renewed(f.Target, results[len(results)-1], f.began, f.life))
}

// checkParcelWrite checks the results of a write of the load, and notes any deadline that it has set.
func (l *Ledger) checkParcelWrite(w Write, results []*api.Result) error {
	life := l.life(w)
	if life == 0 {
		return w.checkParcelResults(results)
	}
	if len(results) != 3 {
		return fmt.Errorf("%d results for 3 operations", len(results))
	}
	return errors.Join(w.checkParcelResults(results[:2]), l.renewed(w.Target, results[2], time.Unix(w.floor, 0), life))
}

// renewed checks and notes the deadline that a write has set. The write began no earlier than began.
func (l *Ledger) renewed(t Target, result *api.Result, began time.Time, life time.Duration) error {
	deadline := time.UnixMicro(int64(result.GetExpiresAt()))
	b, place := &l.parcels.bins[t.index%maxBins], int(t.index/maxBins)
	b.mu.Lock()
	if missing := place + 1 - len(b.deadlines); missing > 0 {
		b.deadlines = append(b.deadlines, make([]uint32, missing)...)
	}
	b.deadlines[place] = uint32(deadline.Unix())
	b.mu.Unlock()
	if set := deadline.Add(-life); set.Before(began.Add(-clockSlack)) || time.Until(set) > clockSlack {
		return fmt.Errorf("a time to live of %v ends at %v", life, deadline.UTC())
	}
	return nil
}

// deadline returns the last that was acknowledged for t, in seconds since 1970, or 0.
func (l *Ledger) deadline(t Target) int64 {
	b, place := &l.parcels.bins[t.index%maxBins], int(t.index/maxBins)
	b.mu.Lock()
	defer b.mu.Unlock()
	if place >= len(b.deadlines) {
		return 0
	}
	return int64(b.deadlines[place])
}

// checkDeadline compares a record's deadline with the one that was acknowledged when the read began.
func (l *Ledger) checkDeadline(r Read, record *api.Record) error {
	underWay := !l.aged() && record.GetExpiresAt() == 0 && record.GetStates()[FieldState] != route[ScansPerParcel]
	if !l.hasDeadlines() || record == nil || underWay {
		return nil
	}
	// In this order, a write that ends in between is still seen.
	open, latest := l.parcels.get(r.target.index).open, l.deadline(r.target)
	got := time.UnixMicro(int64(record.GetExpiresAt())).Unix()
	switch {
	case got == 0 || got < r.deadline || latest == 0 && !open:
		return fmt.Errorf("it expires at %d, but %d was acknowledged", got, r.deadline)
	case r.began > got+int64(clockSlack.Seconds()):
		return fmt.Errorf("it is still there %d s after its deadline", r.began-got)
	case got > latest && !open:
		l.delays.add(r.target, latest, cmp.Or(l.config.KeepParcels, Life), time.UnixMicro(int64(record.GetExpiresAt())))
	}
	return nil
}

// StoredDeadline checks the deadline in a parcel's record, read after the last write.
func (l *Ledger) StoredDeadline(r Read, record *api.Record) {
	if err := l.checkDeadline(r, record); err != nil {
		l.findings.Add(WrongStored, "%s: %v", l.Key(r.target), err)
	}
}

// mayHaveExpired reports whether t is right to be missing.
func (l *Ledger) mayHaveExpired(t Target) bool {
	return l.isDue(t) && time.Until(time.Unix(l.deadline(t), 0)) < clockSlack
}

// Expiring counts the parcels whose acknowledged deadlines lie in the given time.
func (l *Ledger) Expiring(from, to time.Time) (count int) {
	for n := range l.config.Stock.Leaving {
		if at := l.deadline(l.parcels.stocked(n)); at >= from.Unix() && at < to.Unix() {
			count++
		}
	}
	return count
}

// Arrived counts the parcels that were added to the stock. No write may begin meanwhile.
func (l *Ledger) Arrived() int {
	count := -l.config.Stock.Parcels
	for number := range l.parcels.bins {
		count += len(l.parcels.bins[number].all)
	}
	return count
}

// EndHistory checks a whole history, of a parcel that is under way.
func (l *Ledger) EndHistory(r Read, history []*api.Event) {
	now := l.parcels.get(r.target.index)
	// Events that are acknowledged by now can be checked too, if the history has them all.
	known := parcel{digest: r.digest, acked: r.before}
	if len(history) >= now.acked.events() {
		known = now
	}
	var err error
	if len(history) < r.before.events() || len(history) > now.issued().events() {
		err = fmt.Errorf("the history has %d events, not from %d to %d", len(history), r.before.events(), now.issued().events())
	} else {
		err = known.checkEvents(history)
	}
	if err != nil {
		l.findings.Add(WrongRead, "%s: %v", l.Key(r.target), err)
	}
}
