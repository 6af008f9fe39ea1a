package ledger

import (
	"fmt"
	"iter"
	"sync/atomic"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// allDrivers is how many a whole run has.
const allDrivers = 5000

// Driver is a record that only follow-ups write. Each brings one payment, and an event that names its parcel.
type Driver struct {
	Key string
	// issued sums the payments that may have applied, and acked those known to have.
	issued, acked takings
}

type takings struct{ cents, payments atomic.Int64 }

func (t *takings) add(cents, payments int64) {
	t.cents.Add(cents)
	t.payments.Add(payments)
}

// Owed returns how many payments the driver is sure to get.
func (d *Driver) Owed() uint64 { return uint64(d.acked.payments.Load()) }

type drivers []Driver

func newDrivers(config Config) drivers {
	if !config.FollowUps {
		return nil
	}
	all := make(drivers, max(1, allDrivers/config.Parts))
	for i := range all {
		all[i].Key = fmt.Sprintf("%s/driver/%d-%d", config.Prefix, config.Part, i)
	}
	return all
}

// DriverOf returns the one that w has a follow-up for, or nil.
func (l *Ledger) DriverOf(w Write) *Driver {
	if w.kind != Cash || l.drivers == nil {
		return nil
	}
	return &l.drivers[scramble(uint64(w.Target.index))%uint64(len(l.drivers))]
}

// Then returns w's follow-ups, the same each time.
func (l *Ledger) Then(w Write) []client.FollowUp {
	d := l.DriverOf(w)
	if d == nil {
		return nil
	}
	return []client.FollowUp{client.Then(d.Key, client.Add(FieldCash, w.amount), client.Append(FieldHistory, l.Key(w.Target)))}
}

// Drivers returns this part's.
func (l *Ledger) Drivers() iter.Seq[*Driver] {
	return func(yield func(*Driver) bool) {
		for i := range l.drivers {
			if !yield(&l.drivers[i]) {
				return
			}
		}
	}
}

// StoredDriver checks that money is conserved, in a record that was read after the last follow-up had time to land.
func (l *Ledger) StoredDriver(d *Driver, record *api.Record) {
	cents, payments := record.GetCounters()[FieldCash], int64(record.GetHistories()[FieldHistory])
	between := func(n int64, least, most *atomic.Int64) bool { return least.Load() <= n && n <= most.Load() }
	if !between(cents, &d.acked.cents, &d.issued.cents) || !between(payments, &d.acked.payments, &d.issued.payments) {
		l.findings.Add(WrongStored, "%s holds %d cents from %d payments, but %d from %d were acknowledged, and %d payments are in doubt",
			d.Key, cents, payments, d.acked.cents.Load(), d.Owed(), d.issued.payments.Load()-d.acked.payments.Load())
	}
}
