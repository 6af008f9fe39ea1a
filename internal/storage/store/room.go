package store

import (
	"errors"
	"math"
)

// A node whose log or checkpoint meets a full disk fails, with all its shards. So what can wait, a snapshot or
// a rewrite, looks at the disk first, and never takes the last of it.

// ErrNoRoom means that a snapshot would have taken the disk's reserve. The store is unharmed.
var ErrNoRoom = errors.New("the disk has no room for it beyond its reserve")

const (
	// The reserve is a twentieth of the disk, within these bounds.
	reserveShare           = 20
	minReserve, maxReserve = 16 << 20, 2 << 30
	// A shard that lives here already leaves only this part of it. It has no other home, and frees its old copy.
	residentShare = 8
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
		reserve /= residentShare
	}
	return free >= reserve+uint64(size)
}

// fits reports whether the disk can hold what a rewrite keeps beside its inputs. That may take from the reserve, as it gives it back.
func (v *survey) fits(inputs []*segment) bool {
	room := v.free - v.free/4
	if totalSize(inputs) <= room {
		return true
	}
	kept := 0.0
	for _, input := range inputs {
		kept += (1 - input.garbageShare(v)) * float64(input.size)
	}
	return kept <= float64(room)
}
