package node

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// disks tells the catalog what the core knows of disks.
type disks struct {
	node *Node
	own  atomic.Pointer[identity.Identity]
	// opened is closed once the core has its peers' marks.
	opened chan struct{}
}

func (d *disks) init(n *Node) {
	d.node, d.opened = n, make(chan struct{})
	d.noteRuns()
}

// noteRuns is for while no round runs, as the identity is the core's.
func (d *disks) noteRuns() {
	id := d.node.directory.Identity
	d.own.Store(&identity.Identity{Disk: id.Disk, Runs: slices.Clone(id.Runs), Missed: id.Missed})
}

func (d *disks) Own() *identity.Identity { return d.own.Load() }

func (d *disks) Refutes(ctx context.Context, other *identity.Identity) (bool, error) {
	return d.ask(ctx, func(c *core.Core) bool { return c.Refutes(other) })
}

func (d *disks) Vouches(ctx context.Context, other *identity.Identity) (bool, error) {
	return d.ask(ctx, func(c *core.Core) bool { return c.Vouches(other) })
}

func (d *disks) ask(ctx context.Context, question func(*core.Core) bool) (bool, error) {
	select {
	case <-d.opened:
	case <-ctx.Done():
		return false, ctx.Err()
	}
	return ask(ctx, d.node, question)
}
