package catalog

// A machine whose name another has taken has a map that lists it elsewhere, and so has a node that was moved.
// Only the first was running when that map came. It notes so, or it would take the name back whenever its successor is down.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
)

// ErrReplaced means that another machine has taken this node's name.
var ErrReplaced = errors.New("another machine has taken this node's name")

const replacedName = "replaced"

func (c *Catalog) replacedPath() string { return filepath.Join(c.cfg.Dir, replacedName) }

func (c *Catalog) noteReplaced(at string) error { return sealed.WriteJSON(c.replacedPath(), at) }

// noteSuccessor is for before the next map is saved.
func (c *Catalog) noteSuccessor(next *State) error {
	if me, listed := c.self(next); listed && me.ClientAddr != c.cfg.Advertise && c.started.Load() {
		return c.noteReplaced(me.ClientAddr)
	}
	return nil
}

// checkNotReplaced is for a node that is displaced, or goes by a DNS name.
func (c *Catalog) checkNotReplaced() error {
	if _, err := os.Stat(c.replacedPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	me, _ := c.self(c.State())
	return refusal{fmt.Errorf("%w, at %s. To use this one again, start it under another name on a new directory. "+
		"Only if the other is gone for good, delete %s to take the name back", ErrReplaced, me.ClientAddr, c.replacedPath())}
}
