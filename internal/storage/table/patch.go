package table

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
)

// A patch takes a few items out of a large table, and copies none of the others. Each pack that loses items keeps its
// place and its size, and is padded with zeros. The index is made anew, as it has parts of keys.
//
// To overwrite the file at once would mislead its readers, and a crash could tear it. So the changed pages first go to
// a small table of their own, the patch, which serves as a redo log. A table that is opened with a patch reads those
// pages from there. Once nobody reads the old table, WriteBack puts them into the file, and the patch can go.

// ErrCannotPatch means that a pack has outgrown its place, or that the patch would be too large.
var ErrCannotPatch = errors.New("the table must be written anew")

// pages are some of a file's, by their offsets.
type pages map[int64][]byte

var emptyPage [page]byte

// A Patcher walks all packs of a table. Keep or Replace must follow each call of Next that returns true.
type Patcher struct {
	cursor *Cursor
	// left is how many more bytes of packs may be replaced.
	left int
	// memory is how many more bytes the changed pages may take.
	memory  *int
	changed pages
	info    Info
	index   indexBuilder
	// empty are the packs that wait for the low of the next one with items.
	empty []Place
	err   error
}

// Patch starts a patch that replaces at most limit bytes of packs, in a table that has no filter and no patch. Close must follow.
// Its pages are held in memory until they are written back. It takes their size from memory, which several patches may share.
func (t *Table) Patch(limit int, memory *int) *Patcher {
	p := &Patcher{cursor: t.Cursor(nil, nil), left: limit, memory: memory, changed: pages{}}
	p.info = Info{Number: t.Number, Packs: t.Packs, indexAt: t.indexAt}
	if c := p.cursor; c.begin() {
		c.walk = c.walk.index.walkFrom(0)
	}
	return p
}

// Next returns the next pack that has items, and its last key. They are good until the next call.
func (p *Patcher) Next() (last, pack []byte, ok bool) {
	c := p.cursor
	for p.Err() == nil && c.Next() {
		if len(c.pack) > 0 {
			return c.last, c.pack, true
		}
		p.empty = append(p.empty, p.place())
	}
	return nil, nil, false
}

// Dictionary is that of the present pack, as in a Place.
func (p *Patcher) Dictionary() *compact.Dictionary { return p.cursor.Dictionary() }

// Err tells a fault from the end.
func (p *Patcher) Err() error { return errors.Join(p.err, p.cursor.err) }

// Close ends the use of the patcher.
func (p *Patcher) Close() { p.cursor.Close() }

func (p *Patcher) place() Place {
	return Place{table: p.cursor.table, offset: p.cursor.walk.offset, size: p.cursor.walk.size}
}

// Keep leaves the present pack as it is. It needs the key of the pack's first item.
func (p *Patcher) Keep(first []byte) { p.addToIndex(first, p.cursor.last) }

// Replace puts some of the present pack's items, or none, in its place. They have the keys from first to last.
func (p *Patcher) Replace(first, last, pack []byte) {
	at := p.place()
	if len(pack) == 0 {
		p.empty, last = append(p.empty, at), nil
	} else {
		p.addToIndex(first, last)
	}
	stored := codec.AppendBytes(append(codec.AppendBytes(nil, last), paddedPack), pack)
	if len(stored)+sumSize > at.size {
		stored = append(codec.AppendBytes(stored[:0], last), paddedPack|compressedPack)
		stored = codec.AppendBytes(stored, s2.EncodeBest(nil, pack))
	}
	if p.left -= at.size; p.left < 0 || len(stored)+sumSize > at.size {
		p.giveUp()
		return
	}
	stored = append(stored, make([]byte, at.size-sumSize-len(stored))...)
	p.overwrite(seal(stored, 0, p.info.Number, at.offset), at.offset)
}

// giveUp leaves its memory to the other patches.
func (p *Patcher) giveUp() {
	*p.memory += len(p.changed) * page
	p.changed, p.err = nil, ErrCannotPatch
}

// PatchMemory returns what a patch takes while its table is read.
func (t *Table) PatchMemory() int { return t.Packs * page }

func (p *Patcher) addToIndex(first, last []byte) {
	var low []byte
	if p.info.First == nil {
		p.info.First = bytes.Clone(first)
	} else {
		low = lowBetween(p.info.Last, first)
	}
	p.info.Last = append(p.info.Last[:0], last...)
	p.addEmpty(low)
	p.index.add(low, p.cursor.walk.offset, p.cursor.walk.size)
}

// addEmpty gives the empty packs the low of the pack that follows them, so that no key belongs to them.
func (p *Patcher) addEmpty(low []byte) {
	for _, at := range p.empty {
		p.index.add(low, at.offset, at.size)
	}
	p.empty = p.empty[:0]
}

func (p *Patcher) overwrite(data []byte, offset int64) {
	t := p.cursor.table
	for len(data) > 0 && p.err == nil {
		start := offset &^ (page - 1)
		if p.changed[start] == nil {
			if *p.memory < page {
				p.giveUp()
				return
			}
			p.changed[start], *p.memory = make([]byte, page), *p.memory-page
			if size := min(page, t.Size-start); size > 0 {
				p.err = t.blameAll("a page", t.readAt(p.changed[start][:size], start))
			}
		}
		n := copy(p.changed[start][offset-start:], data)
		data, offset = data[n:], offset+int64(n)
	}
}

// Finish follows the last pack. It writes and syncs the patch under a new number, and opens the table as that leaves it.
// The old table stays as it was, and the two share a file. The dictionary takes the place of the old table's, if that has one.
func (p *Patcher) Finish(number uint64, dictionary *compact.Dictionary) (patched, patch *Table, _ error) {
	old, info := p.cursor.table, p.info
	if err := p.Err(); err != nil {
		return nil, nil, err
	} else if info.First == nil {
		return nil, nil, ErrCannotPatch
	}
	info.Last = slices.Clip(info.Last)
	p.addEmpty(append(info.Last, 0))
	index := seal(p.index.appendTo(nil, dictionary), 0, info.Number, info.indexAt)
	info.Size = info.indexAt + int64(len(index))
	info.filterAt = info.Size
	if p.overwrite(append(index, make([]byte, max(old.Size-info.Size, 0))...), info.indexAt); p.err != nil {
		return nil, nil, p.err
	}
	w := old.set.Create(number, Options{Category: Sweeps})
	for _, offset := range slices.Sorted(maps.Keys(p.changed)) {
		key := binary.BigEndian.AppendUint64(nil, uint64(offset))
		w.Add(key, key, p.changed[offset])
	}
	patch, err := w.Finish()
	if err != nil {
		return nil, nil, err
	}
	return old.set.OpenPatched(info, patch), patch, nil
}

// OpenPatched is Open for a table whose patch may not have been written back. The patch must outlive the table.
func (s *Set) OpenPatched(info Info, patch *Table) *Table {
	t := s.Open(info)
	t.patch = patch
	return t
}

// loadPatch returns damage to the patch as a cause, as it is the patched table that has lost something.
func (t *Table) loadPatch() (pages, error) {
	t.loadingPatch.Lock()
	defer t.loadingPatch.Unlock()
	if t.patched != nil {
		return t.patched, nil
	}
	loaded, c := pages{}, t.patch.Cursor(nil, nil)
	defer c.Close()
	for c.Next() {
		// Most pages of a large patch are empty.
		data := emptyPage[:]
		if !bytes.Equal(c.Pack(), data) {
			data = bytes.Clone(c.Pack())
		}
		loaded[int64(binary.BigEndian.Uint64(c.Last()))] = data
	}
	if damage, ok := errors.AsType[*Damage](c.Err()); ok {
		return nil, damage.Cause
	} else if c.Err() != nil {
		return nil, c.Err()
	}
	t.patched = loaded
	return loaded, nil
}

// readPatched does not touch the patched pages in the file, which may be torn, or lie beyond its end.
func (t *Table) readPatched(buf []byte, offset int64) error {
	patched, err := t.loadPatch()
	for len(buf) > 0 && err == nil {
		start, size := offset&^(page-1), 0
		if patched[start] != nil {
			size = copy(buf, patched[start][offset-start:])
		} else {
			for ; size < len(buf) && patched[start] == nil; start += page {
				size = min(len(buf), int(start+page-offset))
			}
			err = t.readFile(buf[:size], offset)
		}
		buf, offset = buf[size:], offset+int64(size)
	}
	return err
}

// Sweeps is the category of what is written to take items off the disk. All patches are.
const Sweeps vfs.DiskWriteCategory = "sweeps"

// WriteBack puts the patch's pages into the file, and syncs it. The old table must no longer be read. This one may be,
// and afterwards Open can take the place of OpenPatched. After a crash it is simply called again.
func (t *Table) WriteBack() error {
	patched, err := t.loadPatch()
	if err != nil {
		return t.blameAll("the patch", err)
	}
	file, err := t.set.fs.OpenReadWrite(t.set.Path(t.Number), Sweeps)
	if err != nil {
		return err
	}
	for _, offset := range slices.Sorted(maps.Keys(patched)) {
		if _, err := file.WriteAt(patched[offset], offset); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	return errors.Join(file.Sync(), file.Close())
}
