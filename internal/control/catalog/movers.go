package catalog

import (
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// moverLife outlasts a displaced node's pause between two knocks, and its slowest try.
const moverLife = 30 * time.Second

// movers remembers the nodes that have asked this one whether their old addresses are vacant, and found them so.
type movers struct{ knockedAt sync.Map }

func (m *movers) note(name string, seen sighting) {
	if seen.Addr != "" && seen.Process == "" && !seen.Mute {
		m.knockedAt.Store(name, time.Now())
	} else {
		m.knockedAt.Delete(name)
	}
}

// IsMoving reports whether a node is known to wait at a new address, for the catalog to record that.
func (c *Catalog) IsMoving(name string) bool {
	at, known := c.movers.knockedAt.Load(name)
	return known && time.Since(at.(time.Time)) < moverLife
}

// Awaits reports whether a member on a disk in doubt must wait for a node's word. One that is moving can give none until the catalog works.
func (c *Catalog) Awaits(id cluster.NodeID) bool {
	state := c.State()
	return state.Seated(id) && !c.IsMoving(state.NameOf(id))
}
