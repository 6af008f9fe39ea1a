package catalog

// Founding. The first founder on the list calls the roll. Only if every founder
// says, twice and from the same disk, that it has never had a map, does it make
// one. Saving that map is the moment of founding; the others then fetch it.
//
// A crash before the save leaves nothing behind, and one after it loses
// nothing. If the first founder loses its disk, either another founder has the
// map and says so, or nobody ever acted on it.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/placement"
)

// foundingPause lies between the two roll calls. It gives nodes that joined
// later, which no founder's flags name, time to speak up.
const foundingPause = 3 * reminderEvery

// hello is what a node says of itself before it has a map.
type hello struct {
	Name, Zone string
	Disk       cluster.DiskID
	Ticket     string
	Settings   cluster.Settings
	// Founders is a digest of its --founders.
	Founders string
	// Used is true if the node has, or shows signs of having had, a map.
	Used, HasMap bool
}

// serveHello answers a question (GET) or a roll call (POST). To say "no map" at
// a roll call is a promise: any map that is already on its way here is dropped.
func (c *Catalog) serveHello(w http.ResponseWriter, r *http.Request) {
	c.mu.Lock()
	if r.Method == http.MethodPost {
		c.mu.rollCalls++
	}
	h := c.hello()
	c.mu.Unlock()
	_ = json.NewEncoder(w).Encode(h)
}

func (c *Catalog) hello() hello {
	hasMap := c.State() != nil
	return hello{
		Name: c.cfg.Name, Zone: c.cfg.Zone, Disk: c.cfg.Disk, Ticket: c.seat.ticket,
		Settings: c.cfg.Settings,
		Founders: fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, c.cfg.Founders))),
		Used:     hasMap || c.lostMap || c.seat.used,
		HasMap:   hasMap,
	}
}

// checkSettings refuses to run a founder whose flags differ from those of whose.
func (c *Catalog) checkSettings(theirs cluster.Settings, whose string) error {
	if c.cfg.Join == "" && theirs != c.cfg.Settings {
		return refusal{fmt.Errorf("%s has %s, but %s was given %s", whose, flags(theirs), c.cfg.Name, flags(c.cfg.Settings))}
	}
	return nil
}

// checkFounder makes sure that another founder was given the same flags.
func (c *Catalog) checkFounder(f Founder, h hello) error {
	if h.Name != f.Name {
		return refusal{fmt.Errorf("--founders puts %s at %s, but %s is there", f.Name, f.Addr, h.Name)}
	}
	if h.Founders != c.hello().Founders {
		return refusal{fmt.Errorf("%s and %s were given different --founders: the lists must be the same, in the same order", f.Name, c.cfg.Name)}
	}
	return c.checkSettings(h.Settings, f.Name)
}

// tryFounding returns the first map of a new cluster, or the map of the
// cluster that turns out to exist.
func (c *Catalog) tryFounding(ctx context.Context) (*State, error) {
	var rolls [2][]hello
	for i := range rolls {
		if i > 0 && sleep.For(ctx, foundingPause) != nil {
			return nil, ctx.Err()
		}
		var err error
		rolls[i], err = c.callRoll(ctx)
		if at := slices.IndexFunc(rolls[i], func(h hello) bool { return h.HasMap }); at >= 0 {
			return c.fetch(ctx, c.cfg.Founders[at].Addr, 0, 0)
		}
		if s := c.askCaller(ctx); s != nil {
			return s, nil
		}
		if err != nil {
			// Not a refusal here: the founder with the odd flags stops, and this one waits.
			return nil, fmt.Errorf("every founder must answer: %v", err)
		}
	}
	if !slices.Equal(rolls[0], rolls[1]) {
		return nil, fmt.Errorf("a founder restarted during the roll call")
	}
	return c.firstState(rolls[0]), nil
}

// callRoll returns the answers that it got, and an error unless all are there
// and allow a founding.
func (c *Catalog) callRoll(ctx context.Context) ([]hello, error) {
	roll := make([]hello, len(c.cfg.Founders))
	var calls errgroup.Group
	calls.SetLimit(64)
	for i, f := range c.cfg.Founders {
		calls.Go(func() error {
			if err := c.callJSON(ctx, http.MethodPost, f.Addr, "/catalog/hello", &roll[i]); err != nil {
				return fmt.Errorf("%s: %w", f.Name, err)
			}
			if roll[i].Used {
				return fmt.Errorf("%s has been in a cluster, so no new one is founded", f.Name)
			}
			return c.checkFounder(f, roll[i])
		})
	}
	return roll, calls.Wait()
}

func (c *Catalog) firstState(roll []hello) *State {
	s := &State{Map: cluster.Map{ID: rand.Text(), Revision: 1, Settings: c.cfg.Settings}}
	for i, h := range roll {
		s.LastNode++
		addr := c.cfg.Founders[i].Addr
		s.Nodes = append(s.Nodes, cluster.Node{
			ID: s.LastNode, Name: h.Name, Zone: h.Zone, FoundingDisk: h.Disk,
			ClientAddr: addr, PeerAddr: withPort(addr, peerPort),
		})
	}
	s.Founding = placement.Found(s.Nodes, s.Shards, s.Replicas)
	for _, nodes := range s.Founding {
		s.Placements = append(s.Placements, cluster.Placement{Nodes: nodes})
	}

	s.Seats = placement.Seats(s.Nodes, nil, placement.SeatCount(s.Replicas))
	s.Charter = Charter{ID: rand.Text(), Revision: s.Revision}
	var peers []string
	for _, id := range s.Seats {
		node, _ := s.Node(id)
		peers = append(peers, node.Name+"="+c.net.url(node.ClientAddr, etcdPeerPort))
		s.Charter.Tickets = append(s.Charter.Tickets, roll[id-1].Ticket)
	}
	s.Charter.Peers = strings.Join(peers, ",")
	return s.seal()
}

// reminderEvery is how soon a reminder is repeated while nobody takes it.
const reminderEvery = 100 * time.Millisecond

// remindFirstFounder runs on the first few nodes that joined. They keep a
// request open to the first founder, so that even if every founder comes back
// empty, it hears of this cluster before it founds another.
func (c *Catalog) remindFirstFounder() {
	const reminders = 3
	for c.ctx.Err() == nil {
		s, newer := c.Watch()
		joined := slices.DeleteFunc(slices.Clone(s.Nodes), func(n cluster.Node) bool { return n.FoundingDisk != 0 })
		joined = joined[:min(len(joined), reminders)]
		first, ok := s.Node(1)
		if ok && slices.ContainsFunc(joined, func(n cluster.Node) bool { return n.Name == c.cfg.Name }) {
			_ = c.pull(first.ClientAddr)
			_ = sleep.For(c.ctx, reminderEvery)
			continue
		}
		select {
		case <-newer:
		case <-c.ctx.Done():
		}
	}
}
