package admin

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// DoWithoutRequest names nodes whose word others wait for. Without AcceptLoss nothing is changed.
type DoWithoutRequest struct {
	Nodes      []string `json:"nodes"`
	AcceptLoss bool     `json:"accept_loss"`
	// Down is the operator's word that the nodes are not just paused or cut off.
	Down bool `json:"down,omitempty"`
	// Anyway says that too, and passes over the signs that a node has writes that the waiting ones lack.
	Anyway bool `json:"anyway,omitempty"`
}

// Waiting is a node that was found waiting for one of those.
type Waiting struct {
	Node   string `json:"node"`
	For    string `json:"for"`
	Shards int    `json:"shards"`
	// LikelyLoss is true if the absent node remembers more of this one's disk than that does.
	LikelyLoss bool `json:"likely_loss,omitempty"`
}

func (h *handler) doWithout(r *http.Request) (any, error) {
	var req DoWithoutRequest
	if err := decode(r, &req); err != nil {
		return nil, err
	}
	state, seen := h.lookAnew()
	for _, name := range req.Nodes {
		_, listed := state.NodeNamed(name)
		if !listed && !slices.ContainsFunc(allWaits(seen), func(w cluster.Wait) bool { return state.NameOf(w.For) == name }) {
			return nil, refuse(http.StatusNotFound, "there is no node %q", name)
		}
	}
	if err := checkNoneKnowsMore(state, seen, req.Nodes); err != nil {
		return nil, err
	}
	if err := checkNoneRunsUnheard(state, seen, req.Nodes); err != nil {
		return nil, err
	}
	if !req.Anyway {
		// To ask who waits for a dead machine must not take --down.
		if err := checkNoneWorthWaitingFor(state, seen, req.Nodes, req.Down || !req.AcceptLoss); err != nil {
			return nil, err
		}
	}
	found := []Waiting{}
	var calls errgroup.Group
	calls.SetLimit(64)
	for _, node := range state.Nodes {
		for _, w := range seen.Reports[node.ID].Waits {
			if !slices.Contains(req.Nodes, state.NameOf(w.For)) {
				continue
			}
			found = append(found, Waiting{Node: node.Name, For: state.NameOf(w.For), Shards: len(w.Shards), LikelyLoss: w.Accuses})
			if req.AcceptLoss {
				calls.Go(func() error {
					if err := h.catalog.DoWithout(r.Context(), node, w.For); err != nil {
						return fmt.Errorf("%s: %w", node.Name, err)
					}
					return nil
				})
			}
		}
	}
	return found, calls.Wait()
}

// checkNoneKnowsMore refuses to do without a node that runs on a later map. That may have a recovery, which has given the waiting disks up.
func checkNoneKnowsMore(state *catalog.State, seen *survey.Survey, absent []string) error {
	for _, node := range state.Nodes {
		report := seen.Reports[node.ID]
		for _, w := range report.Waits {
			if name := state.NameOf(w.For); slices.Contains(absent, name) && seen.Reports[w.For].Revision > report.Revision {
				return refuse(http.StatusConflict, "%s runs, and has a later map than %s, which should take it in a moment. If %[1]s is on a wrong disk, stop it first", name, node.Name)
			}
		}
	}
	return nil
}

// checkNoneRunsUnheard refuses to do without a node that runs, and whose word or vote is lacking. Its writes are there to be had.
func checkNoneRunsUnheard(state *catalog.State, seen *survey.Survey, absent []string) error {
	for _, id := range runUnheard(state, seen) {
		if name := state.NameOf(id); slices.Contains(absent, name) {
			return refuse(http.StatusConflict, "%s runs, so nothing was changed: %s", name, describeWaits(state, seen))
		}
	}
	return nil
}

// checkNoneWorthWaitingFor refuses to do without a node that gives no report, if it has spoken against a waiting disk, or may still be there.
// No dial can show that it is not, as a firewall can answer as a dead node's machine does. So the operator must say that it is down.
// The first is always the one that is told, as --anyway passes over both.
func checkNoneWorthWaitingFor(state *catalog.State, seen *survey.Survey, absent []string, down bool) error {
	waits := slices.DeleteFunc(allWaits(seen), func(w cluster.Wait) bool { return !slices.Contains(absent, state.NameOf(w.For)) })
	for _, w := range waits {
		if w.Accuses {
			return refuse(http.StatusConflict, "%s remembers more of a waiting node's disk than that does, so nothing was changed: it is likely to have acknowledged writes "+
				"that no other node has. Start or resume it. Give --anyway only if it is from a copy of the cluster, or its disk is gone for good", state.NameOf(w.For))
		}
		if w.OtherVolume {
			return refuse(http.StatusConflict, "nothing was changed. %s, so %s may have acknowledged writes that no other node has. Start or resume it. "+
				"Give --anyway only if its disk is gone for good, or if that volume is a copy of the stopped node's latest data", cluster.OnOtherVolume, state.NameOf(w.For))
		}
	}
	for _, w := range waits {
		if !down && !seen.Answered(w.For) {
			return refuse(http.StatusConflict, "%s may be paused, starting or cut off, so nothing was changed: it may have writes that no other node has. "+
				"Bring it back if you can. If you know that its machine is down or its disk has failed, run this again with --down as well", state.NameOf(w.For))
		}
	}
	return nil
}

// runUnheard returns the nodes that are up, and yet silent to one that waits for them, or on one side of a fork.
func runUnheard(state *catalog.State, seen *survey.Survey) (nodes []cluster.NodeID) {
	inFork := map[cluster.NodeID]bool{}
	for id, report := range seen.Reports {
		if seen.Answered(report.Accuser) {
			inFork[id], inFork[report.Accuser] = true, true
		}
	}
	for _, node := range state.Nodes {
		for _, w := range seen.Reports[node.ID].Waits {
			if (w.Silent || inFork[w.For]) && seen.Answered(w.For) {
				nodes = append(nodes, w.For)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// describeWaits says why nodes wait, or returns "". It does not offer to do without one that runs, or has spoken against a waiting disk.
func describeWaits(state *catalog.State, seen *survey.Survey) string {
	parts, unheard := accusations(state, seen), runUnheard(state, seen)
	if len(unheard) > 0 {
		parts = append(parts, fmt.Sprintf("others wait for %s: up, but ignored, cut off or taking no part, and perhaps with writes that no other node has. "+
			"Stop a node only if its disk is wrong or has failed", strings.Join(names(state, unheard), ",")))
	}
	if waits := slices.DeleteFunc(allWaits(seen), func(w cluster.Wait) bool { return slices.Contains(unheard, w.For) }); len(waits) > 0 {
		parts = append(parts, state.DescribeWaits(waits))
	}
	return strings.Join(parts, "; ")
}

// accusations names the nodes that ignore each other. One that holds nobody up is left out, as it may be long over.
func accusations(state *catalog.State, seen *survey.Survey) (list []string) {
	accused, differ, undecided := map[cluster.NodeID][]cluster.NodeID{}, map[cluster.NodeID][]cluster.NodeID{}, map[cluster.NodeID][]cluster.NodeID{}
	for _, node := range state.Nodes {
		report := seen.Reports[node.ID]
		by := report.Accuser
		holdsUp := seen.Answered(by) && seen.Reports[by].Readiness != cluster.Ready || slices.ContainsFunc(report.Waits, func(w cluster.Wait) bool { return w.For == by })
		if holdsUp && report.LogsDiffer {
			differ[by] = append(differ[by], node.ID)
		} else if holdsUp && report.Undecided {
			undecided[by] = append(undecided[by], node.ID)
		} else if holdsUp {
			accused[by] = append(accused[by], node.ID)
		}
	}
	tell := func(forks map[cluster.NodeID][]cluster.NodeID, describe func(by, others string) string) {
		for _, by := range slices.Sorted(maps.Keys(forks)) {
			list = append(list, describe(state.NameOf(by), strings.Join(names(state, forks[by]), ",")))
		}
	}
	tell(accused, cluster.DescribeFork)
	tell(undecided, cluster.DescribeUndecidedFork)
	tell(differ, cluster.DescribeForkedLogs)
	return list
}

// allWaits puts the nodes' waits together.
func allWaits(seen *survey.Survey) (waits []cluster.Wait) {
	merged := map[cluster.NodeID]cluster.Wait{}
	for _, report := range seen.Reports {
		for _, w := range report.Waits {
			m := merged[w.For]
			merged[w.For] = cluster.Wait{For: w.For, Shards: append(m.Shards, w.Shards...), Accuses: m.Accuses || w.Accuses, Witness: max(m.Witness, w.Witness),
				Member: m.Member || w.Member, OtherVolume: m.OtherVolume || w.OtherVolume}
		}
	}
	for _, node := range slices.Sorted(maps.Keys(merged)) {
		w := merged[node]
		w.Shards = slices.Compact(slices.Sorted(slices.Values(w.Shards)))
		waits = append(waits, w)
	}
	return waits
}

// A node keeps leave only while it names a wait, and between two of its waits it may name none for up to lull.
const lull = timeout.Ownerless + timeout.Tick

// DoWithout lists the nodes that wait for the word of the named ones. If the request accepts a loss, it lets them go on, and does so
// again until none has begun to wait for a lull. Each time is checked as the first is, so there may be both a list and an error.
func (c *Client) DoWithout(ctx context.Context, req DoWithoutRequest) (all []Waiting, err error) {
	for quietAt := (time.Time{}); err == nil; err = sleep.For(ctx, pollEvery) {
		var found []Waiting
		if err := c.submit(ctx, "POST", "nodes/do-without", req, &found); err != nil {
			return all, err
		}
		for _, w := range found {
			if !slices.ContainsFunc(all, func(had Waiting) bool { return had.Node == w.Node && had.For == w.For }) {
				all, quietAt = append(all, w), time.Now().Add(lull)
			}
		}
		if !req.AcceptLoss || time.Now().After(quietAt) {
			break
		}
	}
	return all, err
}
