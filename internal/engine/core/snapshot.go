package core

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/engine/shard"
)

// maxSending bounds a node's snapshots, from their export until they are installed.
const maxSending = 48

// afterOutage is how long clients are taken to have a backlog, once an outage is over or the
// node has started. The port cannot always tell: few clients fill no gate, however far behind they are.
const afterOutage = 10 * time.Second

const (
	// restPerSnapshot keeps even a single stream of snapshots from taking a core that a backlog needs.
	restPerSnapshot = 4
	longestRest     = time.Second
)

// snapshots are those that this node's leaders want to send.
type snapshots struct {
	wishes []shard.SnapshotWish
	// sending has, for each snapshot on its way, where the log ended when it began.
	sending []uint64
	sent    uint64
	// restUntil is when the next may begin while clients wait at the gate.
	restUntil time.Duration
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

// nextWish lets a node serve its clients first while they are behind. It still sends the snapshots that they
// wait for, and now and then another, so that a lasting overload leaves no shard a replica short.
func (c *Core) nextWish() (i int, found bool) {
	s := &c.snapshots
	switch {
	case len(s.wishes) == 0:
	case !c.clientsAreBehind():
		return 0, true
	case len(s.sending) == 0 && (!c.round.backlogged || c.now.Mono >= s.restUntil):
		return 0, true
	case c.round.beat:
		i = slices.IndexFunc(s.wishes, shard.SnapshotWish.Urgent)
		return i, i >= 0
	}
	return 0, false
}

func (c *Core) clientsAreBehind() bool {
	outage := c.standing.started
	for _, l := range c.lanes {
		outage = max(outage, l.routes.OwnerlessAt)
	}
	return c.round.backlogged || c.now.Mono < outage+afterOutage
}

func (c *Core) sendSnapshot(wish shard.SnapshotWish, summary shard.Summary) {
	s, logEnd, began := &c.snapshots, c.log.End(), c.now.Mono
	s.sending = append(s.sending, logEnd)
	snapshot := c.config.Store.Export(summary.Shard)
	c.host.SendSnapshot(wish.To.Node(), summary.Encode(), snapshot, func(installed bool) {
		i := slices.Index(s.sending, logEnd)
		s.sending = slices.Delete(s.sending, i, i+1)
		if installed {
			s.sent++
			s.restUntil = c.now.Mono + min(restPerSnapshot*(c.now.Mono-began), longestRest)
			wish.Done(summary.Applied.Index)
		} else {
			wish.Done(0)
		}
		c.slots[summary.Shard].touch()
	})
}
