package store

import (
	"errors"
	"math"
	"time"
)

// A node whose log or checkpoint meets a full disk fails, with all its shards. So a snapshot, which
// can wait, looks at the disk first, and never takes the last of it. A rewrite always begins, as nothing
// else would free any room and its size is not known ahead. It is broken off if the disk is about to fill.

// ErrNoRoom means that a snapshot or a rewrite would have taken the disk's reserve. The store is unharmed.
var ErrNoRoom = errors.New("the disk has no room for it beyond its reserve")

const (
	// The reserve is a twentieth of the disk, within these bounds.
	reserveShare           = 20
	minReserve, maxReserve = 16 << 20, 2 << 30
	// A shard that lives here already leaves only this much. It has no other home, may be needed for a majority, and frees its old copy.
	residentReserve = 2 << 20
	// A rewrite leaves this share of the reserve, or of what was free if that is less.
	rewriteShare = 4
	// With less room than this, a rewrite might take it all within one stint.
	tightRoom = 64 << 20
	// One that was broken off waits so many times as long as it ran, and at least minPutOff.
	putOffFactor, minPutOff = 4, 10 * time.Second
)

// space returns how much of the disk is free, and its reserve. A disk that can't tell counts as endless.
func (s *Store) space() (free, reserve uint64) {
	if s.usage != nil {
		if disk, err := s.usage(); err == nil && disk.TotalBytes > 0 {
			return disk.AvailBytes, min(max(disk.TotalBytes/reserveShare, minReserve), maxReserve)
		}
	}
	return math.MaxUint64, 0
}

// isFilling reports whether the disk is over 90% full, which is more than the balancer allows.
func (s *Store) isFilling() bool {
	if s.usage == nil {
		return false
	}
	disk, err := s.usage()
	return err == nil && disk.UsedBytes > 9*disk.AvailBytes
}

// fits reports whether so many more bytes may be written for the snapshot.
func (s *staged) fits(size int) bool {
	free, reserve := s.store.space()
	if !s.newcomer {
		reserve = min(reserve, residentReserve)
	}
	return free >= reserve+uint64(size)
}

// checkRoom returns ErrNoRoom if the rewrite must be broken off.
func (r *rewrite) checkRoom() error {
	free, reserve := r.store.space()
	if !r.marks() && free <= min(r.freeAtFirst, reserve)/rewriteShare {
		return ErrNoRoom
	}
	return nil
}

// putOff leaves a segment out of the chores for a while, so that the tidier goes on to those that fit. The caller holds s.writing.
func (s *Store) putOff(first *segment, ran time.Duration) {
	wait := max(putOffFactor*ran, minPutOff)
	s.log.Warn("the disk is nearly full, so a merge in the store is put off", "for", wait.Round(time.Second))
	first.putOffUntil = time.Now().Add(wait)
}

// taken reports whether a new chore must leave the segment alone.
func (s *segment) taken() bool {
	return s.busy || !s.putOffUntil.IsZero() && time.Now().Before(s.putOffUntil)
}
