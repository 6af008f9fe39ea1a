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
	checkpointShare = 4
	// A round's entries from other owners may take this share, as a replica that catches up is sent many at once. With ample room, nobody counts them.
	roundShare, ampleRoom = 8, 2 << 30
)

// DiskSpace is a measurement of the node's disk, in bytes.
type DiskSpace struct{ Size, Free uint64 }

type room struct {
	// measured is nil if the disk can't tell, and synced is how far the log was on the disk then.
	measured *DiskSpace
	synced   uint64
	// spare is what will be free beyond the reserve once the log is synced, and may be less than nothing.
	spare int64
	// flushing is the size of the checkpoint that is under way, and flushed that of those that have ended since the measurement.
	flushing, flushed int64
	full              bool
	// intake is shard.Env.Intake.
	intake *atomic.Int64
}

// noteSpace comes before a round's news of syncs and checkpoints, which may have ended after the measurement.
func (c *Core) noteSpace(measured *DiskSpace) {
	if r := &c.standing.room; measured != r.measured {
		r.measured, r.synced, r.flushed = measured, c.syncs.synced, 0
	}
}

func (c *Core) updateRoom(buffered int64) {
	r, measured := &c.standing.room, c.standing.room.measured
	if r.full, r.intake = false, nil; measured == nil {
		return
	}
	reserve, end := min(max(measured.Size/reserveShare, minReserve), maxReserve), c.log.End()
	r.spare = int64(measured.Free) - int64(reserve+end-r.synced) - r.flushed
	// The next checkpoint stores what is applied, and logs the rest again.
	left := r.spare - r.flushing - max(buffered, int64(end-c.storeJobs.restatedAt))
	if r.full = left < roundShare; left < ampleRoom {
		r.intake = new(atomic.Int64)
		r.intake.Store(left / roundShare)
	}
}

// wantsCheckpoint is given what has been applied and logged since the last one.
func (r *room) wantsCheckpoint(buffered, logged int64) bool {
	share := max(r.spare/checkpointShare, 0)
	return r.measured != nil && (buffered > share || share > 0 && logged > share)
}

// checkpointEnded goes on counting its size, until the disk is measured again.
func (r *room) checkpointEnded() { r.flushed, r.flushing = r.flushed+r.flushing, 0 }
