package catalog

// The upgrade to cluster.BaseFormat stops all nodes. A node whose disk is older changes nothing on it
// until it knows that no old program is left to serve, so until then the old program is a way back.
// Nodes that have not answered do no harm if they return: no peer hears an old program,
// which can't read a map that this one has written either, and they are a majority of nothing.

import (
	"context"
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
	"github.com/parcelwise/waybill/internal/transport/peer"
)

const upgradePath = "/catalog/upgrade"

// stage is where a node stands in the upgrade.
type stage struct {
	Name string
	// Cluster and Revision are those of its map, if it has one.
	Cluster  string
	Revision uint64
	// Waits is set while it awaits the upgrade. A node that has a map and does not wait is past it.
	Waits bool
	// Without is its Config.UpgradeWithout, which counts for all.
	Without []string

	// otherProgram stands for an answer in another protocol.
	otherProgram bool
}

func (c *Catalog) serveStage(waits bool) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		own := stage{Name: c.cfg.Name, Waits: waits, Without: c.cfg.UpgradeWithout}
		if s := c.State(); s != nil {
			own.Cluster, own.Revision = s.ID, s.Revision
		}
		_ = json.NewEncoder(w).Encode(own)
	}
}

// WhileAwaitingUpgrade returns all that the peer port may serve during AwaitUpgrade.
func (c *Catalog) WhileAwaitingUpgrade() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+upgradePath, c.serveStage(true))
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "this node waits for the others to be upgraded", http.StatusServiceUnavailable)
	})
	return mux
}

// AwaitUpgrade returns once a node with a map, on a disk of an older format, may go on. It changes nothing.
func (c *Catalog) AwaitUpgrade(ctx context.Context) error {
	s := c.State()
	return c.persist(ctx, func(ctx context.Context) error {
		return s.mayUpgrade(c.cfg.Name, c.cfg.UpgradeWithout, c.askStages(ctx, s))
	})
}

// askStages returns the answers by nodes' names. It asks at the founders' addresses too, as nodes may be moving there.
func (c *Catalog) askStages(ctx context.Context, s *State) map[string]stage {
	places := slices.Clone(c.cfg.Founders)
	for _, n := range s.Nodes {
		if place := (Founder{Name: n.Name, Addr: n.ClientAddr}); !slices.Contains(places, place) {
			places = append(places, place)
		}
	}
	answers := make([]stage, len(places))
	var calls errgroup.Group
	calls.SetLimit(64)
	for i, place := range places {
		calls.Go(func() error {
			if err := c.callJSON(ctx, http.MethodGet, place.Addr, upgradePath, &answers[i]); errors.Is(err, peer.ErrOtherProgram) {
				answers[i] = stage{Name: place.Name, otherProgram: true}
			}
			return nil
		})
	}
	_ = calls.Wait() // Silence is no error here.
	stages := map[string]stage{}
	for _, a := range answers {
		if a.Name != "" && (a.Cluster == s.ID || a.Cluster == "") && !stages[a.Name].otherProgram {
			stages[a.Name] = a
		}
	}
	return stages
}

// mayUpgrade says what the node self still waits for.
func (s *State) mayUpgrade(self string, without []string, stages map[string]stage) error {
	for _, other := range stages {
		if other.Cluster == s.ID && !other.Waits {
			return nil
		}
		without = slices.Concat(without, other.Without)
	}
	var old, silent, later []string
	var absent []cluster.NodeID
	for _, n := range s.Nodes {
		switch other, answered := stages[n.Name]; {
		case n.Name == self:
		case other.otherProgram:
			old = append(old, n.Name)
		case other.Revision > s.Revision:
			later = append(later, n.Name) // It may know of more nodes, so it decides.
		case answered:
		case n.Gone || slices.Contains(without, n.Name):
			absent = append(absent, n.ID)
		default:
			silent = append(silent, n.Name)
		}
	}

	var reasons []string
	note := func(names []string, format string) {
		if len(names) > 0 {
			reasons = append(reasons, fmt.Sprintf(format, strings.Join(names, ", ")))
		}
	}
	note(old, "another version still runs on %s")
	note(silent, "there is no word from %s (for a node that is dead, see --upgrade-without)")
	if len(reasons) == 0 {
		note(later, "a later map is on %s, which may know of more nodes")
	}
	if whole := s.notToBeLeftTo(absent); whole != "" {
		note(s.names(absent), "it can't do without %s, as that is half or more of "+whole)
	}
	if len(reasons) == 0 {
		return nil
	}
	return fmt.Errorf("the upgrade to format %d needs all nodes to be stopped and started with this program, and this node's data is unchanged so far: %s",
		cluster.BaseFormat, strings.Join(reasons, "; "))
}

// notToBeLeftTo names what the absent nodes could run by themselves, or keep the others from running, if anything.
func (s *State) notToBeLeftTo(absent []cluster.NodeID) string {
	half := func(of []cluster.NodeID) bool {
		present := slices.DeleteFunc(slices.Clone(of), func(id cluster.NodeID) bool { return slices.Contains(absent, id) })
		return 2*len(present) <= len(of)
	}
	if len(absent) == 0 {
		return ""
	}
	if shard := slices.IndexFunc(s.Placements, func(p cluster.Placement) bool { return half(p.Nodes) }); shard >= 0 {
		return fmt.Sprint("the replicas of shard ", shard)
	}
	if half(s.Seats) {
		return "the catalog"
	}
	return ""
}

func (s *State) names(ids []cluster.NodeID) (names []string) {
	for _, id := range ids {
		node, _ := s.Node(id)
		names = append(names, node.Name)
	}
	return names
}

var errFinalized = errors.New("another node has finalized the upgrade")

// finalizeUpgrade records the upgrade in the map. Both steps are one here, as every node that
// takes part has the format on its disk already. Nodes use it from their start, and don't wait for this.
func (c *Catalog) finalizeUpgrade() {
	for c.State().Formats.InUse < cluster.BaseFormat {
		if c.MemberWorks() {
			_, err := c.Edit(c.ctx, func(s *State) error {
				if s.Formats.InUse >= cluster.BaseFormat {
					return errFinalized
				}
				s.Formats = s.Formats.AtLeastBase()
				return nil
			})
			if err == nil {
				c.log.Info("finalized the upgrade", "format", cluster.BaseFormat)
			}
		}
		if sleep.For(c.ctx, 200*time.Millisecond) != nil {
			return
		}
	}
}
