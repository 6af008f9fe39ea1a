package catalog

// A recovery that was real and one that was rehearsed on a copy can look the same to the nodes that had no part in it.
// To serve on after a real one gives an id two outcomes, and to follow a rehearsed one loses writes. So such a node
// does neither. It stops serving and keeps its map, also across restarts, until there is proof or an operator decides.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
)

// disputed is the verdict on a map that may be neither taken nor ignored. It names a node that runs on that map.
type disputed string

func (d disputed) Error() string {
	return fmt.Sprintf("%s has a map with a recovery or a retirement that may be real, or from a rehearsal on a copy. "+
		"Nodes that can't tell which keep their data, and serve nothing until you run `waybill catalog decide real` or `waybill catalog decide rehearsal`", string(d))
}

// clash is the same for a map that can't be taken even if it is real.
type clash string

func (c clash) Error() string {
	return fmt.Sprintf("%s has a map with a recovery that this node lacks, but without this node's own recovery, retirement or upgrade. Only one side can be kept. "+
		"Stop the other side's nodes, and then run `waybill catalog decide rehearsal` with --addr of a node that is kept", string(c))
}

// dispute is what a node keeps of such maps. It is never changed once shared.
type dispute struct {
	// Rival is the last that was disputed, and Shown the node that ran on it.
	Rival *State `json:"rival,omitempty"`
	Shown string `json:"shown,omitempty"`
	// Rehearsed has the charters that an operator has called a rehearsal's.
	Rehearsed []string `json:"rehearsed,omitempty"`
}

func (c *Catalog) disputePath() string { return filepath.Join(c.cfg.Dir, "dispute") }

func (c *Catalog) loadDispute() {
	d := new(dispute)
	if err := sealed.ReadJSON(c.disputePath(), d); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.log.Warn("this node's note of a rival map is damaged, and is passed over", "error", err)
		d = new(dispute)
	}
	c.dispute.Store(d)
	if err := c.Disputed(); err != nil {
		c.log.Error("this node does not serve", "because", err)
	}
}

// Disputed returns why the node must not serve, or nil. Changed signals when that changes.
func (c *Catalog) Disputed() error {
	switch d, ours := c.dispute.Load(), c.State(); {
	case d.Rival == nil || ours == nil || !d.Rival.overrules(ours):
		return nil
	case ours.clashesWith(d.Rival):
		return clash(d.Shown)
	default:
		return disputed(d.Shown)
	}
}

// Halted reports whether the node disputes a map, or waits for its catalog to confirm a recovery. Changed signals when that changes.
func (c *Catalog) Halted() bool {
	// In this order, there is no gap where the wait ends in a dispute.
	s := c.unconfirmed.Load()
	return s != nil && s.overrules(c.State()) || c.Disputed() != nil
}

// Confusable reports whether the node disputes a map whose replicas would pass for its own, and could replace them. It must then hear no peer.
func (c *Catalog) Confusable() bool {
	rival := c.dispute.Load().Rival
	return rival != nil && rival.sharesNumberWith(c.State()) && c.Disputed() != nil
}

// openDispute is for the holder of weighing.
func (c *Catalog) openDispute(rival *State, why disputed) {
	was := c.dispute.Load()
	if c.Disputed() != nil && was.Rival.includes(rival) {
		return
	}
	c.setDispute(&dispute{Rival: rival, Shown: string(why), Rehearsed: was.Rehearsed})
	c.log.Error("this node stops serving", "because", c.Disputed())
}

// setDispute holds for this run even on a full disk.
func (c *Catalog) setDispute(d *dispute) {
	if err := sealed.WriteJSON(c.disputePath(), d); err != nil {
		c.log.Warn("can't save the note of a rival map", "error", err)
	}
	c.dispute.Store(d)
	c.signalChange()
}

// settle takes an operator's word, given at a node of some charter, and reports whether this node was waiting for it.
func (c *Catalog) settle(isReal bool, charter string) bool {
	c.weighing.Lock()
	defer c.weighing.Unlock()
	if c.Disputed() == nil {
		return false
	}
	d, ours := c.dispute.Load(), c.State()
	if ours.clashesWith(d.Rival) && (isReal || charter != ours.Charter.ID) {
		// The word reaches both sides, and only the one where it was given may go on.
		return false
	}
	c.log.Warn("an operator has decided on a rival map", "real", isReal)
	if !isReal {
		c.setDispute(&dispute{Rehearsed: append(slices.Clone(d.Rehearsed), d.Rival.Charter.ID)})
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.saveLocked(d.Rival.draft().seal())
	return true
}

func (c *Catalog) serveDecide(w http.ResponseWriter, r *http.Request) {
	isReal, err := strconv.ParseBool(r.FormValue("real"))
	if s := c.State(); err != nil || s == nil || s.ID != r.FormValue("cluster") {
		http.Error(w, "want a decision for the cluster that runs here", http.StatusBadRequest)
		return
	}
	_ = json.NewEncoder(w).Encode(c.settle(isReal, r.FormValue("charter")))
}

// Decide tells all nodes of the map whether the one that they dispute is real. It returns the names of those that were waiting for that.
func (c *Catalog) Decide(ctx context.Context, isReal bool) []string {
	s := c.State()
	path := fmt.Sprintf("/catalog/decide?real=%t&cluster=%s&charter=%s", isReal, url.QueryEscape(s.ID), url.QueryEscape(s.Charter.ID))
	waited := make([]bool, len(s.Nodes))
	var calls errgroup.Group
	calls.SetLimit(64)
	for i, n := range s.Nodes {
		if n.Name != c.cfg.Name {
			calls.Go(func() error {
				// A node answers once it has weighed the map that it is looking at.
				ctx, cancel := context.WithTimeout(ctx, editTimeout)
				defer cancel()
				body, err := c.call(ctx, http.MethodPost, n.ClientAddr, path)
				return errors.Join(err, json.Unmarshal(body, &waited[i]))
			})
		}
	}
	_ = calls.Wait() // One that misses it waits on, and says so.
	var names []string
	for i, n := range s.Nodes {
		// This node comes last, as the other map may stop it.
		if waited[i] || n.Name == c.cfg.Name && c.settle(isReal, s.Charter.ID) {
			names = append(names, n.Name)
		}
	}
	return names
}
