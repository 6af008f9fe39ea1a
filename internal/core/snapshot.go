package core

import (
	"slices"

	"github.com/parcelwise/waybill/internal/shard"
)

// maxSending bounds the snapshots that a node streams at once.
const maxSending = 8

// snapshots are those that this node's leaders want to send.
type snapshots struct {
	wishes []shard.SnapshotWish
	// sending has, for each snapshot on its way, where the log ended when it began.
	sending []uint64
	sent    uint64
}

func (c *Core) sendSnapshots() {
	s := &c.snapshots
	for len(s.wishes) > 0 && len(s.sending) < maxSending {
		wish := s.wishes[0]
		s.wishes = s.wishes[1:]
		if summary, needed := wish.Summary(); needed {
			c.sendSnapshot(wish, summary)
		} else {
			wish.Done(0)
		}
	}
}

func (c *Core) sendSnapshot(wish shard.SnapshotWish, summary shard.Summary) {
	s, began := &c.snapshots, c.log.End()
	s.sending = append(s.sending, began)
	snapshot := c.config.Store.Export(summary.Shard)
	c.host.SendSnapshot(wish.To.Node(), summary.Encode(), snapshot, func(installed bool) {
		i := slices.Index(s.sending, began)
		s.sending = slices.Delete(s.sending, i, i+1)
		if installed {
			s.sent++
			wish.Done(summary.Applied.Index)
		} else {
			wish.Done(0)
		}
		c.slots[summary.Shard].touch()
	})
}
