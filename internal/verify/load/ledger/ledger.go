// Package ledger makes up a load's writes and reads, and knows what their
// answers must be.
//
// It keeps no list of writes. A parcel takes twelve bytes and a counter
// thirty-two, with no pointers, so the garbage collector never looks inside.
package ledger

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/codec"
)

// The fields that the load writes.
const (
	FieldTotal   = "total"
	FieldState   = "state"
	FieldCash    = "cod_cents"
	FieldHistory = "history"
)

// Kind is a kind of write.
type Kind uint8

const (
	// Scan moves a parcel's state and appends an event.
	Scan Kind = iota
	// Count adds to one of the many counters.
	Count
	// Cash adds to a parcel's counter and appends an event.
	Cash
	// Hot adds to a hot counter.
	Hot
)

// Config describes the keys of one run.
type Config struct {
	// Prefix starts every key.
	Prefix string
	// Part of Parts is this process's share of the run. Parcels belong to one
	// part, and counters to all.
	Part, Parts int

	LiveParcels int
	EventSize   int
	Counters    int
	// Skew is the exponent of the counters' Zipf distribution. 0 is uniform.
	Skew float64
	// HotCounters further counters all live in one of Shards shards.
	HotCounters, Shards int
	// FollowUps has cash go on to drivers, who belong to one part.
	FollowUps bool
	// Stock, if set, makes the run an aged one.
	Stock Stock
	// KeepParcels, if set, is how long after its delivery a parcel expires.
	KeepParcels time.Duration
}

// Ledger is safe for concurrent use.
type Ledger struct {
	config   Config
	parcels  *parcels
	counters *counters
	drivers  drivers
	findings *Findings
	delays   delays
	// farewell sets Config.KeepParcels.
	farewell client.Op
}

// New returns an empty ledger that reports wrong answers to findings.
func New(config Config, findings *Findings) *Ledger {
	l := &Ledger{
		config:   config,
		parcels:  newParcels(fmt.Sprintf("%s/parcel/%d-", config.Prefix, config.Part), config.LiveParcels),
		counters: newCounters(config),
		drivers:  newDrivers(config),
		findings: findings,
		delays:   delays{stalls: map[int][]stall{}, putOffs: map[putOff][]Target{}},
		farewell: client.ExpireAfter(config.KeepParcels),
	}
	l.parcels.endAtDelivery = config.KeepParcels > 0
	l.parcels.stock(config.Stock)
	return l
}

// Target is a parcel or a counter.
type Target struct {
	parcel bool
	index  uint32
}

// Key returns the key of t's record.
func (l *Ledger) Key(t Target) string {
	if t.parcel {
		return l.parcels.key(t.index)
	}
	return l.counters.keys[t.index]
}

// Write is all that is needed to send a write, send it again, and judge its answer.
type Write struct {
	Target Target
	kind   Kind
	// before is a parcel's progress ahead of this write.
	before progress
	amount int64
	// floor is a total that the counter had reached before this write began.
	// For a write that sets a time to live it is when that began, in seconds since 1970.
	floor     int64
	eventSeed uint64
}

// Begin makes up a write. It stays in doubt until Applied or NotApplied is called.
func (l *Ledger) Begin(kind Kind, random *rand.Rand) Write {
	if kind == Count || kind == Hot {
		return l.counters.begin(kind, random)
	}
	w := l.parcels.begin(kind, random)
	if l.life(w) > 0 {
		w.floor = time.Now().Unix()
	}
	if d := l.DriverOf(w); d != nil {
		d.issued.add(w.amount, 1)
	}
	return w
}

// Ops returns w's operations, the same each time.
func (l *Ledger) Ops(w Write) []client.Op { return l.OpsIn(new(api.OpList), w) }

// OpsIn is Ops in the memory of list.
func (l *Ledger) OpsIn(list *api.OpList, w Write) []client.Op {
	list.Reset()
	switch w.kind {
	case Scan:
		list.Move(FieldState, route[w.before.scans], route[w.before.scans+1])
	case Cash:
		list.Add(FieldCash, w.amount)
	default:
		list.Add(FieldTotal, w.amount)
	}
	if w.Target.parcel {
		list.Append(FieldHistory, string(l.event(make([]byte, 0, usualEvent), w)))
		if l.aged() {
			list.Copy(renewal)
		} else if l.life(w) > 0 {
			list.Copy(l.farewell)
		}
	}
	return list.Ops()
}

// Applied checks the results of w and enters it in the ledger.
func (l *Ledger) Applied(w Write, id client.ID, results []*api.Result) {
	if d := l.DriverOf(w); d != nil {
		d.acked.add(w.amount, 1)
	}
	var err error
	if w.Target.parcel {
		err = l.checkParcelWrite(w, results)
		l.parcels.applied(w, hashEvent(codec.ViewString(l.event(make([]byte, 0, usualEvent), w)), id.Client, id.Seq))
	} else {
		err = l.counters.applied(w, results)
	}
	if err != nil {
		l.findings.Add(WrongResult, "%s, write %s %d: %v", id.Key, id.Client, id.Seq, err)
	}
}

// NotApplied notes that w has had no effect and never will.
func (l *Ledger) NotApplied(w Write) {
	if d := l.DriverOf(w); d != nil {
		d.issued.add(-w.amount, -1)
	}
	if w.Target.parcel {
		l.parcels.notApplied(w)
	} else {
		l.counters.all[w.Target.index].issued.Add(-w.amount)
	}
}

// Pick returns a record that a write of the given kind might have gone to.
func (l *Ledger) Pick(kind Kind, random *rand.Rand) Target {
	if kind == Scan || kind == Cash {
		if t, ok := l.parcels.pick(random); ok {
			return t
		}
	}
	return l.counters.pick(kind, random)
}

// Read holds what was already acknowledged when a strong read began.
type Read struct {
	stale  bool
	target Target
	before progress
	digest uint32
	floor  int64
	// These are seconds since 1970, if parcels have deadlines.
	began, deadline int64
}

// BeginRead must be called before the read is sent.
func (l *Ledger) BeginRead(t Target) Read {
	if t.parcel {
		p := l.parcels.get(t.index)
		r := Read{target: t, before: p.acked, digest: p.digest}
		if l.hasDeadlines() {
			r.began, r.deadline = time.Now().Unix(), l.deadline(t)
		}
		return r
	}
	return Read{target: t, floor: l.counters.all[t.index].highest.Load()}
}

// Target returns what is read.
func (r Read) Target() Target { return r.target }

// Stale returns the read for one that is sent its max_stale later. What that shows binds no other read.
func (r Read) Stale() Read {
	r.stale = true
	return r
}

// Unbounded returns a stale read of the same target, which need reflect no write.
func (r Read) Unbounded() Read { return Read{target: r.target}.Stale() }

// EndRead checks a read's answer. A nil record stands for "not found".
func (l *Ledger) EndRead(r Read, record *api.Record) {
	var err error
	if r.target.parcel {
		if record == nil && l.deadline(r.target) != 0 && l.mayHaveExpired(r.target) {
			return
		}
		_, err = checkParcel(r.target.index, record, r.before, l.parcels.get(r.target.index).issued())
		err = cmp.Or(err, l.checkDeadline(r, record))
	} else {
		err = l.counters.read(r, record.GetCounters()[FieldTotal])
	}
	if err != nil {
		l.findings.Add(WrongRead, "%s: %v", l.Key(r.target), err)
	}
}
