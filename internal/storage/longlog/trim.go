package longlog

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/parcelwise/waybill/internal/base/durable"
)

const (
	// An idle log saves its clock this many times in the time that it keeps, or has been open if that is less. A restart loses what was not saved.
	clockSaves = 64
	// A reader of the oldest entries starts so far ahead of the trimming, but by no more than this share of the log.
	headStart, headStartShare = time.Minute, 8
)

// Trim deletes what is too old or too much. A checkpoint does that too.
func (l *Log) Trim() error {
	l.job.Lock()
	defer l.job.Unlock()
	l.thaw()
	return l.trim()
}

func (l *Log) trim() error {
	before := l.size.Load()
	if _, err := l.makeRoom(0); err != nil {
		return err
	}
	if l.size.Load() == before && l.now()-l.savedAt <= min(time.Duration(l.keep.Load()), l.now()-l.openedAt)/clockSaves {
		return nil
	}
	return l.save(nil)
}

// makeRoom deletes volumes, oldest first, until none is too old and so many more bytes fit.
func (l *Log) makeRoom(wanted uint64) (fits bool, err error) {
	defer l.measure()
	all, disk := l.allSeries(), l.roomFor(wanted)
	allowed := int64(min(l.config.MaxBytes, math.MaxInt64/2)) - l.size.Load() - int64(wanted)
	var shortened []*series
	kept := false
	for len(all) > 0 {
		s := slices.MinFunc(all, byAge)
		if allowed >= 0 && l.now()-s.made < time.Duration(l.keep.Load()) {
			if disk.spare >= 0 {
				break
			}
			if !disk.isWorthDropping(s) {
				all, kept = slices.DeleteFunc(all, func(other *series) bool { return other == s }), true
				continue
			}
		}
		if allowed < 0 || disk.spare < 0 {
			made := s.made
			l.crowdedOut.Store(&made)
		}
		start, shared := s.start, l.sharedBy(volumeID{s.id, s.first})
		if err := l.dropFirst(s); err != nil {
			return false, err
		}
		size := int64(s.start - start)
		allowed, disk.spare, shortened = allowed+size, disk.spare+max(size-shared, 0), append(shortened, s)
		all = slices.DeleteFunc(all, (*series).empty)
	}
	// Volumes that are kept need their successor, or the log would have a gap.
	return allowed >= 0 && (disk.spare >= 0 || kept), l.syncDeletions(shortened)
}

// syncDeletions must come before the manifest forgets volumes of some series. A crash might otherwise bring those back for ever.
func (l *Log) syncDeletions(of []*series) (err error) {
	var folders []string
	for _, s := range of {
		if folder := l.config.FS.PathDir(l.path(volumeID{series: s.id})); !slices.Contains(folders, folder) {
			folders = append(folders, folder)
			// A folder goes if someone deletes the log to make room.
			if failure := durable.SyncOn(l.config.FS, folder); !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	return err
}

// Outlasts reports whether the log has room to keep an entry for so long.
func (l *Log) Outlasts(span time.Duration) bool {
	made := l.crowdedOut.Load()
	return l.size.Load() > 0 && (made == nil || l.now()-*made >= span)
}

// lastingFrom returns the time before which volumes will soon be deleted, for their age or for room.
func (l *Log) lastingFrom() time.Duration {
	now := l.now()
	edge := now - time.Duration(l.keep.Load())
	if made := l.crowdedOut.Load(); made != nil {
		edge = max(edge, *made)
	}
	return edge + min((now-edge)/headStartShare, headStart)
}

// GiveWay frees the disk's reserve from a log that is not open. A node whose disk is full would never get as far as Trim.
func GiveWay(config Config) error {
	l := &Log{config: config}
	disk := l.roomFor(0)
	if disk.spare >= 0 {
		return nil
	}
	m, err := l.readManifest()
	if manifestIsLost(err) {
		m = manifest{}
	} else if err != nil {
		return nil // Open deals with that.
	}
	all := []*series{&m.own}
	for _, s := range m.shards {
		for _, p := range s.parts {
			all = append(all, p.series)
		}
	}
	disk.spare += l.removeUnlisted(all)
	if all = slices.DeleteFunc(all, (*series).empty); disk.spare >= 0 || len(all) == 0 {
		return nil
	}
	shortened := slices.Clone(all)
	for ; disk.spare < 0 && len(all) > 0; all = slices.DeleteFunc(all, (*series).empty) {
		s := slices.MinFunc(all, byAge)
		if !disk.isWorthDropping(s) {
			all = slices.DeleteFunc(all, func(other *series) bool { return other == s })
			continue
		}
		// After a failure, the manifest may list volumes that are already gone.
		_, freed := l.weigh(volumeID{s.id, s.first})
		disk.spare += freed
		if err := l.dropFirst(s); err != nil {
			return err
		}
	}
	if err := l.syncDeletions(shortened); err != nil {
		return err
	}
	return l.writeManifest(&m)
}

// removeUnlisted deletes volumes that Open would, and returns what that has freed. It leaves any error for Open to meet.
func (l *Log) removeUnlisted(listed []*series) (freed int64) {
	next := map[uint64]uint64{}
	for _, s := range listed {
		next[s.id] = max(next[s.id], s.next)
	}
	for _, folder := range Folders(l.config.FS, l.config.Dir) {
		ids, _ := l.volumesIn(folder)
		for _, id := range ids {
			if id.number < next[id.series] {
				continue
			}
			for _, path := range l.filesOf(id) {
				if _, own := l.weighFile(path); l.freeName(path) == nil {
					freed += own
				}
			}
		}
	}
	return freed
}

func byAge(a, b *series) int { return cmp.Compare(a.made, b.made) }

// allSeries returns those that have volumes.
func (l *Log) allSeries() []*series {
	all := []*series{&l.own}
	l.each(func(_ uint32, s *shardLog) {
		for _, p := range s.parts {
			all = append(all, p.series)
		}
	})
	return slices.DeleteFunc(all, (*series).empty)
}

func (l *Log) measure() {
	size, oldest := uint64(0), l.now()
	for _, s := range l.allSeries() {
		size, oldest = size+s.end-s.start, min(oldest, s.began)
	}
	l.size.Store(int64(size))
	l.oldest.Store(int64(oldest))
}

// dropFirst deletes a volume before the manifest says so, so that a crash leaves none behind that nothing names.
func (l *Log) dropFirst(s *series) error {
	id, shorter := volumeID{s.id, s.first}, *s
	if shorter.first++; shorter.empty() {
		shorter.start = shorter.end
	} else {
		// One that is damaged takes on the time and the bytes of the one before.
		next := l.openVolume(volumeID{s.id, shorter.first})
		if next.close(); next.err == nil {
			shorter.start, shorter.made = next.start, next.made
		} else if mayPass(next.err) {
			return next.err
		}
	}
	if shorter.began = shorter.made; s.id != 0 {
		shorter.began = s.made // All that was made after that is still there.
	}
	l.update(s, shorter)
	for _, path := range l.filesOf(id) {
		if err := l.remove(path); err != nil {
			return err
		}
	}
	return nil
}

// dropAll deletes a series that is no longer in use.
func (l *Log) dropAll(s *series) (err error) {
	for number := s.first; number < s.next; number++ {
		err = errors.Join(err, l.remove(l.path(volumeID{s.id, number})))
	}
	return err
}

// remove leaves a volume behind if its inode is on a bad sector. That must not keep the later ones.
func (l *Log) remove(path string) error {
	err := l.freeName(path)
	if durable.BadSector(err) {
		l.note(path, err)
		return nil
	}
	return err
}

func (l *Log) freeName(path string) error {
	err := l.config.FS.Remove(path)
	if errors.Is(err, syscall.EIO) {
		_, lookUp := l.config.FS.Stat(path) // Only a read can show a bad sector.
		return errors.Join(err, lookUp)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
