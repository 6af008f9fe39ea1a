package core

import (
	"slices"

	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/longlog"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// replacement swaps a replica for one made from a snapshot, or for a tombstone.
type replacement struct {
	summary shard.Summary
	// data and reply are nil for a tombstone.
	data  state.Staged
	reply func(installed bool)
	// log and doubt are the replica's own, if it is being replaced by a later state of itself.
	log   *raftlog.Log
	doubt shard.Doubt
	// keepsLog is set if that log goes on from the snapshot.
	keepsLog bool
	// relapses is the node's count by then.
	relapses uint64
	// founds is set for the first replica of a generation.
	founds bool
}

// ReceiveSnapshot takes a snapshot that has been staged. Reply gets true once
// the replica durably holds at least the snapshot's state. The caller bounds
// how many are waiting.
func (c *Core) ReceiveSnapshot(summary shard.Summary, data state.Staged, reply func(installed bool)) {
	c.receiveState(replacement{summary: summary, data: data, reply: reply})
}

func (c *Core) receiveState(r replacement) {
	if int(r.summary.Shard) >= len(c.slots) || r.summary.IsTombstone() || c.standing.caution == shard.Holding {
		c.decline(r, false)
		return
	}
	c.queueReplacement(r)
}

func (c *Core) queueReplacement(r replacement) {
	jobs := &c.storeJobs
	same := func(queued replacement) bool { return queued.data == nil && queued.summary.Shard == r.summary.Shard }
	if r.data != nil || !slices.ContainsFunc(jobs.queued, same) {
		jobs.queued = append(jobs.queued, r)
	}
}

// replace starts the queued replacements, at most one for each shard.
func (c *Core) replace() {
	jobs := &c.storeJobs
	var batch, later []replacement
	var swaps []state.Replacement
	var logSwaps []longlog.Replacement
	for _, r := range jobs.queued {
		switch {
		case c.slots[r.summary.Shard].replacing || c.slots[r.summary.Shard].loading > 0:
			later = append(later, r)
		case c.accept(&r):
			c.slots[r.summary.Shard].replacing = true
			batch = append(batch, r)
			swap, logSwap := r.parts()
			swaps, logSwaps = append(swaps, swap), append(logSwaps, logSwap)
		}
	}
	jobs.queued = later
	if len(batch) == 0 {
		return
	}
	jobs.running = true
	inStore := func() error { return c.config.Store.Replace(swaps) }
	c.host.Go(func() error { return c.long.Replace(logSwaps, inStore) }, func() {
		jobs.running = false
		for _, r := range batch {
			c.replaced(r)
		}
	})
}

// accept decides whether r should go ahead, and if so stops the replica that it replaces.
func (c *Core) accept(r *replacement) bool {
	s, id := c.slots[r.summary.Shard], r.summary.Replica
	exists := s.replica != nil && s.lastReplica == id
	member, listed := r.summary.Group.Member(id)
	ours := listed && id.Node() == c.config.Self && member.Disk == c.config.Identity.Disk

	switch {
	case r.data == nil:
		if !exists || s.replica.MayHaveForked(0) {
			return false
		}
	case r.founds:
		if !c.mayFound(s, id) {
			c.decline(*r, false)
			return false
		}
	case s.replica != nil && s.replica.MayHaveForked(id), id.Generation() > c.layout.Generation(s.shard):
		// It may be from a rehearsal on a copy. If it is real, our map will have it, and the owner tries again.
		c.decline(*r, false)
		return false
	case s.replica != nil && s.replica.Withstands(r.summary.Past(), r.summary.Group.Nodes()...):
		c.decline(*r, false)
		return false
	case ours && exists:
		r.log, r.doubt, r.relapses = s.replica.Log(), s.replica.Doubt(), c.doubt.relapses
		if r.keepsLog = s.replica.MendsWith(r.summary.Applied); r.keepsLog {
			s.behind = true
			break
		}
		if r.log.Contains(r.summary.Applied) || r.log.Hard.Commit >= r.summary.Applied.Index {
			// The log may hold acknowledged entries beyond the snapshot, so it must stay.
			c.decline(*r, true)
			return false
		}
		s.behind = s.behind || member.Votes()
	case !ours || id <= s.lastReplica || member.Votes():
		// A replica starts only once, and as a learner. Otherwise it could forget a vote.
		c.decline(*r, false)
		return false
	case s.replica != nil && s.lastReplica.Generation() == id.Generation() && r.summary.Applied.Index < s.replica.Summary().Applied.Index:
		// A replica that was rightly removed has applied less than its successor starts with. This is of another history.
		c.decline(*r, false)
		return false
	}
	if s.replica != nil {
		s.stop()
	}
	return true
}

func (c *Core) decline(r replacement, haveIt bool) {
	discard := func() error {
		r.data.Discard()
		return nil
	}
	c.host.Go(discard, func() {
		c.afterSync(func() { r.reply(haveIt) })
	})
}

// replaced starts the new replica, whose state is now durable in the store.
func (c *Core) replaced(r replacement) {
	c.slots[r.summary.Shard].replacing = false
	if r.summary.IsTombstone() {
		return
	}
	log := r.log
	if log == nil {
		log = raftlog.New(r.summary.Shard, uint64(r.summary.Replica), r.summary.Applied)
	}
	if r.keepsLog {
		log.GoOnFrom(r.summary.Applied.Index)
	} else {
		log.Restart(r.summary.Applied)
	}
	c.slots[r.summary.Shard].start(r.summary, log)
	// A generation is offered only once, so its first replica has no past that a disk in doubt could have forgotten.
	if r.log != nil && r.relapses == c.doubt.relapses || r.founds {
		c.slots[r.summary.Shard].replica.Resume(r.doubt)
	}
	c.retireIfSuperseded(c.slots[r.summary.Shard])
	c.afterSync(func() { r.reply(true) })
}
