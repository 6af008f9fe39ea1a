package load

import (
	"context"
	"fmt"
	"iter"
	"math"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/load/link"
)

const (
	scannerShare    = 0.12
	scannerInFlight = 4

	// A seat's backlog holds backlogTime of its arrivals, which outlasts any
	// failover. All backlogs together stay under maxBacklog, at 8 bytes each.
	backlogTime = 30 * time.Second
	maxBacklog  = 16 << 20
	minBacklog  = 64

	parallelDials = 64
	// spareFiles allows for the clients outside the load, and for logs and traces.
	spareFiles = 200
)

// crowd is this part's share of the scanners, of the hub servers or of the hot writers.
type crowd struct {
	name        string
	direct, hot bool
	seats       []*seat
	// rate counts the crowd's writes and reads a second, and readShare the reads among them.
	rate, readShare float64
	inFlight        int
	backlog         int
}

func (r *run) newCrowds() []*crowd {
	share := scannerShare
	if r.Scanners == 0 {
		share = 0
	} else if r.Hubs == 0 {
		share = 1
	}
	hotCrude := r.Crude
	if r.Hot.Crude {
		hotCrude = 1
	}
	var crowds []*crowd
	add := func(c *crowd, clients int, writeRate, crude float64) {
		r.seat(c, clients, writeRate, crude)
		if c.rate > 0 {
			crowds = append(crowds, c)
		}
	}
	readShare := r.Reads / (1 + r.Reads)
	add(&crowd{name: "scanner", readShare: readShare}, r.Scanners, r.Rate*share, r.Crude)
	add(&crowd{name: "hub", direct: true, readShare: readShare}, r.Hubs, r.Rate*(1-share), r.Crude)
	add(&crowd{name: "hot", direct: r.Hot.Direct, hot: true}, r.Hot.Writers, r.Hot.Rate, hotCrude)
	return crowds
}

// seat gives c this part's share of the clients, and their share of the rate.
func (r *run) seat(c *crowd, clients int, writeRate, crude float64) {
	if clients == 0 {
		return
	}
	first, end := clients*r.Part/r.Parts, clients*(r.Part+1)/r.Parts
	for number := first; number < end; number++ {
		// The offset keeps the crude clients from being just those with bad links.
		c.seats = append(c.seats, &seat{
			run: r, crowd: c, number: number, bad: among(number, r.BadLinks), crude: among(number+number/10, crude),
		})
	}
	each := writeRate / (1 - c.readShare) / float64(clients)
	c.rate = each * float64(len(c.seats))
	c.backlog = max(minBacklog, int(min(each*backlogTime.Seconds(), float64(maxBacklog/(1+len(c.seats))))))
	c.inFlight = scannerInFlight
	if c.direct {
		c.inFlight = r.HubInFlight
	}
}

// among picks an evenly spread share of all numbers.
func among(number int, share float64) bool {
	return math.Floor(float64(number+1)*share) > math.Floor(float64(number)*share)
}

func (r *run) seats() iter.Seq[*seat] {
	return func(yield func(*seat) bool) {
		for _, c := range r.crowds {
			for _, s := range c.seats {
				if !yield(s) {
					return
				}
			}
		}
	}
}

func (r *run) connect(ctx context.Context) error {
	if err := r.checkFileLimit(); err != nil {
		return err
	}
	began, count := time.Now(), 0
	group, dialing := errgroup.WithContext(ctx)
	group.SetLimit(parallelDials)
	for s := range r.seats() {
		s.random = r.random(streamSeats, count)
		count++
		group.Go(func() (err error) {
			s.member, err = s.dial(dialing, s.random.Uint64())
			return err
		})
	}
	group.Go(func() error { return r.retries.dial(dialing) })
	if err := group.Wait(); err != nil {
		return fmt.Errorf("connecting the clients: %w", err)
	}
	r.say("%d clients connected in %.1f s", count, time.Since(began).Seconds())
	return nil
}

func (r *run) checkFileLimit() error {
	need := spareFiles + (1+readers)*len(r.cluster.nodes)
	for _, c := range r.crowds {
		if c.direct {
			need += len(c.seats) * len(r.cluster.nodes)
		} else {
			need += len(c.seats)
		}
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err == nil && uint64(need) > uint64(limit.Cur) {
		return fmt.Errorf("the clients need about %d open files, and the limit is %d: "+
			"raise it, use fewer scanners and hub servers, or split the run into parts", need, limit.Cur)
	}
	return nil
}

func (s *seat) dial(ctx context.Context, seed uint64) (*member, error) {
	r := s.run
	tap := link.New(link.Config{Bad: s.bad, Crude: s.crude, Seed: seed, Findings: r.findings, Trace: r.trace})
	conn, err := r.dial(ctx, client.Config{
		Name: fmt.Sprintf("%s-%d", s.crowd.name, s.number), Direct: s.crowd.direct, Tap: tap, Dialer: s.dialer(),
		MaxInFlight: s.crowd.inFlight, MaxQueued: max(4096, 2*s.crowd.inFlight),
	})
	if err != nil {
		return nil, err
	}
	tap.Start()
	return &member{client: conn, tap: tap}, nil
}

// dial connects a client. The library adds a random suffix to its name, so every name is new.
func (r *run) dial(ctx context.Context, config client.Config) (*client.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	config.Name, config.ReportExpired = r.clientName(config.Name), true // The window is one of the things to check.
	config.Addrs, config.TLS, config.Token = r.addresses(), r.TLS, r.Token
	if r.TLS != nil {
		config.Dialer = r.turns.before(config.Dialer)
	}
	return client.Dial(ctx, config)
}

// addresses lists every node, so that the scanners spread evenly even if only one was named.
func (r *run) addresses() []string {
	if r.Members != nil {
		return r.Members()
	}
	if len(r.Addrs) >= len(r.cluster.nodes) {
		return r.Addrs
	}
	var addrs []string
	for _, node := range r.cluster.nodes {
		addrs = append(addrs, node.Address)
	}
	return addrs
}

func (r *run) disconnect() {
	var group errgroup.Group
	group.SetLimit(parallelDials)
	for s := range r.seats() {
		group.Go(func() error { s.close(); return nil })
	}
	_ = group.Wait() // Nothing fails.
	r.leaving.Wait()
	r.retries.close()
}

// counts sums up the writes, once they have all ended.
func (r *run) counts() (sum Counts) {
	for s := range r.seats() {
		s.mu.Lock()
		sum.add(s.counts)
		s.mu.Unlock()
	}
	return sum
}
