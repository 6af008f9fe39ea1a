package core

import (
	"slices"

	"github.com/parcelwise/waybill/internal/engine/shard"
)

// maxSending bounds a node's snapshots, from their export until they are installed.
const maxSending = 48

// snapshots are those that this node's leaders want to send.
type snapshots struct {
	wishes []shard.SnapshotWish
	// sending has, for each snapshot on its way, where the log ended when it began.
	sending []uint64
	sent    uint64
}

func (c *Core) sendSnapshots() {
	s := &c.snapshots
	for len(s.sending) < maxSending {
		i, found := c.nextWish()
		if !found {
			return
		}
		wish := s.wishes[i]
		s.wishes = slices.Delete(s.wishes, i, i+1)
		if summary, needed := wish.Summary(); needed {
			c.sendSnapshot(wish, summary)
		} else {
			wish.Done(0)
		}
	}
}

// nextWish lets an overloaded node serve its clients first. It still sends the snapshots that they
// wait for, and always one, so that a lasting overload leaves no shard a replica short.
func (c *Core) nextWish() (i int, found bool) {
	s := &c.snapshots
	switch {
	case len(s.wishes) == 0:
	case !c.round.overloaded || len(s.sending) == 0:
		return 0, true
	case c.round.beat:
		i = slices.IndexFunc(s.wishes, shard.SnapshotWish.Urgent)
		return i, i >= 0
	}
	return 0, false
}

func (c *Core) sendSnapshot(wish shard.SnapshotWish, summary shard.Summary) {
	s, logEnd := &c.snapshots, c.log.End()
	s.sending = append(s.sending, logEnd)
	snapshot := c.config.Store.Export(summary.Shard)
	c.host.SendSnapshot(wish.To.Node(), summary.Encode(), snapshot, func(installed bool) {
		i := slices.Index(s.sending, logEnd)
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
