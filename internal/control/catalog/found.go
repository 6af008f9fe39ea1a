package catalog

// Founding is an operator's act. No node can tell a new cluster from one that has
// lost its disks, so none founds one by itself.
//
// Asked to, the first founder on the list calls the roll. Only if every founder says,
// twice and from the same process, that it shows no sign of an earlier cluster, does it
// make a map. Saving that map is the moment of founding; the others then fetch it.
//
// A crash before the save leaves nothing behind, and one after it loses
// nothing. If the first founder loses its disk, either another founder has the
// map and says so, or nobody ever acted on it.

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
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

// hello is what a node says of itself before it takes part in a cluster.
type hello struct {
	Name, Zone string
	// Addr is its --advertise.
	Addr     string
	Disk     cluster.DiskID
	Process  string
	Ticket   string
	Settings cluster.Settings
	// Founders is a digest of its --founders.
	Founders string
	// Used is true if the node has, or shows signs of having had, a map.
	Used bool
	// Cluster, Charter, Revision and Series are those of its map, if it has one.
	Cluster  string
	Charter  string
	Revision uint64
	Series   uint64
	// Digest is true if that map has no series, and so Series is its digest.
	Digest bool
	// Displaced is true if that map has it at another address, and Vacated if nobody runs there.
	Displaced, Vacated bool
	// Started is true once it has its place in that map.
	Started bool
	// Stranded is as in stranded.go.
	Stranded bool
	// MemberHas is the revision that its member's files should have, or 0 if it has no sound ones.
	MemberHas  uint64
	MemberRuns bool
	// MemberRemembers is true if those files can't have gone back, or have been part of a catalog that worked since they may have.
	MemberRemembers bool
	// Absences is as in rollcall.go.
	Absences *Absences `json:",omitempty"`
	// proven is true in the first of those cases. It is not sent, but read from the disk that the answer shows.
	proven bool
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
	c.showDisk(w)
	_ = json.NewEncoder(w).Encode(h)
}

func (c *Catalog) greet(ctx context.Context, addr string) (h hello, _ error) {
	err := c.callJSON(ctx, http.MethodGet, addr, "/catalog/hello", &h)
	return h, err
}

func (c *Catalog) hello() hello {
	h := hello{
		Name: c.cfg.Name, Zone: c.cfg.Zone, Addr: c.cfg.Advertise, Disk: c.cfg.Disk, Process: c.process, Ticket: c.seat.ticket,
		Settings: c.cfg.Settings, Founders: c.foundersDigest(),
		Used: c.used(), Displaced: c.Displaced(), Vacated: c.vacated.Load(), Started: c.started.Load(),
	}
	if s := c.State(); s != nil {
		h.Cluster, h.Charter, h.Revision, h.Series = s.ID, s.Charter.ID, s.Revision, s.stamp().Series
		h.Digest, h.Stranded = s.Series == 0, c.IsStranded(s)
		h.Absences = c.absencesToTell(s)
		if !c.seat.empty.Load() {
			h.MemberHas, h.MemberRuns = c.seat.has.Load(), c.seat.runs.Load()
			h.proven = c.cfg.Disks != nil && !c.startedUnproven()
			h.MemberRemembers = c.cfg.Disks != nil && (h.proven || c.seat.readAt.Load() != nil)
		}
	}
	return h
}

func (c *Catalog) foundersDigest() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, c.cfg.Founders)))
}

func (c *Catalog) used() bool {
	return c.State() != nil || c.lostMap || c.seat.used || c.cfg.Cluster != "" || c.cfg.SetAside
}

// checkSettings refuses to run a founder whose flags differ from its cluster's settings in what can never change.
func (c *Catalog) checkSettings(s cluster.Settings) error {
	if given := c.cfg.Settings; c.cfg.Join == "" && (s.Shards != given.Shards || s.Window != given.Window) {
		return refusal{fmt.Errorf("the cluster has --shards %d --window %v, but %s was given --shards %d --window %v",
			s.Shards, s.Window, c.cfg.Name, given.Shards, given.Window)}
	}
	return nil
}

var errOtherSettings = errors.New("the founders differ in their settings")

// checkFounder makes sure that another founder was given the same flags.
func (c *Catalog) checkFounder(f Founder, h hello) error {
	if h.Name != f.Name {
		return fmt.Errorf("--founders puts %s at %s, but %s is there", f.Name, f.Addr, h.Name)
	}
	if h.Founders != c.foundersDigest() {
		return fmt.Errorf("%s and %s were given different --founders: the lists must be the same, in the same order", f.Name, c.cfg.Name)
	}
	if !h.Used && h.Settings != c.cfg.Settings {
		return refusal{fmt.Errorf("%w: %s has %s, but %s was given %s", errOtherSettings, f.Name, flags(h.Settings), c.cfg.Name, flags(c.cfg.Settings))}
	}
	return nil
}

// checkSpelling is for before a founder's address goes into the map. A node that is listed under another one takes itself for moved.
func checkSpelling(f Founder, h hello) error {
	if h.Addr != f.Addr {
		return fmt.Errorf("--founders puts %s at %s, but it calls itself %s: give it --advertise %[2]s, or spell --founders as it does", f.Name, f.Addr, h.Addr)
	}
	return nil
}

// Founding is the result of Found.
type Founding struct {
	Cluster string `json:"cluster"`
	// New is false if the cluster was there already.
	New bool `json:"new"`
}

// Found founds the cluster of this node's founders, unless there is one. It is safe to call again.
func (c *Catalog) Found(ctx context.Context) (Founding, error) {
	switch s := c.State(); {
	case s != nil:
		return Founding{Cluster: s.ID}, nil
	case c.cfg.Join != "":
		return Founding{}, refusal{fmt.Errorf("%s was started with --join: ask a node that has --founders", c.cfg.Name)}
	case c.cfg.Founders[0].Name == c.cfg.Name:
		return c.foundHere(ctx)
	}
	var answer foundAnswer
	body, err := c.call(ctx, http.MethodPost, c.cfg.Founders[0].Addr, "/catalog/found?founders="+c.foundersDigest())
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	if answer.Refusal != "" {
		err = refusal{errors.New(answer.Refusal)}
	}
	return answer.Founding, err
}

type foundAnswer struct {
	Founding
	Refusal string
}

// serveFound takes a request that another founder has passed on.
func (c *Catalog) serveFound(w http.ResponseWriter, r *http.Request) {
	answer := foundAnswer{Refusal: c.cfg.Name + " was given other --founders: the lists must be the same, in the same order"}
	if r.FormValue("founders") == c.foundersDigest() && c.cfg.Join == "" && c.cfg.Founders[0].Name == c.cfg.Name {
		founding, err := c.foundHere(r.Context())
		switch {
		case err == nil:
			answer = foundAnswer{Founding: founding}
		case Refused(err):
			answer.Refusal = err.Error()
		default:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	_ = json.NewEncoder(w).Encode(answer)
}

func (c *Catalog) foundHere(ctx context.Context) (Founding, error) {
	// A cluster that 1.0.0 founded with such a window must still start, so the flag alone is not refused.
	if err := cluster.CheckWindow(c.cfg.Settings.Window); err != nil {
		return Founding{}, refusal{err}
	}
	c.chartering.Lock()
	defer c.chartering.Unlock()
	var rolls [2][]hello
	// The first call only asks. If it bound them too, an operator who kept asking would keep founders from fetching the map.
	for i, method := range []string{http.MethodGet, http.MethodPost} {
		if i > 0 && sleep.For(ctx, foundingPause) != nil {
			return Founding{}, ctx.Err()
		}
		var err error
		rolls[i], err = c.callRoll(ctx, method)
		if at := slices.IndexFunc(rolls[i], func(h hello) bool { return h.Cluster != "" }); at >= 0 {
			return Founding{Cluster: rolls[i][at].Cluster}, nil
		}
		if o := c.askCaller(ctx); o.State != nil {
			return Founding{Cluster: o.ID}, nil
		}
		if err == nil {
			err = c.checkUnused(rolls[i])
		}
		if err != nil {
			return Founding{}, err
		}
	}
	if !slices.Equal(rolls[0], rolls[1]) {
		return Founding{}, errors.New("a founder restarted during the roll call")
	}

	first := c.firstState(rolls[0])
	if err := first.OwnerZones.CheckOn(first.Nodes); err != nil {
		return Founding{}, refusal{err}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.State(); s != nil {
		return Founding{Cluster: s.ID}, nil
	}
	// A stopped catalog's directory may be another's by now.
	if err := c.ctx.Err(); err != nil {
		return Founding{}, err
	}
	return Founding{Cluster: first.ID, New: true}, c.beginLocked(first)
}

// callRoll returns the founders' answers, and an error unless all are there.
func (c *Catalog) callRoll(ctx context.Context, method string) ([]hello, error) {
	roll := make([]hello, len(c.cfg.Founders))
	var calls errgroup.Group
	calls.SetLimit(64)
	for i, f := range c.cfg.Founders {
		calls.Go(func() error {
			if err := c.callJSON(ctx, method, f.Addr, "/catalog/hello", &roll[i]); err != nil {
				return fmt.Errorf("every founder must answer, and %s does not: %w", f.Name, err)
			}
			return nil
		})
	}
	return roll, calls.Wait()
}

func (c *Catalog) checkUnused(roll []hello) error {
	for i, f := range c.cfg.Founders {
		if roll[i].Used {
			return refusal{fmt.Errorf("%s holds data of an earlier cluster, perhaps its last copy, so no new one is founded. "+
				"Start a node that has that cluster's map. For a new cluster, give every founder another --dir", f.Name)}
		}
		if err := cmp.Or(c.checkFounder(f, roll[i]), checkSpelling(f, roll[i])); err != nil {
			return refusal{err}
		}
	}
	return nil
}

func (c *Catalog) firstState(roll []hello) *State {
	s := &State{Map: cluster.Map{ID: rand.Text(), Revision: 1, Settings: c.cfg.Settings}}
	s.Formats = cluster.Formats{Required: cluster.FoundingFormat(), InUse: cluster.FoundingFormat()}
	for i, h := range roll {
		s.LastNode++
		addr := c.cfg.Founders[i].Addr
		s.Nodes = append(s.Nodes, cluster.Node{
			ID: s.LastNode, Name: h.Name, Zone: h.Zone, FoundingDisk: h.Disk,
			ClientAddr: addr, PeerAddr: withPort(addr, peerPort),
		})
	}
	s.FoundKeepers()
	s.Founding = placement.Found(s.Nodes, s.Settings)
	for _, nodes := range s.Founding {
		s.Placements = append(s.Placements, cluster.Placement{Nodes: nodes})
	}

	s.Seats = placement.Seats(s.Nodes, nil, placement.SeatCount(&s.Map))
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
// empty, it hears of this cluster before it can be told to found another.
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
