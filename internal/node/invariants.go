package node

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/invariants"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// storeFiles delays the store's files in a build with invariants, as a race with a commit hardly shows while syncs take no time.
func (n *Node) storeFiles() vfs.FS {
	if !invariants.Enabled {
		return n.disk
	}
	const longestSync = 100 * time.Millisecond
	seed := identity.Random()
	n.config.Logger.Warn("this build checks invariants, and delays the store's files", "seed", seed)
	return invariants.Delayed(n.disk, seed, longestSync)
}
