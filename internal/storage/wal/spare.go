package wal

import (
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// minSpares lets the log move on to one spare while another follows it.
	minSpares = 2
	// maxSpares bounds the disk space that dropped segments keep.
	maxSpares = 8
)

// spares are empty segments, with durable names and headers, that follow the
// segment being written. Moving on to one costs Sync no I/O.
type spares struct {
	// making is held while a spare is made, so that numbers become durable in
	// order and a crash leaves no gap.
	making sync.Mutex
	next   uint64
	err    error // once set, it is unknown whether the number next is taken

	mu    sync.Mutex // never held during I/O
	ready []*segment

	// renewBelow is the first number whose file may be used again.
	renewBelow atomic.Uint64
}

func (s *spares) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.ready)
}

// takeSpare returns the next segment. Only if too few are ready must it make one.
func (d *directory) takeSpare() (*segment, error) {
	if err := d.ensureSpares(); err != nil {
		return nil, err
	}
	d.spares.mu.Lock()
	defer d.spares.mu.Unlock()
	s := d.spares.ready[0]
	d.spares.ready = d.spares.ready[1:]
	return s, nil
}

// ensureSpares makes spares from new files, until minSpares are ready.
func (d *directory) ensureSpares() error {
	if d.spares.count() >= minSpares {
		return nil
	}
	d.spares.making.Lock()
	defer d.spares.making.Unlock()
	for d.spares.count() < minSpares {
		name := d.fs.PathJoin(d.path, scratchName)
		file, err := d.fs.Create(name, writeCategory)
		if err != nil {
			return err
		}
		if err := d.makeSpare(&segment{file: file, salt: firstSalt(file, d.spares.next)}, name); err != nil {
			return err
		}
	}
	return nil
}

// firstSalt is secret on a real disk, so that no client can send bytes that
// would pass for a batch once they are stale. In memory it is repeatable.
func firstSalt(file vfs.File, number uint64) uint64 {
	if !onDisk(file) {
		return number
	}
	var secret [8]byte
	rand.Read(secret[:])
	return order.Uint64(secret[:])
}

// retire turns dropped segments into spares, and removes those not needed.
func (d *directory) retire(dropped []*segment) error {
	var err error
	for _, s := range dropped {
		name := d.name(s.number, segmentSuffix)
		if d.spares.count() >= maxSpares || d.spares.isOld(s) {
			err = errors.Join(err, s.file.Close(), d.fs.Remove(name))
			continue
		}
		d.spares.making.Lock()
		err = errors.Join(err, d.makeSpare(&segment{file: s.file, salt: s.salt, size: s.size, unwritten: s.unwritten}, name))
		d.spares.making.Unlock()
	}
	return err
}

// makeSpare takes over s, whose file is now called name. The header is durable
// before the new name is, so a segment with a bad header is always damage.
// The caller holds making.
func (d *directory) makeSpare(s *segment, name string) error {
	if d.spares.err != nil {
		return errors.Join(d.spares.err, s.file.Close())
	}
	s.number = d.spares.next
	if err := s.reset(d.firstFileSize); err != nil {
		return errors.Join(err, s.file.Close())
	}
	err := d.fs.Rename(name, d.name(s.number, segmentSuffix))
	if err == nil {
		err = d.handle.Sync()
	}
	if err != nil {
		d.spares.err = err
		return errors.Join(err, s.file.Close())
	}
	d.spares.next++

	d.spares.mu.Lock()
	defer d.spares.mu.Unlock()
	d.spares.ready = append(d.spares.ready, s)
	return nil
}
