package core

import (
	"errors"
	"sync/atomic"
)

// A node whose log or checkpoint meets a full disk fails. So it takes no entries and no calls while what is free
// would not hold its reserve, and the checkpoint of all that it has logged. It still votes, and goes on once there is room.
// Checkpoints come ever sooner on the way there, so that only the reserve goes unused.

var errFull = errors.New("the disk is full, so this node takes no calls until there is room")

const (
	// The reserve is a thousandth of the disk, within these bounds. It is for the last entries, for votes, and for the catalog.
	reserveShare           = 1000
	minReserve, maxReserve = 2 << 20, 64 << 20
	// A checkpoint is due once it would take this share of the room, so that entries still fit while it runs.
	// None is hurried for less than minCheckpoint, as each also writes a little for every shard.
	checkpointShare, minCheckpoint = 4, minReserve / 8
	// A round's entries from other owners may take this share, as a replica that catches up is sent many at once.
	// So may the node's own. With ample room, nobody counts them.
	roundShare, ampleRoom = 8, 2 << 30
)

// DiskSpace is a measurement of the node's disk, in bytes. Ballast is kept beyond the reserve, and Free includes what is left of it.
type DiskSpace struct{ Size, Free, Ballast uint64 }

func (d *DiskSpace) reserve() int64 {
	return int64(min(max(d.Size/reserveShare, minReserve), maxReserve) + d.Ballast)
}

type room struct {
	// measured is nil if the disk can't tell, and synced is how far the log was on the disk then.
	measured *DiskSpace
	synced   uint64
	// spare is what will be free beyond the reserve once the log is synced, and may be less than nothing.
	spare int64
	// flushing is the size of the checkpoint that is under way, and flushed that of those that have ended since the measurement.
	flushing, flushed int64
	// unapplied is the size of the entries that were not yet applied when the log ended at countedAt.
	unapplied int64
	countedAt uint64
	full      bool
	// intake is shard.Env.Intake, and own is owner.Env.DiskRoom.
	intake, own *atomic.Int64
}

// noteSpace comes before a round's news of syncs and checkpoints, which may have ended after the measurement.
func (c *Core) noteSpace(measured *DiskSpace) {
	if r := &c.standing.room; measured != r.measured {
		r.measured, r.synced, r.flushed = measured, c.syncs.synced, 0
	}
}

func (c *Core) updateRoom(buffered int64) {
	r, measured := &c.standing.room, c.standing.room.measured
	wasFull := r.full
	if r.full, r.intake, r.own = false, nil, nil; measured == nil {
		return
	}
	end := c.log.End()
	r.spare = int64(measured.Free) - measured.reserve() - int64(end-r.synced) - r.flushed
	left := r.left(buffered, end)
	if left < ampleRoom && c.round.beat || left < roundShare && !wasFull {
		r.unapplied, r.countedAt = c.unapplied(), end
		left = r.left(buffered, end)
	}
	if r.full = left < roundShare; left < ampleRoom {
		r.intake, r.own = new(atomic.Int64), new(atomic.Int64)
		r.own.Store(left / roundShare)
		r.intake.Store(left / roundShare)
	}
}

// left returns what will be spare once all is stored. An entry that is not applied counts
// twice: the next checkpoint logs it again, and a later one stores it.
func (r *room) left(buffered int64, end uint64) int64 {
	return r.spare - r.flushing - buffered - 2*(r.unapplied+int64(end-r.countedAt))
}

func (c *Core) unapplied() (size int64) {
	for _, s := range c.slots {
		if s.replica != nil {
			for _, e := range s.replica.Log().Unapplied() {
				size += int64(len(e.Data))
			}
		}
	}
	return size
}

// wantsCheckpoint is given what has been applied and logged since the last one. A full
// node waits until most is applied, or each checkpoint would log the rest again, into the reserve.
func (r *room) wantsCheckpoint(buffered, logged int64) bool {
	share := max(r.spare/checkpointShare, minCheckpoint)
	if r.full {
		return buffered > max(share, checkpointShare*r.unapplied)
	}
	return r.measured != nil && max(buffered, logged) > share
}

// holdsCheckpoint is false if one would meet the last byte, as when another program has taken its room. The log keeps its entries meanwhile.
func (r *room) holdsCheckpoint(buffered int64) bool {
	return !r.full || buffered+r.unapplied < r.spare+r.measured.reserve()
}

// wantsRenewal is given what has been logged since the last one began. A full node's votes and notes
// would in time take any reserve, as the log frees only whole files. So it starts new ones.
func (r *room) wantsRenewal(logged uint64) bool {
	return r.full && r.spare < -minCheckpoint && int64(logged) > minCheckpoint+checkpointShare*r.unapplied
}

// checkpointEnded goes on counting its size, until the disk is measured again.
func (r *room) checkpointEnded() { r.flushed, r.flushing = r.flushed+r.flushing, 0 }
