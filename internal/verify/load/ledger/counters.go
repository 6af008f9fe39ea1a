package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// maxAmount bounds an add. Every amount is positive, so totals only rise.
const maxAmount = 100

// counter has many open writes at once, so no single total is known in advance.
// But an add of a that returns t claims the span from t-a to t, and the spans
// must cover 0 to the final total with no gap and no overlap. chain adds up
// scramble(t) - scramble(t-a), and all but scramble(final) then cancels out.
// That holds in any order of answers, and across processes.
type counter struct {
	// issued sums the adds that may have applied, and acked those known to have.
	issued, acked atomic.Int64
	// highest is the highest total in any answer so far.
	highest atomic.Int64
	chain   atomic.Uint64
}

type counters struct {
	// keys and all list the standard counters, and then the hot ones.
	keys []string
	all  []counter
	// weights holds the running sum of the standard counters' Zipf weights.
	weights []float64
	// shared is set if other processes add to these counters too.
	shared bool
}

func newCounters(config Config) *counters {
	cs := &counters{shared: config.Parts > 1}
	var sum float64
	for i := range config.Counters {
		sum += math.Pow(float64(i+1), -config.Skew)
		cs.weights = append(cs.weights, sum)
		cs.keys = append(cs.keys, config.Prefix+"/counter/"+strconv.Itoa(i))
	}
	hotShard := api.ShardOf(HotKey(config.Prefix), config.Shards)
	for i := 0; len(cs.keys) < config.Counters+config.HotCounters; i++ {
		if key := hotKey(config.Prefix, i); api.ShardOf(key, config.Shards) == hotShard {
			cs.keys = append(cs.keys, key)
		}
	}
	cs.all = make([]counter, len(cs.keys))
	return cs
}

// HotKey returns the key of the first hot counter. The others share its shard.
func HotKey(prefix string) string { return hotKey(prefix, 0) }

func hotKey(prefix string, i int) string { return prefix + "/hot/" + strconv.Itoa(i) }

func (cs *counters) pick(kind Kind, random *rand.Rand) Target {
	standard := len(cs.weights)
	if kind == Hot {
		return Target{index: uint32(standard + random.IntN(len(cs.all)-standard))}
	}
	index, _ := slices.BinarySearch(cs.weights, random.Float64()*cs.weights[standard-1])
	return Target{index: uint32(index)}
}

func (cs *counters) begin(kind Kind, random *rand.Rand) Write {
	w := Write{Target: cs.pick(kind, random), kind: kind, amount: 1 + random.Int64N(maxAmount)}
	c := &cs.all[w.Target.index]
	c.issued.Add(w.amount)
	w.floor = c.highest.Load()
	return w
}

func (cs *counters) applied(w Write, results []*api.Result) error {
	c := &cs.all[w.Target.index]
	c.acked.Add(w.amount)
	if len(results) != 1 {
		return fmt.Errorf("%d results for 1 operation", len(results))
	}
	total := results[0].GetTotal()
	c.chain.Add(scramble(uint64(total)) - scramble(uint64(total-w.amount)))
	return cs.observe(c, total, w.floor+w.amount)
}

func (cs *counters) read(r Read, total int64) error {
	if r.stale {
		return cs.check(&cs.all[r.target.index], total, r.floor)
	}
	return cs.observe(&cs.all[r.target.index], total, r.floor)
}

func (cs *counters) check(c *counter, total, least int64) error {
	if total < least {
		return fmt.Errorf("the total is %d, but earlier answers make it at least %d", total, least)
	}
	if issued := c.issued.Load(); total > issued && !cs.shared {
		return fmt.Errorf("the total is %d, but only %d was sent", total, issued)
	}
	return nil
}

// observe checks a total from an answer, and makes it the floor of later requests.
func (cs *counters) observe(c *counter, total, least int64) error {
	if err := cs.check(c, total, least); err != nil {
		return err
	}
	for {
		highest := c.highest.Load()
		if total <= highest || c.highest.CompareAndSwap(highest, total) {
			return nil
		}
	}
}

// Order checks that one client's adds to a counter apply in issue order. It
// remembers a few recent adds. It is not safe for concurrent use.
type Order struct {
	recent [16]add
}

type add struct {
	target Target
	id     client.ID
	issued time.Duration
	total  int64
}

// precedes goes by seq only within an identity. When cluster time goes back, a client takes a new one, with lower seqs.
func (a *add) precedes(b *add) bool {
	if a.id.Client == b.id.Client {
		return a.id.Seq < b.id.Seq
	}
	return a.issued < b.issued
}

// CheckOrder compares an applied write with the client's last on the same counter.
func (l *Ledger) CheckOrder(o *Order, w Write, id client.ID, issued time.Duration, results []*api.Result) {
	if w.Target.parcel || len(results) != 1 {
		return
	}
	this := add{target: w.Target, id: id, issued: issued, total: results[0].GetTotal()}
	last := &o.recent[int(w.Target.index)%len(o.recent)]
	if last.id.Seq != 0 && last.target == this.target && last.precedes(&this) != (last.total < this.total) {
		l.findings.Add(WrongOrder, "%s: write %s %d left %d, and write %s %d left %d",
			id.Key, last.id.Client, last.id.Seq, last.total, id.Client, id.Seq, this.total)
	}
	*last = this
}
