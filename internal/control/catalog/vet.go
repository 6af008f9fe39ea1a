package catalog

// A map is worth no more than the disk that it is on. A copy that has run at the very same addresses shows nothing
// else that tells it from the original, but its disks have made other runs than those that we saw. So with its map
// and its greeting a node shows its disk's history, and whoever has a mark against that does not count it.

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// Disks is what the rest of the node knows of disks.
type Disks interface {
	// Own returns the history of the node's own.
	Own() *identity.Identity
	// Refutes reports whether another node's has gone back, or has run elsewhere. It waits until it can tell, and is not called before Start has done its work.
	Refutes(ctx context.Context, other *identity.Identity) (bool, error)
	// Vouches is like Refutes, but reports whether that disk is known to run in this cluster.
	Vouches(ctx context.Context, other *identity.Identity) (bool, error)
}

// diskHeader carries the history of the disk that an answer comes from.
const diskHeader = "Waybill-Disk"

var errRefuted = errors.New("its disk is an old one, or has run in a copy of the cluster")

func (c *Catalog) showDisk(w http.ResponseWriter) {
	if c.cfg.Disks != nil {
		history, _ := json.Marshal(c.cfg.Disks.Own()) // It is plain numbers.
		w.Header().Set(diskHeader, string(history))
	}
}

// shownDisk returns nil if an answer shows none.
func shownDisk(header http.Header) (*identity.Identity, error) {
	history, disk := header.Get(diskHeader), new(identity.Identity)
	if history == "" {
		return nil, nil
	}
	if err := json.Unmarshal([]byte(history), disk); err != nil {
		return nil, err
	}
	return disk, nil
}

func (c *Catalog) ran(run cluster.RunID) bool {
	return c.cfg.Disks != nil && slices.ContainsFunc(c.cfg.Disks.Own().Runs, func(r identity.Run) bool { return r.Nonce == uint64(run) })
}

// vet weighs the disk that an answer came from.
func (c *Catalog) vet(ctx context.Context, header http.Header) error {
	if c.cfg.Disks == nil || !c.started.Load() {
		return nil
	}
	other, err := shownDisk(header)
	if other == nil {
		return err
	}
	refuted, err := c.cfg.Disks.Refutes(ctx, other)
	if refuted {
		return errRefuted
	}
	return err
}
