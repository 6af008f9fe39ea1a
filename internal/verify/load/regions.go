package load

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
	"github.com/parcelwise/waybill/internal/verify/load/meter"
)

// Regions is a network whose parts lie apart. They are numbered from 0, and named from a.
type Regions interface {
	// Homes returns the regions that the clients are dealt to.
	Homes() []int
	// Dial connects from within a region.
	Dial(ctx context.Context, region int, addr string) (net.Conn, error)
	// Of returns the region of a node's address.
	Of(addr string) int
	// Need returns the round trips of a write from one region to an owner in another.
	Need(from, owner int) time.Duration
	// Away reports whether a request that was due at some time may have met its own region's loss. It then counts as on a bad link.
	Away(region int, due time.Time) bool
}

// RegionName returns a region's letter.
func RegionName(region int) string { return string(rune('a' + region)) }

// Route has the waits of one region's hub servers on clean links, for the shards that a region owned at the start.
type Route struct {
	From  string       `json:"from"`
	Owner string       `json:"owner"`
	Need  meter.Millis `json:"need_ms"`
	// Writes covers the measured seconds.
	Writes meter.Waits  `json:"writes"`
	Series meter.Series `json:"-"`
}

// routes keeps a meter for each of them. It is empty in a run without regions.
type routes struct {
	// owners has each shard's region, and meters is indexed by the client's region and then by that.
	owners []int
	meters map[int][]*meter.Meter
}

// home returns the region of the seat's client.
func (s *seat) home() int {
	homes := s.run.Regions.Homes()
	return homes[s.number%len(homes)]
}

func (s *seat) dialer() dialer {
	if s.run.Regions == nil {
		return nil
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		return s.run.Regions.Dial(ctx, s.home(), addr)
	}
}

func (s *seat) onBadLink(a arrival) bool {
	r := s.run
	return s.bad || r.Regions != nil && r.Regions.Away(s.home(), r.zero.Add(a.due()))
}

// findOwners overhears the map of a hub server.
func (r *run) findOwners(ctx context.Context) error {
	var tap mapTap
	hub, err := r.dial(ctx, client.Config{Name: "surveyor", Direct: true, Tap: &tap})
	if err != nil {
		return err
	}
	hub.Close()
	m, regionOf, count := tap.latest.Load(), map[uint32]int{}, 0
	for _, n := range m.Nodes {
		regionOf[n.Id] = r.Regions.Of(n.Address)
		count = max(count, regionOf[n.Id]+1)
	}
	for _, owner := range m.Owners {
		r.routes.owners = append(r.routes.owners, regionOf[owner])
	}
	r.routes.meters = map[int][]*meter.Meter{}
	for _, home := range r.Regions.Homes() {
		for range count {
			r.routes.meters[home] = append(r.routes.meters[home], meter.New(r.Warmup))
		}
	}
	return nil
}

func (s *seat) recordRoute(a arrival, target ledger.Target, wait time.Duration) {
	if r := s.run; r.Regions != nil && s.crowd.direct {
		owner := r.routes.owners[api.ShardOf(r.ledger.Key(target), r.cluster.shards)]
		r.routes.meters[s.home()][owner].Record(s.group(a), a.due(), wait, false)
	}
}

// collect is Collect for all of the run's meters.
func (r *run) collect() {
	r.meter.Collect(r.now())
	for _, meters := range r.routes.meters {
		for _, m := range meters {
			m.Collect(r.now())
		}
	}
}

func (r *run) sumUpRoutes(result *Result) error {
	for _, home := range slices.Sorted(maps.Keys(r.routes.meters)) {
		for owner, m := range r.routes.meters[home] {
			route := Route{From: RegionName(home), Owner: RegionName(owner), Need: millis(r.Regions.Need(home, owner)), Series: m.Series()}
			sum, err := route.Series.Sum(0, result.Seconds)
			if err != nil {
				return err
			}
			if sum.DropHistograms(); sum.Writes.Count > 0 {
				route.Writes = sum.Writes
				result.Routes = append(result.Routes, route)
			}
		}
	}
	return nil
}

func (r *Result) writeRoutes(out io.Writer) {
	if len(r.Routes) == 0 {
		return
	}
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "hub servers in\towner in\twrites\troutes need\tp50\tp99\tmax\t\n")
	for _, route := range r.Routes {
		w := route.Writes
		fmt.Fprintf(table, "%s\t%s\t%d\t%v\t%v\t%v\t%v\t\n", route.From, route.Owner, w.Count, route.Need, w.P50, w.P99, w.Max)
	}
	table.Flush()
	fmt.Fprintln(out)
}
