package store

import (
	"errors"
	"math"
)

// A node whose log or checkpoint meets a full disk fails, with all its shards. So a snapshot, which
// can wait, looks at the disk first, and never takes the last of it. A merge can't wait: nothing else would free any room.

// ErrNoRoom means that a snapshot would have taken the disk's reserve. The store is unharmed.
var ErrNoRoom = errors.New("the disk has no room for it beyond its reserve")

const (
	// The reserve is a twentieth of the disk, within these bounds.
	reserveShare           = 20
	minReserve, maxReserve = 16 << 20, 2 << 30
	// A shard that lives here already leaves only this much. It has no other home, may be needed for a majority, and frees its old copy.
	residentReserve = 2 << 20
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

// fits reports whether so many more bytes may be written for the snapshot.
func (s *staged) fits(size int) bool {
	free, reserve := s.store.space()
	if !s.newcomer {
		reserve = min(reserve, residentReserve)
	}
	return free >= reserve+uint64(size)
}
