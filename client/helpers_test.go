package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
)

func onFake(t *testing.T, test func(*testing.T, *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFakeCluster(t)) })
}

func inBothStyles(t *testing.T, test func(*testing.T, *fakeCluster, Config)) {
	for name, direct := range map[string]bool{"scanner": false, "hub": true} {
		t.Run(name, func(t *testing.T) {
			onFake(t, func(t *testing.T, f *fakeCluster) { test(t, f, Config{Direct: direct}) })
		})
	}
}

// keyOn returns a key of the given shard, which at first node shard%3 owns.
func keyOn(shard uint32) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("parcel/", i); api.ShardOf(key, fakeShards) == shard {
			return key
		}
	}
}

var key = keyOn(0)

func (f *fakeCluster) history(key string) (events []string) {
	f.with(func() { events = slices.Clone(f.events[key]) })
	return events
}

// count sums one of the nodes' counters.
func (f *fakeCluster) count(of func(*fakeNode) int) (sum int) {
	f.with(func() {
		for _, n := range f.nodes {
			sum += of(n)
		}
	})
	return sum
}

func writes(n *fakeNode) int      { return n.writes }
func forwards(n *fakeNode) int    { return n.forwards }
func dials(n *fakeNode) int       { return n.dials }
func pings(n *fakeNode) int       { return n.pings }
func connections(n *fakeNode) int { return len(n.conns) }

// refuse makes every node refuse the writes that match.
func (f *fakeCluster) refuse(cause api.Cause, match func(*fakeNode, *api.WriteRequest) bool) {
	f.with(func() {
		f.answer = func(n *fakeNode, r *api.Request) *api.Response {
			if r.GetWrite() != nil && match(n, r.GetWrite()) {
				return refusal(cause)
			}
			return nil
		}
	})
}

func eventOf(w *api.WriteRequest) string {
	if len(w.GetOps()) == 0 {
		return ""
	}
	return w.Ops[0].GetAppend().GetEvent()
}

// testTap records writes, and drops what its rules say.
type testTap struct {
	mu        sync.Mutex
	sent      []*api.WriteRequest
	events    map[uint64]string // by tag
	lostOut   map[string]int    // by event: how many more requests to drop
	lostBack  map[string]int    // and responses
	lastLink  Link
	responses int
}

const always = 1 << 30

func newTap() *testTap {
	return &testTap{events: map[uint64]string{}, lostOut: map[string]int{}, lostBack: map[string]int{}}
}

func (p *testTap) lose(event string, requests, responses int) *testTap {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lostOut[event], p.lostBack[event] = requests, responses
	return p
}

func (p *testTap) Request(link Link, r *api.Request) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastLink = link
	if w := r.GetWrite(); w != nil {
		p.sent, p.events[r.Tag] = append(p.sent, proto.CloneOf(w)), eventOf(w)
		p.lostOut[eventOf(w)]--
		return p.lostOut[eventOf(w)] < 0
	}
	return true
}

func (p *testTap) Response(_ Link, r *api.Response) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.responses++
	event := p.events[r.Tag]
	p.lostBack[event]--
	return p.lostBack[event] < 0
}

// link returns the connection that was used last.
func (p *testTap) link() Link {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lastLink
}

// attempts returns what was sent of one write, dropped or not.
func (p *testTap) attempts(event string) []*api.WriteRequest {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.sent), func(w *api.WriteRequest) bool { return eventOf(w) != event })
}

// future is an asynchronous write.
type future struct {
	done    chan struct{}
	receipt Receipt
	err     error
	began   time.Time
	took    time.Duration
}

func newFuture() *future { return &future{done: make(chan struct{}), began: time.Now()} }

func (w *future) finish(receipt Receipt, err error) {
	w.receipt, w.err, w.took = receipt, err, time.Since(w.began)
	close(w.done)
}

func issue(ctx context.Context, c *Client, key, event string) *future {
	w := newFuture()
	if err := c.WriteAsync(ctx, key, []Op{Append("log", event)}, w.finish); err != nil {
		w.finish(Receipt{}, err)
	}
	return w
}

func (w *future) wait(t *testing.T) error {
	t.Helper()
	select {
	case <-w.done:
	case <-time.After(25 * time.Second): // Less than a refresh, which would hide a missed wake-up.
		t.Fatal("a write never ended")
	}
	return w.err
}

func (w *future) applied(t *testing.T) *future {
	t.Helper()
	require.NoError(t, w.wait(t))
	return w
}

func (w *future) saved(t *testing.T) SavedWrite {
	t.Helper()
	requireOnly(t, w.wait(t), ErrUnknown)
	unknown, _ := errors.AsType[*UnknownError](w.err)
	return unknown.Write
}

// requireOnly checks that err matches want, and no other outcome.
func requireOnly(t *testing.T, err, want error) {
	t.Helper()
	for _, outcome := range []error{ErrNotApplied, ErrExpired, ErrInvalid, ErrUnknown, ErrNotSent} {
		require.Equal(t, outcome == want, errors.Is(err, outcome), "is %q %q?", err, outcome)
	}
}

func requireCause(t *testing.T, err error, want api.Cause) {
	t.Helper()
	var refusal *RefusedError
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, want, refusal.Cause)
}

func within(t *testing.T, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	return ctx
}
