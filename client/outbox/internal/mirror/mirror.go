// Package mirror is a log of records that is kept twice, in two files.
//
// One file cannot tell a last record that a loss of power tore from one that was
// synced, acted on, and damaged later. To drop the first is right, and to drop
// the second sends a write twice. Two files can tell, by one invariant:
//
//	A record is synced in the first file before it is written to the second,
//	and counts once it is synced in both.
//
// So a crash tears one file at most, and the other is then whole and has every
// record that counts. Damage to one file looks the same, and is mended in the
// same way. The log is refused unless a whole file has every record that counts.
//
// That also lets a file be rewritten in place, as it is when the disk has no room
// for a new one: the other is whole and synced meanwhile.
package mirror

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/gofrs/flock"
)

// ErrDamaged means that neither file can be trusted to hold every record.
var ErrDamaged = errors.New("neither copy of the file is whole, or they are of another format")

var errUnrelated = errors.New("the file and its .copy are of two outboxes, or of two times: move the one that is not wanted aside")

// Log is an open log. It is for one goroutine at a time.
type Log struct {
	// lock settles who creates the files. Each of them is locked too, as this one may be removed, or a file have another name.
	lock   *flock.Flock
	copies [2]logFile
	// number is that of the last record. Numbers go on through Replace, so the two files can always be compared.
	number uint64
	// unsure is set while the files may differ, in the kernel or on the disk, from what has been appended.
	unsure bool
}

// Open opens or creates the log in path and path.copy, and returns its records.
// It changes no file that it refuses.
func Open(path string) (*Log, [][]byte, error) {
	real, second, err := resolve(path)
	if err != nil {
		return nil, nil, err
	}
	l := &Log{copies: [2]logFile{{path: real}, {path: second}}}
	var records [][]byte
	if err = l.lockAll(real + ".lock"); err == nil {
		records, err = l.recover()
	}
	if err != nil {
		return nil, nil, errors.Join(err, l.Close())
	}
	l.markUsed()
	return l, records, nil
}

func (l *Log) recover() ([][]byte, error) {
	var found [2]contents
	var unreadable error
	used := l.isUsed()
	for i, file := range l.copies {
		data, err := os.ReadFile(file.path)
		if !errors.Is(err, fs.ErrNotExist) {
			unreadable, used = errors.Join(unreadable, err), true
		}
		found[i] = parse(data)
		l.copies[i].size, l.copies[i].end = int64(len(found[i].valid)), int64(len(data))
	}
	best := found[0]
	if other := found[1]; other.number > best.number || other.number == best.number && !best.whole {
		best = other
	}
	// After a crash between an append's two writes, the first file is ahead by a record that does not count.
	secondSuffices := found[1].whole && found[0].number == found[1].number+1
	switch {
	case found[0].whole && found[1].whole && !best.continues(found[0]):
		// No crash leaves the first file behind the second. It was put there, and may have the only copy of its records.
		return nil, errUnrelated
	case best.whole, secondSuffices:
	case unreadable != nil:
		return nil, unreadable
	case !used:
		best = parse([]byte(magic))
	default:
		return nil, ErrDamaged
	}

	l.number = best.number
	for i := range l.copies {
		if !found[i].whole || found[i].number != best.number || !best.continues(found[i]) {
			if err := l.replace(i, best.valid, l.copies[1-i].end); err != nil {
				return nil, err
			}
		}
	}
	// A killed process may have left a record that can be read, and is not synced.
	l.unsure = true
	return best.records, l.Sync()
}

// Append adds a record. After an error it is not in the log, once Sync has succeeded.
func (l *Log) Append(record []byte) error {
	if err := l.Sync(); err != nil {
		return err
	}
	frame := appendFrame(nil, l.number+1, record)
	for i := range l.copies {
		if err := l.copies[i].write(frame); err != nil {
			l.unsure = true
			return errors.Join(err, l.Sync())
		}
	}
	l.number++
	for i := range l.copies {
		l.copies[i].size += int64(len(frame))
	}
	return nil
}

// Reserve makes both files at least so long, or else neither longer than it was.
func (l *Log) Reserve(length int) error {
	if err := l.Sync(); err != nil {
		return err
	}
	ends := [2]int64{l.copies[0].end, l.copies[1].end}
	for i := range l.copies {
		if err := l.copies[i].grow(int64(length)); err != nil {
			l.copies[0].end, l.copies[1].end, l.unsure = ends[0], ends[1], true
			return errors.Join(err, l.Sync())
		}
	}
	return nil
}

// Replace makes snapshot the only record. It must mean the same as those that it replaces: after a crash or
// an error, Open may return either. The files get the given length, or on a full disk keep their own.
func (l *Log) Replace(snapshot []byte, length int) error {
	if err := l.Sync(); err != nil {
		return err
	}
	data := appendFrame([]byte(magic), l.number, snapshot)
	for i := range l.copies {
		if err := l.replace(i, data, int64(length)); err != nil {
			l.unsure = true
			return err
		}
	}
	return nil
}

func (l *Log) replace(i int, data []byte, length int64) error {
	file, other := &l.copies[i], &l.copies[1-i]
	// Only the other is whole while this one is overwritten, and a killed process may have left it unsynced.
	if err := file.replace(data, length); !IsDiskFull(err) || file.lock == nil || change(other.path, 0, func(*os.File) error { return nil }) != nil {
		return err
	}
	file.owed = data
	return file.overwrite()
}

// Sync makes sure that the disk holds the records that were appended without an
// error, and no other. It has work to do only after an error.
func (l *Log) Sync() error {
	if !l.unsure {
		return nil
	}
	for i := range l.copies {
		if err := l.copies[i].overwrite(); err != nil {
			return err
		}
	}
	// In reverse, so that the second file never has a record which the first lacks.
	if err := l.copies[1].cutBack(); err != nil {
		return fmt.Errorf("syncing the copy: %w", err)
	}
	if err := l.copies[0].cutBack(); err != nil {
		return err
	}
	l.unsure = false
	return nil
}

// Size returns the bytes of records in the longer file.
func (l *Log) Size() int { return int(max(l.copies[0].size, l.copies[1].size)) }

// Close lets another Open have the log.
func (l *Log) Close() error {
	return errors.Join(release(l.copies[0].lock), release(l.copies[1].lock), release(l.lock))
}
