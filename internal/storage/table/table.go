package table

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const defaultMemory = 64 << 20

// Config says where tables are. Only Dir is required, and it must exist.
type Config struct {
	FS  vfs.FS
	Dir string
	// Memory bounds all filters and indexes together, in bytes.
	Memory int64
	// Watch, if set, runs each wait for the disk that does not go through FS.
	Watch func(wait func())
}

// A Set is the tables of one folder, which share a budget of memory.
type Set struct {
	fs     vfs.FS
	dir    string
	sieves sieves
	budget budget
	files  files
	watch  func(wait func())
	asked  asked
	crews  crews
	// cursors counts those that have moved, and are not closed.
	cursors atomic.Int64
}

// NewSet does not touch the disk.
func NewSet(config Config) *Set {
	s := &Set{fs: cmp.Or(config.FS, vfs.Default), dir: config.Dir}
	s.budget.limit, s.files.limit = cmp.Or(config.Memory, defaultMemory), mayOpen()
	s.asked = newAsked(s.budget.limit)
	if s.watch = config.Watch; s.watch == nil {
		s.watch = func(wait func()) { wait() }
	}
	return s
}

// Close frees what the set keeps for reading. No call may be running. Its tables must be closed one by one.
func (s *Set) Close() { s.crews.dismiss() }

// Path returns where a table's file is.
func (s *Set) Path(number uint64) string { return s.fs.PathJoin(s.dir, Name(number)) }

// A Table may be read by many goroutines at once.
type Table struct {
	// These are nil until they are needed.
	// sieve is set if this process wrote the table, with a fine filter.
	sieve  *sieve
	filter atomic.Pointer[filter]
	index  atomic.Pointer[index]

	Info
	set *Set

	// loading is held while the filter or the index is read.
	loading sync.Mutex
	handle  handle
	// misses counts the packs that were wanted since one was found in the kernel's cache.
	misses atomic.Uint32

	filterHolding, indexHolding holding

	// patch, if set, has some pages that count in the place of the file's (patch.go). They are loaded into patched.
	patch        *Table
	loadingPatch sync.Mutex
	patched      pages
}

// Open does not touch the disk.
func (s *Set) Open(info Info) *Table {
	t := &Table{Info: info, set: s}
	s.budget.open(t)
	return t
}

// Close frees the table. No call but MayHave may be running, and later ones fail.
func (t *Table) Close() error {
	h := &t.handle
	h.Lock()
	defer h.Unlock()
	if h.closed {
		return nil
	}
	h.closed = true
	t.set.budget.close(t)
	return t.set.files.close(h)
}

// Remove closes the table, and deletes its file if that is still there.
func (t *Table) Remove() error {
	closeErr, err := t.Close(), t.set.fs.Remove(t.set.Path(t.Number))
	if errors.Is(err, fs.ErrNotExist) {
		return closeErr
	}
	return errors.Join(closeErr, err)
}

// MayHave is false only for a hash that the writer was not told of. It never waits, so it may be true until the filter is loaded.
func (t *Table) MayHave(hash uint64) bool {
	if t.sieve != nil && !t.sieve.admits(hash) {
		return false
	}
	f := t.filter.Load()
	return f == nil || f.admits(hash)
}

// Admits is MayHave, but first loads the filter if there is room.
func (t *Table) Admits(hash uint64) (bool, error) {
	err := t.loadFilter()
	return err == nil && t.MayHave(hash), err
}

// Covers reports whether a key is within the table's range.
func (t *Table) Covers(key []byte) bool {
	return bytes.Compare(t.First, key) <= 0 && bytes.Compare(key, t.Last) <= 0
}

// Locate returns the only pack that can hold a key, if any can. It waits for the disk only to load the index.
func (t *Table) Locate(key []byte) (_ Place, ok bool, _ error) {
	if !t.Covers(key) {
		return Place{}, false, nil
	}
	x, err := t.loadIndex()
	if err != nil {
		return Place{}, false, err
	}
	offset, size := x.locate(key)
	return Place{t, offset, size, x.dictionary}, true, nil
}

// Span appends the packs that can hold a key from first to last, in order. It stops after most of them, and reports whether there are more.
func (t *Table) Span(places []Place, first, last []byte, most int) (_ []Place, more bool, _ error) {
	if bytes.Compare(first, t.Last) > 0 || bytes.Compare(last, t.First) < 0 {
		return places, false, nil
	}
	x, err := t.loadIndex()
	if err != nil {
		return places, false, err
	}
	from, size, hasLast := x.locateRange(first, last)
	places = append(places, Place{t, from, size, x.dictionary})
	if !hasLast {
		to, _ := x.locate(last)
		for w := x.walkFrom(from + 1); w.next() && w.offset <= to; {
			if most--; most == 0 {
				return places, true, nil
			}
			places = append(places, Place{t, w.offset, w.size, x.dictionary})
		}
	}
	return places, false, nil
}

// Samples has a bit for each of 64 bytes that are evenly spaced through a table's packs.
type Samples uint64

// Share returns about how much of the table the samples stand for.
func (s Samples) Share() float64 { return float64(bits.OnesCount64(uint64(s))) / 64 }

// SamplesBetween returns those from the pack of one key up to, but without, that of another. It never waits, so it has none until the index is loaded.
func (t *Table) SamplesBetween(start, end []byte) Samples {
	x := t.index.Load()
	if x == nil {
		return 0
	}
	before := func(key []byte) Samples {
		offset := t.indexAt
		if bytes.Compare(key, t.Last) <= 0 {
			offset, _ = x.locate(key)
		}
		return 1<<((64*offset+t.indexAt/2)/t.indexAt) - 1
	}
	return before(end) &^ before(start)
}

// Find is Locate for a key that the filter admits, by its hash.
func (t *Table) Find(hash uint64, key []byte) (_ Place, ok bool, _ error) {
	if !t.Covers(key) {
		return Place{}, false, nil
	}
	if admits, err := t.Admits(hash); !admits {
		return Place{}, false, err
	}
	return t.Locate(key)
}

// Load reads the index and the filter before they are needed, as far as there is room.
func (t *Table) Load() error {
	if t.set.budget.worthLoading(t.indexSize()) {
		if _, err := t.loadIndex(); err != nil {
			return err
		}
	}
	return t.loadFilter()
}

func (t *Table) loadIndex() (*index, error) {
	if x := t.index.Load(); x != nil {
		return x, nil
	}
	t.loading.Lock()
	defer t.loading.Unlock()
	if x := t.index.Load(); x != nil {
		return x, nil
	}
	x, err := t.readIndex()
	if err == nil {
		t.set.budget.keepIndex(t, x)
	}
	return x, err
}

func (t *Table) loadFilter() error {
	wanted := func() bool {
		return t.filter.Load() == nil && t.filterSize() > 0 && t.set.budget.worthLoading(t.filterSize())
	}
	if !wanted() {
		return nil
	}
	t.loading.Lock()
	defer t.loading.Unlock()
	if !wanted() {
		return nil
	}
	f, err := t.readFilter()
	if err == nil {
		t.set.budget.keepFilter(t, f, false)
	}
	return err
}

func (t *Table) readIndex() (*index, error) {
	return readPart(t, "the index", t.indexAt, t.indexSize(), t.parseIndex)
}

func (t *Table) readFilter() (*filter, error) {
	return readPart(t, "the filter", t.filterAt, t.filterSize(), t.parseFilter)
}

func readPart[T any](t *Table, name string, offset, size int64, parse func(*memory) (*T, error)) (part *T, _ error) {
	m, err := allocate(size)
	if err == nil {
		err = t.readAt(m.bytes, offset)
	}
	if err == nil {
		part, err = parse(m)
	}
	return part, t.blameAll(name, err)
}
