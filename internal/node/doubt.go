package node

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/storage/identity"
	"github.com/parcelwise/waybill/internal/storage/rundir"
)

// openMark does without a folder that nobody asked for, which costs waits and no safety.
func openMark(config Config, disk cluster.DiskID) (*rundir.Mark, error) {
	mark, err := rundir.Open(cmp.Or(config.RunDir, rundir.Default()), config.Dir, disk)
	switch {
	case err == nil:
		return mark, nil
	case config.RunDir != "":
		return nil, fmt.Errorf("--run-dir: %w", err)
	}
	config.Logger.Warn("every restart of this node will wait for all its peers, as a reboot does: give --run-dir", "error", err)
	return rundir.Unkept(), nil
}

// openLeads does without the machine's memory if that is full. A forced recovery then has more writes in doubt.
func (n *Node) openLeads(shards int) []identity.Lead {
	leads, err := n.mark.Leads(shards)
	if err != nil {
		n.config.Logger.Warn("no room in --run-dir", "error", err)
		return make([]identity.Lead, shards)
	}
	return leads
}

// vouchForMember lets the catalog's member run. It has no way to make up for votes and entries that the
// disk has lost, so it waits for the marks of the other members' nodes, and is replaced if the disk fails one.
func (n *Node) vouchForMember() {
	if n.core.WentBack() && !n.disowned {
		n.disowned = true
		n.config.Logger.Warn("this disk has gone back in time: its replicas catch up, and its catalog member is replaced")
		if err := n.catalog.DisownMember(); err != nil {
			n.fail(err)
			return
		}
	}
	switch id := n.directory.Identity; {
	case n.trusted == nil || !n.core.MayJoinCatalog():
	case n.catalog.ReplacedWaitingMember() || !slices.ContainsFunc(n.core.Witnesses(), n.catalog.Awaits):
		close(n.trusted)
		n.trusted = nil
	case len(id.Spared) > 0 && !id.Doubted():
		n.catalog.ReplaceWaitingMember()
	}
}

// report adds to the core's own waits those of the catalog's member. It waits on, when statements have let the replicas go ahead.
func (n *Node) report(c *core.Core) cluster.Report {
	report := c.Report()
	for _, id := range c.Witnesses() {
		named := slices.ContainsFunc(report.Waits, func(w cluster.Wait) bool { return w.For == id })
		if n.trusted != nil && !named && n.catalog.Awaits(id) && slices.Contains(n.directory.Identity.Spared, id) {
			report.Waits = append(report.Waits, cluster.Wait{For: id, Silent: true, Member: true, OtherVolume: n.directory.Identity.OtherVolume})
		}
	}
	return report
}

// serveDoWithout takes an operator's leave to go on without a node's word. It names
// the cluster, as a stranger may have this node's address in its map.
func (n *Node) serveDoWithout(w http.ResponseWriter, r *http.Request) {
	absent, err := strconv.ParseUint(r.FormValue("node"), 10, 16)
	if err != nil || !n.running.Load() || r.FormValue("cluster") != n.catalog.Map().ID {
		http.Error(w, "want a node of the cluster that runs here", http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), askTime)
	defer cancel()
	id := cluster.NodeID(absent)
	waited, err := ask(ctx, n, func(c *core.Core) bool { return c.DoWithout(id) })
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else if waited {
		n.config.Logger.Warn("an operator lets this node go on without a peer's word: if this disk has gone back in time, writes may be lost",
			"peer", n.catalog.Map().NameOf(id))
	}
}
