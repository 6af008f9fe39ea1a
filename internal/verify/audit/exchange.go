package audit

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// micros is a time on the trace's clock, or a span, in microseconds.
type micros int64

const never micros = math.MaxInt64

func at(t time.Time) micros { return micros(t.UnixMicro()) }

func span(d time.Duration) micros { return micros(d.Microseconds()) }

func (m micros) duration() time.Duration { return time.Duration(m) * time.Microsecond }

type exchange = trace.Exchange

// id is a request id. Ids are told apart within one key.
type id struct {
	client string
	seq    uint64
}

// idOf returns the id that a write, cancel or look-up is about.
func idOf(r *api.Request) (id, bool) {
	if w := r.GetWrite(); w != nil {
		return id{w.Client, w.Seq}, true
	}
	if named := cmp.Or(r.GetCancel(), r.GetOutcome()); named != nil {
		return id{named.Client, named.Seq}, true
	}
	return id{}, false
}

// maxStale is 0 for a strong read. A stale one is judged as if it had been sent that much earlier. But it may show a write that
// the owner has yet to apply, so it binds no later read, and has no place in a linear order.
func maxStale(x *exchange) time.Duration {
	return time.Duration(x.Request.MaxStaleMillis()) * time.Millisecond
}

// freshness returns the promise that a read breaks if it misses a write.
func freshness(x *exchange) Promise {
	if maxStale(x) != 0 {
		return StaleReads
	}
	return FreshReads
}

func outcomeOf(x *exchange) api.Outcome { return x.Response.GetAnswer().GetOutcome() }

// settles reports whether an outcome says for good what became of an id.
func settles(o api.Outcome) bool { return o == api.Outcome_APPLIED || o == api.Outcome_NOT_APPLIED }

// faultSpans holds the times at which some fault was on: in order, with no overlaps.
type faultSpans [][2]micros

func spansOf(faults []trace.Fault) faultSpans {
	faults = slices.SortedFunc(slices.Values(faults), byStart)
	var spans faultSpans
	for _, f := range faults {
		if last := len(spans) - 1; last >= 0 && at(f.Start) <= spans[last][1] {
			spans[last][1] = max(spans[last][1], at(f.End))
		} else {
			spans = append(spans, [2]micros{at(f.Start), at(f.End)})
		}
	}
	return spans
}

func byStart(a, b trace.Fault) int { return a.Start.Compare(b.Start) }

func (s faultSpans) touch(from, to micros) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i][1] >= from })
	return i < len(s) && s[i][0] <= to
}

func (s faultSpans) overlap(from, to micros) (total micros) {
	for _, f := range s {
		total += max(0, min(to, f[1])-max(from, f[0]))
	}
	return total
}
