package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/backup/desk"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// piecesAtOnce is how many one worker has. Each holds a part of an image in memory, up to three times over.
const piecesAtOnce = 16

// A crew is the workers of one job, as one of them knows it.
type crew struct {
	job, self string
	ask       func(context.Context, *desk.Request) (desk.Answer, error)
	// changed wakes work.
	changed chan struct{}

	// asking is held for a request, as each must name all that the last one has granted.
	asking sync.Mutex

	mu     sync.Mutex
	holds  map[uint32]desk.Claim
	rounds []uint32
	posted json.RawMessage
	last   desk.Answer
	lastAt time.Time
}

// ownDesk is for a worker that shares its job with no other.
func ownDesk() func(context.Context, *desk.Request) (desk.Answer, error) {
	d := new(desk.Desk)
	return func(_ context.Context, req *desk.Request) (desk.Answer, error) { return d.Serve(req, time.Time{}) }
}

// askDesk goes to the first node that answers.
func (r *remote) askDesk(ctx context.Context, question *desk.Request) (answer desk.Answer, _ error) {
	// All workers must soon agree on which that is.
	err := r.lookEvery(ctx, desk.Lease/4)
	if nodes := slices.Sorted(maps.Keys(r.view().Addrs)); len(nodes) == 0 {
		err = errors.Join(errors.New("no node is ready"), err)
	} else if !isFinal(err) {
		req := request{node: nodes[0], method: "POST", path: feed.DeskPath, query: url.Values{}, body: asJSON(question), patience: timeout.Extract}
		err = r.stream(ctx, req, func(response io.Reader) error { return json.NewDecoder(response).Decode(&answer) })
	}
	if err != nil {
		return answer, fmt.Errorf("sharing out the work: %w", err)
	}
	return answer, nil
}

// join makes this process a worker of a job that has so many pieces, until leave is called.
func join(ctx context.Context, job string, pieces int, ask func(context.Context, *desk.Request) (desk.Answer, error)) (_ *crew, leave func()) {
	c := &crew{job: job, self: rand.Text(), ask: ask, changed: make(chan struct{}, 1), holds: map[uint32]desk.Claim{}, rounds: make([]uint32, pieces)}
	c.lastAt = time.Now()
	present, stop := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for sleep.For(present, desk.Lease/8) == nil {
			_, _ = c.request(present, desk.Request{}) // Whoever asks for more hears of any trouble.
		}
	})
	return c, func() {
		stop()
		renewing.Wait()
		parting, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout.Barrier)
		defer cancel()
		_, _ = c.request(parting, desk.Request{Leaves: true}) // Otherwise the lease runs out.
	}
}

// request completes and makes one, and returns the pieces that it has gained.
func (c *crew) request(ctx context.Context, req desk.Request) ([]desk.Claim, error) {
	c.asking.Lock()
	defer c.asking.Unlock()
	c.mu.Lock()
	req.Job, req.Worker, req.Desk, req.Notice = c.job, c.self, c.last.Desk, c.posted
	req.Holds, req.Rounds = slices.Collect(maps.Values(c.holds)), slices.Clone(c.rounds)
	c.mu.Unlock()
	// A request that was given up could arrive after the one that takes leave, and keep the next run waiting for a lease.
	lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(timeout.Barrier, cancel) })()
	answer, err := c.ask(lasting, &req)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for piece, round := range answer.Rounds {
		c.rounds[piece] = max(c.rounds[piece], round)
	}
	for _, claim := range answer.Granted {
		c.holds[claim.Piece] = claim
	}
	c.last, c.lastAt = answer, time.Now()
	return answer.Granted, nil
}

// release gives a piece back. The desk hears of it with the next request.
func (c *crew) release(claim desk.Claim, done bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.holds, claim.Piece); done {
		c.rounds[claim.Piece] = max(c.rounds[claim.Piece], claim.Round+1)
	}
	c.wake()
}

func (c *crew) wake() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// tally returns how often each piece has been done, and whether some worker has it now.
func (c *crew) tally() (rounds []uint32, taken []bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	taken = make([]bool, len(c.rounds))
	for _, claim := range slices.AppendSeq(slices.Clone(c.last.Others), maps.Values(c.holds)) {
		taken[claim.Piece] = true
	}
	return slices.Clone(c.rounds), taken
}

// likely leaves out the claims that the desk would pass over.
func (c *crew) likely(wants []desk.Claim) []desk.Claim {
	rounds, taken := c.tally()
	asked := map[cluster.NodeID]int{}
	return slices.DeleteFunc(wants, func(claim desk.Claim) bool {
		if taken[claim.Piece] || claim.Round != rounds[claim.Piece] {
			return true
		}
		asked[claim.Node]++
		return asked[claim.Node] > piecesAtOnce
	})
}

func (c *crew) isBusy() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.holds) > 0
}

func (c *crew) answeredAt() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lastAt
}

// lost reports whether another worker has a piece.
func (c *crew) lost(piece uint32) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.last.Others, func(claim desk.Claim) bool { return claim.Piece == piece })
}

// shareOf returns this worker's part of the pieces that use a node.
func (c *crew) shareOf(node cluster.NodeID) float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	count := func(claims []desk.Claim) float64 {
		return float64(len(slices.DeleteFunc(claims, func(claim desk.Claim) bool { return claim.Node != node })))
	}
	own := max(count(slices.Collect(maps.Values(c.holds))), 1)
	return own / (own + count(slices.Clone(c.last.Others)))
}

// post sets the notice for the other workers, or with nil takes it down.
func (c *crew) post(notice json.RawMessage) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.posted = notice
	c.wake()
}

// notice returns another worker's, or nil.
func (c *crew) notice() json.RawMessage {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last.Notice
}

// A shift is a worker's part in a set of pieces.
type shift struct {
	// wanted returns the pieces to ask for, best first. It is called before each request, and its error ends the shift.
	wanted func(context.Context) (claims []desk.Claim, over bool, err error)
	// begin, if set, is called for the pieces that are granted together, before any is done.
	begin func(context.Context, []desk.Claim) error
	// do runs side by side with others. A piece that is not done may be wanted again, but an error ends the shift.
	do func(context.Context, desk.Claim) (done bool, err error)
	// troubled is told why no desk answers, and reports whether to give up.
	troubled func(err error, since time.Duration) bool
}

// afterAnOutage is a shift's troubled, for a verb that is meant to end.
func afterAnOutage(err error, since time.Duration) bool {
	return isFinal(err) || since > timeout.Outage
}

// work returns once the shift is over, and this worker's pieces have ended.
func (c *crew) work(ctx context.Context, s shift) error {
	group, ctx := errgroup.WithContext(ctx)
	places := make(chan struct{}, piecesAtOnce)
	start := func(claim desk.Claim) {
		places <- struct{}{}
		group.Go(func() error {
			done, err := s.do(ctx, claim)
			<-places
			c.release(claim, done)
			return err
		})
	}
	group.Go(func() error {
		for woken := true; ; {
			wants, over, err := s.wanted(ctx)
			if over || err != nil {
				return err
			}
			var granted []desk.Claim
			if req := (desk.Request{Wants: c.likely(wants), Most: cap(places) - len(places)}); woken || len(req.Wants) > 0 && req.Most > 0 {
				granted, err = c.request(ctx, req)
			}
			if err != nil && s.troubled(err, time.Since(c.answeredAt())) {
				return err
			}
			if len(granted) > 0 && s.begin != nil {
				if err := s.begin(ctx, granted); err != nil {
					return err
				}
			}
			for _, claim := range granted {
				start(claim)
			}
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-c.changed:
				woken = true
			case <-time.After(retryPause / 2):
				woken = time.Since(c.answeredAt()) > desk.Lease
			}
		}
	})
	return group.Wait()
}
