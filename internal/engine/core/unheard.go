package core

import (
	"maps"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// An owner knows only that its followers hear it. Whether those could go on without it shows at their own ends.

// unheardAfter leaves a peer that has only just come to share a shard the time to connect.
const unheardAfter = 2 * timeout.Contact

func (c *Core) noteUnheard() {
	s := &c.standing
	maps.DeleteFunc(s.unheardSince, func(node cluster.NodeID, _ time.Duration) bool {
		return c.peers.Live(node) || !slices.Contains(s.watched, node)
	})
	for _, node := range s.watched {
		if _, noted := s.unheardSince[node]; !noted && !c.peers.Live(node) {
			s.unheardSince[node] = c.now.Mono
		}
	}
}

// longUnheard is cluster.Report.Unheard.
func (c *Core) longUnheard() []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(c.standing.watched), func(node cluster.NodeID) bool {
		since, noted := c.standing.unheardSince[node]
		return !noted || c.now.Mono-since < unheardAfter || c.peers.Live(node)
	})
}
