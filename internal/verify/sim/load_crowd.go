package sim

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/session"
)

// The standard load, as in bench/benchmarks.md.
const (
	scannerShare                 = 0.12
	hubInFlight, scannerInFlight = 256, 4
	readShare                    = 0.1
	// newKeyShare of the writes start a record. The others go to one of the latest recentKeys.
	newKeyShare, recentKeys = 0.1, 4096
	// One client in badEvery has a bad link.
	badEvery = 10
)

var padding = strings.Repeat("0123456789", 8)

// wait is one write, from when it was due to its final answer.
type wait struct {
	due, done time.Duration
	// ideal is when the ideal queue was done with it.
	ideal time.Duration
	// clean is set if its client's link loses nothing.
	clean bool
	// write is set with done.
	write *write
}

// gather makes the clients.
func (r *loadRun) gather() {
	h, nodes := r.scenario.hardware, r.scenario.nodes
	add := func(to *[]*caller, kind string, count, inFlight int) {
		for i := range count {
			config := session.Config{Name: fmt.Sprint(kind, i), Direct: kind == "hub", MaxInFlight: inFlight}
			*to = append(*to, r.newCaller(config, i%badEvery == badEvery-1 && !r.probing))
		}
	}
	add(&r.hubs, "hub", nodes*h.hubsEach, hubInFlight/h.weight)
	add(&r.scanners, "scanner", nodes*h.scannersEach, scannerInFlight)
}

// arrive issues writes at the run's rate. They are a Poisson stream, and wait for no answer.
func (r *loadRun) arrive() {
	const tick = 500 * time.Microsecond
	for r.credit += r.rate * tick.Seconds(); r.credit > 0; r.credit -= r.dice.ExpFloat64() {
		r.issue()
	}
	r.serveIdeally(tick)
	if !r.over {
		r.after(tick, r.arrive)
	}
}

func (r *loadRun) issue() {
	c := pick(r.dice, r.hubs...)
	if r.dice.chance(scannerShare) {
		c = pick(r.dice, r.scanners...)
	}
	if r.dice.chance(newKeyShare) {
		r.keys = append(r.keys, "p"+strconv.Itoa(len(r.keys)))
	}
	key := pick(r.dice, r.keys[max(0, len(r.keys)-recentKeys):]...)
	if r.scenario.hotShare > 0 && r.dice.chance(r.scenario.hotShare) {
		key = r.keys[0]
	}
	if r.dice.chance(readShare) {
		c.read(key)
	}
	ops := []*api.Op{
		{Op: &api.Op_Append{Append: &api.Append{Field: historyField, Event: padding + strconv.FormatUint(r.dice.Uint64(), 10)}}},
		{Op: &api.Op_Add{Add: &api.Add{Field: counterField, Amount: 1}}},
	}
	call := &session.Call{Owner: len(r.waits)}
	call.Init(session.Write, "", 0, 0, key, ops)
	r.waits = append(r.waits, wait{due: r.now, done: never, clean: !c.bad})
	c.submit(call)
}

// keepFull is the closed loop with which capacity is measured.
func (r *loadRun) keepFull() {
	r.after(time.Millisecond, r.keepFull)
	for len(r.waits)-r.served < r.wanted {
		r.issue()
	}
}
