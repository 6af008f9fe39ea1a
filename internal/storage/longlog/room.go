package longlog

import "math"

const (
	// The log leaves a tenth of the disk free, within these bounds. That is twice what the store does, so the log gives way first.
	reserveShare           = 10
	minReserve, maxReserve = 32 << 20, 4 << 30
	// Volumes go for the disk's sake if that frees at least this share of their size.
	worthShare = 8
	// They also go for less, once the disk has only lastReserve beyond so many times the next volume. The store's checkpoint needs room too.
	lastReserve, volumesToSpare = minReserve / 2, 3
)

// diskRoom is what is free on the disk, while volumes are being deleted. To delete texts that the store still has frees nothing.
type diskRoom struct {
	log *Log
	// spare is what is free beyond the reserve, which may be less than nothing. Below floor, every byte counts.
	spare, floor int64
	// worthBefore is the number up to which the node's own volumes were found to be worth deleting.
	worthBefore uint64
}

// roomFor measures what would be left after so many more bytes. A disk that can't tell counts as endless.
func (l *Log) roomFor(wanted uint64) *diskRoom {
	if l.config.Usage != nil {
		if disk, err := l.config.Usage(); err == nil && disk.TotalBytes > 0 {
			reserve := int64(min(max(disk.TotalBytes/reserveShare, minReserve), maxReserve))
			return &diskRoom{log: l, spare: int64(disk.AvailBytes-wanted) - reserve, floor: lastReserve + volumesToSpare*int64(wanted) - reserve}
		}
	}
	return &diskRoom{log: l, spare: math.MaxInt64 / 2}
}

func (l *Log) spare() int64 { return l.roomFor(0).spare }

// isWorthDropping reports whether a series' first volume frees enough, alone or with some that follow it. Only the node's own borrow.
func (r *diskRoom) isWorthDropping(s *series) bool {
	if s.id != 0 || s.first < r.worthBefore || r.spare < r.floor {
		return true
	}
	var size, freed int64
	for number := s.first; number < s.next; number++ {
		all, own := r.log.weigh(volumeID{number: number})
		if size, freed = size+all, freed+own; worthShare*freed >= size {
			r.worthBefore = number + 1
			return true
		}
	}
	return false
}

// weigh returns the size of a volume's files, and how much of that their deletion would free.
func (l *Log) weigh(id volumeID) (size, freed int64) {
	for _, path := range l.filesOf(id) {
		all, own := l.weighFile(path)
		size, freed = size+all, freed+own
	}
	return size, freed
}

func (l *Log) weighFile(path string) (size, freed int64) {
	info, err := l.config.FS.Stat(path)
	if err != nil {
		return 0, 0
	}
	if l.config.HasOtherNames != nil && l.config.HasOtherNames(info) {
		return info.Size(), 0
	}
	return info.Size(), info.Size()
}

// sharedBy returns the size of a volume's texts, if the store still has that file.
func (l *Log) sharedBy(id volumeID) int64 {
	size, freed := l.weighFile(l.textsPath(id))
	return size - freed
}
