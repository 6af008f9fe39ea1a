package catalog

// An empty disk that finds its name in a map takes that number at once, since a refill must not wait for the catalog.
// But the map may be from before the name was removed. So the number is provisional until the catalog has shown it too,
// and a node that loses a provisional number was never removed itself: it starts again, and enrols.

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
)

// ErrMustEnrol means that the node must start again, to get a number of its own.
var ErrMustEnrol = errors.New("this new disk took the number of a node that had been removed, and now joins as a new node")

func (c *Catalog) provisionalPath() string { return filepath.Join(c.cfg.Dir, "provisional") }

func (c *Catalog) isProvisional() bool {
	_, err := os.Stat(c.provisionalPath())
	return err == nil
}

// noteProvisional is for before a first map is saved that has the node's name already.
func (c *Catalog) noteProvisional(s *State) error {
	if me, _ := c.self(s); c.used() || me.FoundingDisk == c.cfg.Disk {
		return nil
	}
	return sealed.WriteJSON(c.provisionalPath(), true)
}

// MustEnrol reports whether the map lacks this node, whose number was provisional.
func (c *Catalog) MustEnrol() bool {
	s := c.State()
	if s == nil {
		return false
	}
	_, listed := c.self(s)
	return !listed && c.isProvisional()
}

// confirmNumber ends once the catalog has answered.
func (c *Catalog) confirmNumber() {
	for c.isProvisional() && !c.MustEnrol() && c.tryConfirming(c.ctx) != nil && sleep.For(c.ctx, recheckEvery) == nil {
	}
}

func (c *Catalog) tryConfirming(ctx context.Context) error {
	if err := c.Check(ctx); err != nil || c.MustEnrol() {
		return err
	}
	return errors.Join(os.Remove(c.provisionalPath()), durable.Sync(c.cfg.Dir))
}
