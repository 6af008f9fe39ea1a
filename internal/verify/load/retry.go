package load

import (
	"container/heap"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
	"github.com/parcelwise/waybill/internal/verify/load/meter"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

const (
	maxPlannedRetries = 2 << 20
	maxOpenRetries    = 4096
	// maxRetryShare keeps retries from swamping a light load.
	maxRetryShare = 0.1
	retryGap      = time.Millisecond
)

// Retried counts the retries of old ids by their answers.
type Retried struct {
	// Original counts those that got their first result again.
	Original int64 `json:"original_result"`
	Expired  int64 `json:"expired"`
}

// retries sends a sample of the acknowledged writes again, from another client.
type retries struct {
	r      *run
	client *client.Client
	share  float64
	open   atomic.Int64

	mu      sync.Mutex
	planned retryHeap
	counts  Retried
}

type retry struct {
	due    time.Duration
	write  ledger.Write
	client string
	seq    uint64
	first  span
	digest uint64
}

func newRetries(r *run) *retries {
	share := r.RetryRate / (r.Rate + r.Hot.Rate)
	if len(r.RetryAges) == 0 {
		share = min(share, maxRetryShare)
	}
	return &retries{r: r, share: share}
}

func (rs *retries) dial(ctx context.Context) (err error) {
	rs.client, err = rs.r.dial(ctx, client.Config{Name: "retrier", Direct: true, MaxInFlight: maxOpenRetries})
	return err
}

func (rs *retries) close() {
	if rs.client != nil {
		rs.client.Close()
	}
}

func (rs *retries) answered() Retried {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.counts
}

// expiry is the age from which an id must be rejected.
func (rs *retries) expiry() time.Duration { return rs.r.cluster.window * 12 / 10 }

// offer may plan a retry of an acknowledged write.
func (rs *retries) offer(w ledger.Write, call span, receipt client.Receipt, random *rand.Rand) {
	if random.Float64() >= rs.share {
		return
	}
	due := call.ended + rs.age(random)
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if due < rs.r.Duration && len(rs.planned) < maxPlannedRetries {
		heap.Push(&rs.planned, retry{
			due: due, write: w, client: receipt.ID.Client, seq: receipt.ID.Seq, first: call, digest: ledger.Digest(receipt.Results),
		})
	}
}

func (rs *retries) age(random *rand.Rand) time.Duration {
	if ages := rs.r.RetryAges; len(ages) > 0 {
		return ages[random.IntN(len(ages))]
	}
	if random.IntN(4) == 0 {
		return rs.expiry()
	}
	return time.Duration(random.Float64() * float64(min(rs.r.cluster.window, rs.r.Duration)))
}

// run sends retries as they fall due until measuring ends, and waits for them until ctx does.
func (rs *retries) run(ctx, measuring context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for rs.share > 0 && rs.r.sleepUntil(measuring, rs.r.now()+retryGap) {
		for next, ok := rs.next(); ok; next, ok = rs.next() {
			if rs.open.Load() == maxOpenRetries {
				rs.r.meter.Record(meter.Retries, next.due, meter.Never, false)
				continue
			}
			rs.open.Add(1)
			calls.Go(func() {
				defer rs.open.Add(-1)
				rs.send(ctx, next)
			})
		}
	}
}

func (rs *retries) next() (retry, bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if len(rs.planned) == 0 || rs.planned[0].due > rs.r.now() {
		return retry{}, false
	}
	return heap.Pop(&rs.planned).(retry), true
}

func (rs *retries) send(ctx context.Context, old retry) {
	r := rs.r
	id := client.ID{Client: old.client, Seq: old.seq, Key: r.ledger.Key(old.write.Target)}
	ops, then, began := r.ledger.Ops(old.write), r.ledger.Then(old.write), r.now()
	receipt, err := rs.client.Retry(ctx, client.SavedWrite{ID: id, Ops: ops, Then: then})
	call := span{began, r.now()}
	r.note(trace.Probe, r.zero.Add(began), writeRequest(id, ops, then), answerResponse(receipt, err))
	if errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrNotSent) {
		r.meter.Record(meter.Retries, old.due, meter.Never, false)
		return
	}
	r.meter.Record(meter.Retries, old.due, call.ended-old.due, false)
	if fault := rs.judge(old, call, receipt, err); fault != nil {
		r.findings.Add(ledger.WrongRetry, "%s, write %s %d, retried after %v: %v",
			id.Key, id.Client, id.Seq, (began - old.first.ended).Round(time.Millisecond), fault)
	}
}

// judge gives the cluster the benefit of the doubt about the id's age: from the
// end of the first call to the start of this one at least, and the reverse at most.
func (rs *retries) judge(old retry, call span, receipt client.Receipt, err error) error {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	switch expired := errors.Is(err, client.ErrExpired); {
	case expired && rs.r.inWindow(call.ended-old.first.began):
		return errors.New("it expired inside the window")
	case expired:
		rs.counts.Expired++
	case err != nil:
		return err
	case ledger.Digest(receipt.Results) != old.digest:
		return errors.New("the results differ from the first")
	case call.began-old.first.ended >= rs.expiry():
		return errors.New("it has not expired after 1.2 windows")
	default:
		rs.counts.Original++
	}
	return nil
}

// retryHeap keeps the earliest retry first.
type retryHeap []retry

func (h retryHeap) Len() int           { return len(h) }
func (h retryHeap) Less(i, j int) bool { return h[i].due < h[j].due }
func (h retryHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *retryHeap) Push(x any)        { *h = append(*h, x.(retry)) }

func (h *retryHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
