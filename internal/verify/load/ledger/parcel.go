package ledger

import (
	"fmt"
	"slices"

	"github.com/parcelwise/waybill/api"
)

// route lists a parcel's states. Each scan moves it on by one.
var route = [...]string{
	"", "labelled", "picked_up", "at_origin_depot", "at_origin_hub", "in_transit",
	"at_destination_hub", "sorted", "at_delivery_depot", "out_for_delivery", "delivered",
}

// ScansPerParcel is the length of a parcel's life.
const ScansPerParcel = len(route) - 1

// maxPayments keeps a parcel's count of payments within its byte.
const maxPayments = 100

// progress says all that a parcel's record holds, since its states follow
// route and its payments follow from its number.
type progress struct {
	scans, payments uint8
	// bare counts the scans that left no event, which only a fill makes.
	bare uint8
}

func (p progress) events() int { return int(p.scans) - int(p.bare) + int(p.payments) }

func (p progress) after(kind Kind) progress {
	if kind == Scan {
		p.scans++
	} else {
		p.payments++
	}
	return p
}

func (p progress) within(limit progress) bool {
	return p.scans <= limit.scans && p.payments <= limit.payments
}

func (p progress) String() string {
	return fmt.Sprintf("%d scans and %d payments", p.scans, p.payments)
}

// parcel has at most one open write, so each of its answers is known in advance.
type parcel struct {
	// digest covers the acknowledged events, with their ids, in order.
	digest   uint32
	acked    progress
	open     bool
	openKind Kind
}

// issued returns the most that the store can hold.
func (p parcel) issued() progress {
	if p.open {
		return p.acked.after(p.openKind)
	}
	return p.acked
}

// payment returns the amount of a parcel's nth payment, in cents.
func payment(index uint32, nth uint8) int64 {
	return 100 + int64(scramble(uint64(index)<<8|uint64(nth))%9900)
}

func cashAfter(index uint32, payments uint8) (cents int64) {
	for nth := range payments {
		cents += payment(index, nth)
	}
	return cents
}

func (w Write) checkParcelResults(results []*api.Result) error {
	if len(results) != 2 {
		return fmt.Errorf("%d results for 2 operations", len(results))
	}
	after := w.before.after(w.kind)
	if got := results[1].GetPosition(); got != uint64(after.events()) {
		return fmt.Errorf("the position is %d, not %d", got, after.events())
	}
	if w.kind == Scan {
		if got, want := results[0].GetState(), route[after.scans]; got != want {
			return fmt.Errorf("the state is %q, not %q", got, want)
		}
	} else if got, want := results[0].GetTotal(), cashAfter(w.Target.index, after.payments); got != want {
		return fmt.Errorf("the cash is %d, not %d", got, want)
	}
	return nil
}

// checkParcel checks that record shows whole writes, no fewer than least and
// no more than most, and returns how many.
func checkParcel(index uint32, record *api.Record, least, most progress) (progress, error) {
	state, events := record.GetStates()[FieldState], record.GetHistories()[FieldHistory]
	scans := slices.Index(route[:], state)
	if scans < int(most.bare) || events < uint64(scans-int(most.bare)) || events > uint64(most.events()) {
		return progress{}, fmt.Errorf("the state is %q with %d events, after at most %v", state, events, most)
	}
	seen := progress{scans: uint8(scans), payments: uint8(events) + most.bare - uint8(scans), bare: most.bare}
	switch cash, want := record.GetCounters()[FieldCash], cashAfter(index, seen.payments); {
	case !least.within(seen):
		return seen, fmt.Errorf("it shows %v, but %v were acknowledged", seen, least)
	case !seen.within(most):
		return seen, fmt.Errorf("it shows %v, but only %v were sent", seen, most)
	case cash != want:
		return seen, fmt.Errorf("the cash is %d after %v, not %d", cash, seen, want)
	}
	return seen, nil
}

// StoredParcel checks a parcel's record and whole history, read after the last write.
func (l *Ledger) StoredParcel(t Target, record *api.Record, history []*api.Event) {
	if len(history) == 0 && l.mayHaveExpired(t) {
		return
	}
	p := l.parcels.get(t.index)
	seen, err := checkParcel(t.index, record, p.acked, p.issued())
	if err == nil {
		err = p.checkHistory(history, seen)
	}
	if err != nil {
		l.findings.Add(WrongStored, "%s: %v", l.Key(t), err)
	}
}

// checkHistory allows for a write in doubt, which may apply at any moment.
func (p parcel) checkHistory(history []*api.Event, seen progress) error {
	if len(history) < seen.events() || len(history) > p.issued().events() {
		return fmt.Errorf("the history has %d events, and the record says %d", len(history), seen.events())
	}
	return p.checkEvents(history)
}

// checkEvents checks that a history, which is long enough, begins with the acknowledged events.
func (p parcel) checkEvents(history []*api.Event) error {
	var digest uint32
	for i, e := range history[:p.acked.events()] {
		if e.GetPosition() != uint64(i+1) {
			return fmt.Errorf("event %d has position %d", i+1, e.GetPosition())
		}
		digest = extend(digest, hashEvent(e.GetEvent(), e.GetClient(), e.GetSeq()))
	}
	if digest != p.digest {
		return fmt.Errorf("the history differs from the %d acknowledged events in text, id or order", p.acked.events())
	}
	return nil
}
