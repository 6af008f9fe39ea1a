package admin

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// Health is the worst that is true of a cluster.
type Health string

// A cluster is Degraded if every shard serves, but something is down or not ready.
const (
	Healthy     Health = "healthy"
	Degraded    Health = "degraded"
	Unavailable Health = "unavailable"
)

// Status sums up the cluster.
type Status struct {
	Health Health `json:"health"`
	// Problems says in words why it is not Healthy.
	Problems []string `json:"problems,omitempty"`
	// Waits is the one of them that says whom replicas in doubt wait for, and which nodes ignore each other.
	Waits string `json:"waits,omitempty"`

	// Slow has the nodes that have given their shards away, and why. That leaves the cluster Healthy, as it mends by itself.
	Slow map[string]string `json:"slow,omitempty"`
	// WantMemory has the nodes whose filters and indexes do not fit, with a budget that would do. That too leaves it Healthy, as the cure is a restart.
	WantMemory map[string]uint64 `json:"want_memory,omitempty"`
	// Harmed counts, by node, the copies that lack events and serve on. It is Healthy, or the upgrade that mends them could not go on.
	Harmed map[string]int `json:"harmed,omitempty"`
	// OnOneZone has, by zone, the shards that its loss would stop, though they could be placed better. Nothing is down, so it is still Healthy.
	OnOneZone map[string][]int `json:"on_one_zone,omitempty"`

	Cluster      string        `json:"cluster"`
	Revision     uint64        `json:"revision"`
	Replicas     int           `json:"replicas"`
	Window       string        `json:"window"`
	KeepOutcomes string        `json:"keep_outcomes"`
	OwnerZones   cluster.Zones `json:"owner_zones,omitempty"`
	// Format is in use, and Readable the newest that every node that is up reads.
	Format   cluster.Format `json:"format"`
	Readable cluster.Format `json:"readable"`
	// Required is above Format if finalizing has stopped halfway. No program that lacks it starts any more.
	Required cluster.Format `json:"required"`

	Nodes      int `json:"nodes"`
	NodesUp    int `json:"nodes_up"`
	NodesReady int `json:"nodes_ready"`
	// NodesSearching have yet to search all of their stores for damage.
	NodesSearching int `json:"nodes_searching,omitempty"`

	Shards int `json:"shards"`
	// ShardsOwned have an owner that serves, and a majority of replicas that count.
	ShardsOwned int `json:"shards_owned"`
	// ShardsFenced have an owner that does not serve yet, after a restore or a recovery.
	ShardsFenced int `json:"shards_fenced,omitempty"`
	// ShardsMoving have an owner, and have not reached their placement.
	ShardsMoving int `json:"shards_moving"`
	// ShardsLent have another owner than the one that they prefer.
	ShardsLent int `json:"shards_lent"`
	// ShardsDegraded have an owner, and fewer replicas that count than they should.
	ShardsDegraded int     `json:"shards_degraded"`
	Load           float64 `json:"load"`

	// Copies has the nodes that shards are being copied to.
	Copies map[string]cluster.Copies `json:"copies,omitempty"`

	// FollowUps are those of the shards that are owned.
	FollowUps cluster.FollowUps `json:"follow_ups"`

	// LongLog has the largest size and the shortest reach among the nodes with replicas. KeepLog is the reach that is wanted.
	LongLog cluster.LongLog `json:"long_log"`
	KeepLog string          `json:"keep_log"`

	Catalog CatalogStatus `json:"catalog"`
	Keepers KeepersStatus `json:"keepers,omitzero"`

	// TrustsDisks is true while that setting is on.
	TrustsDisks bool `json:"trusts_disks,omitempty"`

	// Restoring is true from when a restore begins until its fence has passed.
	Restoring bool `json:"restoring,omitempty"`
	// Retired is true if an operator has closed the cluster.
	Retired bool `json:"retired,omitempty"`
	// LastCut is the cluster time of the latest backup, to within half a minute.
	LastCut uint64 `json:"last_cut,omitempty"`
}

// CatalogStatus says whether the map can be edited.
type CatalogStatus struct {
	Up bool `json:"up"`
	// Starting is true if members are missing only because they have not had the time.
	Starting bool `json:"starting,omitempty"`
	// Seats should each run a member, Voters do, and the rest are Down.
	Seats    []string `json:"seats"`
	Voters   []string `json:"voters"`
	Down     []string `json:"down,omitempty"`
	Balancer string   `json:"balancer,omitempty"`
	// Lacking counts the seats that no node has.
	Lacking int `json:"lacking,omitempty"`
	// Stranded is true if the node that was asked stopped as it began a new catalog.
	Stranded bool `json:"stranded,omitempty"`
}

func (h *handler) status(r *http.Request) (any, error) {
	health := h.catalog.Health(r.Context())
	state, seen := h.look()
	held := func(shard int) bool { return seen.Serves(shard) && len(seen.Missing(shard)) == 0 }
	if !seen.All(held) && sleep.For(r.Context(), timeout.SecondLook) == nil {
		first := seen
		state, seen = h.look()
		seen = seen.FilledFrom(first)
	}
	status := sumUp(state, seen, health)
	for _, problem := range []string{h.otherCatalogs(r.Context(), state, seen), h.wentBack()} {
		if problem == "" {
			continue
		}
		status.Problems = append(status.Problems, problem)
		if status.Health == Healthy {
			status.Health = Degraded
		}
	}
	status.Catalog.Stranded = h.catalog.IsStranded(state)
	return status, nil
}

func sumUp(state *catalog.State, seen *survey.Survey, health catalog.Health) Status {
	status := Status{
		Cluster: state.ID, Revision: state.Revision, Replicas: state.Replicas,
		Window: state.Window.String(), KeepOutcomes: state.KeepOutcomes.String(), OwnerZones: state.OwnerZones,
		Nodes: len(state.Nodes), NodesUp: len(seen.Reports), Shards: state.Shards,
		Catalog: sumUpCatalog(state, seen, health), Format: state.Formats.InUse, Required: state.Formats.Required,
		Restoring: state.Restoring() || seen.Now() != 0 && state.Fenced(seen.Now()), Retired: state.Retired, LastCut: state.LastCut,
	}
	status.Readable, _ = readable(seen)
	status.Copies, status.OnOneZone = copies(state, seen), state.ShardsOnOneZone()
	status.Harmed = harmedCopies(state, seen)
	status.Slow, status.WantMemory = slowNodes(state, seen), wantedMemory(state, seen)
	status.LongLog, status.KeepLog = sumUpLongLogs(seen), state.KeepLog.String()
	for _, report := range seen.Reports {
		if report.Readiness == cluster.Ready {
			status.NodesReady++
		}
		if report.Searching {
			status.NodesSearching++
		}
	}
	for i, shard := range seen.Shards {
		if shard.Closed {
			status.ShardsFenced++
		}
		if !seen.Serves(i) {
			continue
		}
		status.ShardsOwned++
		status.Load += shard.Load
		status.FollowUps.Add(shard.FollowUps)
		if !seen.Placed(i) {
			status.ShardsMoving++
		}
		if shard.Owner != state.Placements[i].Nodes[0] {
			status.ShardsLent++
		}
		if seen.Holders(i) < state.Replicas {
			status.ShardsDegraded++
		}
	}
	status.Problems = append(disputes(state, seen), status.problems()...)
	if health.Closed {
		status.Problems = append(status.Problems, catalog.ErrClosed.Error())
	}
	status.Problems = append(status.Problems, lostMembers(state, seen, health)...)
	status.Keepers, status.TrustsDisks = sumUpKeepers(seen), state.Trust.On
	status.Problems = append(status.Problems, status.keeperProblems()...)
	status.Problems = append(status.Problems, damagedCopies(state, seen)...)
	if status.ShardsOwned+status.ShardsFenced < status.Shards {
		status.Problems = append(status.Problems, setAsideData(state, seen)...)
	}
	status.Problems = append(status.Problems, cuts(state, seen)...)
	status.Problems = append(status.Problems, failedDisks(state, seen)...)
	status.Problems = append(status.Problems, lackOfRoom(state, seen)...)
	if status.Waits = describeWaits(state, seen); status.Waits != "" {
		status.Problems = append(status.Problems, status.Waits)
	}
	switch {
	case status.ShardsOwned < status.Shards || status.Restoring || status.Retired:
		status.Health = Unavailable
	case len(status.Problems) > 0:
		status.Health = Degraded
	default:
		status.Health = Healthy
	}
	return status
}

func copies(state *catalog.State, seen *survey.Survey) map[string]cluster.Copies {
	all := map[string]cluster.Copies{}
	for _, report := range seen.Reports {
		for to, its := range report.Copies {
			if n, listed := state.Node(to); listed {
				all[n.Name] = all[n.Name].Plus(its)
			}
		}
	}
	return all
}

func slowNodes(state *catalog.State, seen *survey.Survey) map[string]string {
	slow := map[string]string{}
	for _, n := range state.Nodes {
		if report := seen.Reports[n.ID]; report.Slow {
			slow[n.Name] = report.SlowBecause
		}
	}
	return slow
}

func wantedMemory(state *catalog.State, seen *survey.Survey) map[string]uint64 {
	wanted := map[string]uint64{}
	for _, n := range state.Nodes {
		if bytes := seen.Reports[n.ID].WantsMemory; bytes > 0 {
			wanted[n.Name] = bytes
		}
	}
	return wanted
}

// disputes names the nodes that a rival map has stopped, with the reason of the last.
func disputes(state *catalog.State, seen *survey.Survey) []string {
	var stopped []string
	var reason string
	for _, n := range state.Nodes {
		if report := seen.Reports[n.ID]; report.Readiness == cluster.Disputing {
			stopped, reason = append(stopped, n.Name), report.Reason
		}
	}
	if len(stopped) == 0 {
		return nil
	}
	return []string{strings.Join(stopped, ",") + " stopped serving: " + reason}
}

// lostMembers names the seats that have no member, if the rest are no majority. Only a working catalog could give them new ones.
func lostMembers(state *catalog.State, seen *survey.Survey, health catalog.Health) []string {
	lost := slices.DeleteFunc(slices.Clone(state.Seats), func(id cluster.NodeID) bool { return seen.Reports[id].Member != cluster.NoMember })
	if len(health.Voters) > 0 || len(lost) == 0 || 2*len(lost) < len(state.Seats) {
		return nil
	}
	return []string{fmt.Sprintf("the catalog has no member on %s, as after a disk was lost or put back: if it stays down, run `waybill catalog rebuild`",
		strings.Join(names(state, lost), ","))}
}

// failedDisks names the nodes that can't start, with the reason of the last.
func failedDisks(state *catalog.State, seen *survey.Survey) []string {
	failed := slices.Sorted(maps.Keys(seen.Failed))
	if len(failed) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%s %s", strings.Join(names(state, failed), ","), seen.Failed[failed[len(failed)-1]])}
}

// lackOfRoom names the nodes whose disks can't take the shards that they are sent.
func lackOfRoom(state *catalog.State, seen *survey.Survey) []string {
	var full []cluster.NodeID
	waiting := 0
	for i := range seen.Shards {
		if nodes := seen.NoRoom(i); len(nodes) > 0 {
			full, waiting = append(full, nodes...), waiting+1
		}
	}
	if waiting == 0 {
		return nil
	}
	slices.Sort(full)
	return []string{fmt.Sprintf("%d of %d shards wait for room on the disk of %s", waiting, state.Shards, strings.Join(names(state, slices.Compact(full)), ","))}
}

func sumUpCatalog(state *catalog.State, seen *survey.Survey, health catalog.Health) CatalogStatus {
	const electionSeconds = 10
	var down []cluster.NodeID
	young := 0
	for _, id := range state.Seats {
		if slices.Contains(health.Voters, id) {
			continue
		}
		down = append(down, id)
		if report, ok := seen.Reports[id]; ok && report.Member.MayBeStarting() && report.Traffic.Uptime < electionSeconds {
			young++
		}
	}
	return CatalogStatus{
		Up: len(health.Voters) > 0, Starting: young > 0 && young == len(down), Balancer: health.Balancer,
		Seats: names(state, state.Seats), Voters: names(state, health.Voters), Down: names(state, down),
		Lacking: seen.SeatsLacking,
	}
}

// problems begins with the worst.
func (s *Status) problems() (list []string) {
	add := func(count, of int, what string) {
		if count > 0 {
			list = append(list, fmt.Sprintf("%d of %d %s", count, of, what))
		}
	}
	if s.Retired {
		list = append(list, "the cluster is retired: see `waybill retire --help`")
	}
	if s.Restoring {
		list = append(list, "the cluster is being restored: if `waybill restore` has stopped, run it again")
	}
	add(s.Shards-s.ShardsOwned, s.Shards, "shards can't be read or written")
	if !s.Restoring && !s.Retired {
		add(s.ShardsFenced, s.Shards, "shards were recovered, and wait for their replicas or their fence")
	}
	add(s.ShardsDegraded, s.Shards, "shards are short of a replica")
	add(s.Nodes-s.NodesUp, s.Nodes, "nodes are down")
	add(s.NodesUp-s.NodesReady, s.Nodes, "nodes are not ready")
	add(s.NodesSearching, s.Nodes, "nodes are searching their stores for damage")
	switch c := s.Catalog; {
	case c.Starting:
	case !c.Up:
		list = append(list, "the catalog is down")
	case len(c.Down) > 0:
		list = append(list, "the catalog's member is down on "+strings.Join(c.Down, ","))
	}
	add(s.Catalog.Lacking, s.Catalog.Lacking+len(s.Catalog.Seats), "seats in the catalog have no node")
	return list
}

func sumUpLongLogs(seen *survey.Survey) (worst cluster.LongLog) {
	var reaches []uint64
	for _, report := range seen.Reports {
		if report.Replicas > 0 {
			worst.Bytes, reaches = max(worst.Bytes, report.LongLog.Bytes), append(reaches, report.LongLog.Reach)
		}
	}
	if len(reaches) > 0 {
		worst.Reach = slices.Min(reaches)
	}
	return worst
}
