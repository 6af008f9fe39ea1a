package ledger

import (
	"errors"
	"iter"
	"slices"

	"github.com/parcelwise/waybill/api"
)

// Totals is one part's account of every counter. The parts' accounts add up to
// that of the run, which is then checked with no further reads.
type Totals struct {
	Issued []int64  `json:"issued"`
	Acked  []int64  `json:"acked"`
	Chain  []uint64 `json:"chain"`
	// Stored holds the final totals of the counters that this part read, and 0 for the rest.
	Stored []int64 `json:"stored"`
}

// Totals returns this part's account, with nothing stored yet. No write may end meanwhile.
func (l *Ledger) Totals() *Totals {
	t := &Totals{Stored: make([]int64, len(l.counters.all))}
	for i := range l.counters.all {
		c := &l.counters.all[i]
		t.Issued = append(t.Issued, c.issued.Load())
		t.Acked = append(t.Acked, c.acked.Load())
		t.Chain = append(t.Chain, c.chain.Load())
	}
	return t
}

// Counters returns the counters that this part reads in the end.
func (l *Ledger) Counters() iter.Seq[Target] {
	return func(yield func(Target) bool) {
		for i := l.config.Part; i < len(l.counters.all); i += l.config.Parts {
			if !yield(Target{index: uint32(i)}) {
				return
			}
		}
	}
}

// Store notes a counter's record, read after the last write of every part.
func (t *Totals) Store(counter Target, record *api.Record) {
	t.Stored[counter.index] = record.GetCounters()[FieldTotal]
}

// CheckTotals adds up the accounts of all parts, and checks the stored totals against the sum.
func CheckTotals(parts []*Totals, findings *Findings) error {
	counters := len(parts[0].Stored)
	if slices.ContainsFunc(parts, func(t *Totals) bool { return !t.covers(counters) }) {
		return errors.New("the parts differ in their counters")
	}
	for i := range counters {
		var issued, acked, stored int64
		var chain uint64
		for _, t := range parts {
			issued += t.Issued[i]
			acked += t.Acked[i]
			chain += t.Chain[i]
			stored += t.Stored[i]
		}
		switch {
		case stored < acked || stored > issued:
			findings.Add(WrongStored, "counter %d holds %d, but %d was acknowledged and %d more is in doubt",
				i, stored, acked, issued-acked)
		case issued == acked && chain != scramble(uint64(stored))-scramble(0):
			findings.Add(WrongResult, "counter %d: no order of its adds gives the totals in their answers", i)
		}
	}
	return nil
}

func (t *Totals) covers(counters int) bool {
	return len(t.Issued) == counters && len(t.Acked) == counters && len(t.Chain) == counters && len(t.Stored) == counters
}
