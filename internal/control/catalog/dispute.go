package catalog

// A node that has met a rival lineage stops serving and keeps its map, also across restarts, until an operator decides.

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
)

var errDisputed = errors.New("another node has a map with a recovery or a restore that this disk had no part in. It may be real, or from a rehearsal on a copy. " +
	"Nodes that can't tell which keep their data, and serve nothing until you run `waybill catalog decide real` or `waybill catalog decide rehearsal`")

// ErrGivenUp means that an operator has decided for the rival. The node must start again: see GivenUp.
var ErrGivenUp = errors.New("an operator has given up this disk's history")

// dispute is what a node keeps of rival lineages. It is never changed once shared.
type dispute struct {
	// Rival is the map of the last, and Real is set once an operator has decided for it.
	Rival *State `json:"rival,omitempty"`
	Real  bool   `json:"real,omitempty"`
	// Rehearsals has the first recovery of each that an operator has decided against.
	Rehearsals []uint64 `json:"rehearsals,omitempty"`
}

const disputeName = "dispute"

func readDispute(dir string) (*dispute, error) {
	d := new(dispute)
	if err := sealed.ReadJSON(filepath.Join(dir, disputeName), d); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return new(dispute), err
	}
	return d, nil
}

// Disputed returns why the node must not serve, or nil. Changed signals when that changes.
func (c *Catalog) Disputed() error {
	switch d, ours := c.dispute.Load(), c.State(); {
	case d.Real:
		return ErrGivenUp
	case d.Rival != nil && ours != nil && ours.lacksRecoveryOf(d.Rival):
		return errDisputed
	}
	return nil
}

// setDisputeLocked holds for this run even on a full disk.
func (c *Catalog) setDisputeLocked(d dispute) {
	if err := sealed.WriteJSON(filepath.Join(c.cfg.Dir, disputeName), d); err != nil {
		c.log.Warn("can't save the note of a rival map", "error", err)
	}
	c.dispute.Store(&d)
	c.signalChange()
}

func (c *Catalog) openDisputeLocked(rival *State) {
	if d := *c.dispute.Load(); !d.Real && (c.Disputed() == nil || !d.Rival.includes(rival)) {
		d.Rival = rival
		c.setDisputeLocked(d)
		c.log.Error("this node stops serving", "because", errDisputed)
	}
}

// settle takes an operator's word for the lineage that is kept, and reports whether this node was waiting for it.
func (c *Catalog) settle(kept string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch d, ours := *c.dispute.Load(), c.State(); {
	case c.Disputed() != errDisputed:
		return false
	case kept == ours.LineageName().String():
		c.setDisputeLocked(dispute{Rehearsals: append(slices.Clone(d.Rehearsals), ours.partsAt(d.Rival))})
	case kept == d.Rival.LineageName().String() && c.noteSuccessor(d.Rival) == nil:
		d.Real = true
		c.setDisputeLocked(d)
	default:
		return false
	}
	c.log.Warn("an operator has decided on a rival map", "real", c.Disputed() != nil)
	return true
}

func (c *Catalog) serveDecide(w http.ResponseWriter, r *http.Request) {
	_ = json.NewEncoder(w).Encode(c.settle(r.FormValue("keep")))
}

// Decide tells all nodes of the map whether the one that this node disputes is real.
// It returns the names of those that were waiting for that, and of those that may be waiting and did not answer.
func (c *Catalog) Decide(ctx context.Context, isReal bool) (waited, silent []string) {
	s := c.State()
	kept := s.LineageName().String()
	if c.Disputed() != errDisputed {
		return nil, nil
	} else if isReal {
		kept = c.dispute.Load().Rival.LineageName().String()
	}
	told, unreached := askNodes(s.Nodes, func(n cluster.Node) (waited bool, err error) {
		if n.Name != c.cfg.Name {
			err = c.callJSON(ctx, http.MethodPost, n.ClientAddr, "/catalog/decide?keep="+kept, &waited)
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			return false, nil // A node that does not run waits for nothing.
		}
		return waited, err
	})
	for _, n := range s.Nodes {
		// This node comes last, as the word may stop it.
		if slices.Contains(told, n) || n.Name == c.cfg.Name && c.settle(kept) {
			waited = append(waited, n.Name)
		} else if slices.Contains(unreached, n) {
			silent = append(silent, n.Name)
		}
	}
	return waited, silent
}

// GivenUp is for a catalog's folder before New. If an operator has decided for the rival there, the caller must
// set all the node's data aside. Inherit then starts the empty folder on the rival's map, as the nodes that the flags name may all be given up too.
func GivenUp(dir string) (inherit func() error) {
	d, _ := readDispute(dir) // New warns of damage.
	if !d.Real {
		return nil
	}
	var successor string
	isReplaced := sealed.ReadJSON(filepath.Join(dir, replacedName), &successor) == nil
	return func() error {
		err := makeDir(dir)
		if err == nil && isReplaced {
			err = sealed.WriteJSON(filepath.Join(dir, replacedName), successor)
		}
		if err != nil {
			return err
		}
		return sealed.Write(filepath.Join(dir, mapName), d.Rival.seal().encoded)
	}
}
