package store

import (
	"bytes"
	"errors"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// If one parcel in ten thousand is erased early, nearly every event file has a few dead events at each purge.
// So a sweep patches such a file, and copies only the packs that change (table/patch.go). That takes three steps:
//
//  1. The sweep writes the patch, and commits a segment that has both the old file and the patch.
//  2. The last reading of the old segment ends. Until then a snapshot may still need the dead events.
//  3. A chore writes the patch back into the file, and commits a segment without the patch.
//
// The three segments share a file. Each holds the next, so that only the last one deletes it.

// patchShare bounds a patch, as a share of its file. It also bounds the room that patches may leave unused in the file.
// A tiny file would hardly ever be patched within an eighth.
func (s *sizes) patchShare() int {
	if s.tiny {
		return 2
	}
	return 8
}

// patchMemory returns what a sweep's patches may take, beside those that have yet to be written back. A file that needs more is copied.
func (v *survey) patchMemory() int {
	left := v.sizes.patches
	for _, file := range v.files {
		if file.patch != nil {
			left -= file.patch.PatchMemory()
		}
	}
	return left
}

// worthPatching reports whether an event file has so little garbage that a sweep should not copy all the rest.
func (s *segment) worthPatching(sizes *sizes) bool {
	return s.patch == nil && s.vacated < enoughVacated && float64(sizes.patchShare())*(float64(s.mainSize)-s.liveSize()) < float64(s.mainSize)
}

// A filePatcher is told in order of the live events of one file, and takes the others out of their packs.
type filePatcher struct {
	store   *Store
	file    *segment
	patcher *table.Patcher
	cursor  eventCursor
	// names is set for a coded file. All its live events are coded again, to learn which names its dictionary must keep.
	names   *compact.Subset
	encoder packEncoder
	decoder packDecoder
	// err is the first. The sweep then copies the file instead.
	err error
	// size and items are what is left of the file's.
	size, items int
	samples     table.Samples

	// The present pack is of slot, and had so many bytes and events.
	slot               slot
	hadSize, hadEvents int
	// pack has its live events so far, but for the open stretch of key. It begins at the key first.
	pack, first, last, key []byte
	open                   stretch
	events                 int
}

func (s *Store) newFilePatcher(file *segment, memory *int) *filePatcher {
	p := &filePatcher{store: s, file: file, size: file.size, items: file.items}
	p.patcher = file.main.Patch(int(file.main.Size)/s.sizes.patchShare(), memory)
	p.cursor.source = patcherPacks{p}
	return p
}

func (p *filePatcher) keep(record *point, pointer *stretch) {
	if p.err != nil {
		return
	}
	p.samples |= p.file.samplesOf(record, pointer)
	p.err = p.cursor.follow(record, pointer, func(s *stretch) error {
		o := &p.open
		if o.count == 0 || o.first+o.count != s.first || !bytes.Equal(o.field, s.field) || !bytes.Equal(p.key, record.key) {
			p.endStretch()
			p.key, o.field, o.first = append(p.key[:0], record.key...), append(o.field[:0], s.field...), s.first
		}
		o.count, o.events = o.count+s.count, append(o.events, s.events...)
		return nil
	})
}

func (p *filePatcher) endStretch() {
	o := &p.open
	if o.count == 0 {
		return
	}
	if len(p.pack) == 0 {
		p.first = eventsKey(p.first[:0], point{p.slot, p.key}, o.field, o.first)
	}
	p.last = eventsKey(p.last[:0], point{p.slot, p.key}, o.field, o.last())
	p.pack, p.events = o.appendTo(p.pack, p.key), p.events+int(o.count)
	o.count, o.events = 0, o.events[:0]
}

// nextPack ends the present pack, if there is one. The cursor asks for the next only once it has passed all of this.
func (p *filePatcher) nextPack() (slot, []byte, error) {
	p.endStretch()
	stored := p.pack
	if p.names != nil && p.events > 0 {
		stored = p.encoder.encodeEvents(p.last, p.pack)
	}
	if p.events < p.hadEvents {
		p.patcher.Replace(p.first, p.last, stored)
		p.size, p.items = p.size+len(p.pack)-p.hadSize, p.items+p.events-p.hadEvents
	} else if p.events > 0 {
		p.patcher.Keep(p.first)
	}
	last, pack, err := p.readPack()
	p.slot, p.hadSize, p.hadEvents, p.pack, p.events = keySlot(last), len(pack), 0, p.pack[:0], 0
	var s stretch
	for r := codec.NewReader(pack); r.More(); p.hadEvents += int(s.count) {
		r.Bytes()
		s.read(&r)
	}
	return p.slot, pack, err
}

func (p *filePatcher) readPack() (last, plain []byte, err error) {
	last, pack, ok := p.patcher.Next()
	if !ok {
		return nil, nil, p.patcher.Err()
	}
	dictionary := p.patcher.Dictionary()
	if dictionary != nil && p.names == nil {
		p.names = compact.NewSubset(dictionary)
		p.encoder.names = p.names
	}
	plain, err = p.decoder.decode(dictionary, last, pack)
	return last, plain, err
}

// patcherPacks leaves the closing to the sweep.
type patcherPacks struct{ *filePatcher }

func (p patcherPacks) next() (slot, []byte, error) { return p.nextPack() }

func (patcherPacks) close() {}

// end returns the segment that takes the file's place, or nil if the file must be copied after all.
func (p *filePatcher) end() (*segment, error) {
	err := p.err
	if err == nil {
		p.cursor.reach(&point{slot: noSlot})
		err = p.cursor.err()
	}
	var patched, patch *table.Table
	if err == nil {
		var dictionary *compact.Dictionary
		if p.names != nil {
			dictionary = p.names.Dictionary()
		}
		patched, patch, err = p.patcher.Finish(p.store.lastNumber.Add(1), dictionary)
	}
	// A copy passes over damage to a lost shard, and reports any other.
	_, isDamage := errors.AsType[*table.Damage](err)
	_, isHole := errors.AsType[*hole](err)
	if isDamage || isHole || errors.Is(err, table.ErrCannotPatch) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	out := p.store.successorOf(p.file, patched)
	out.patch, out.size, out.items = patch, p.size, p.items
	out.keepSamples(p.samples, out.start.slot)
	return out, nil
}

// successorOf returns a segment for another state of an event file. It must not delete the file unless it is committed.
func (s *Store) successorOf(file *segment, main *table.Table) *segment {
	out := s.newSegment(eventsLevel, file.census, main, nil)
	out.sharesFile = true
	return out
}

// takeOver makes a new segment the owner of the file that it shares with an input. The caller holds s.writing.
func (c *chore) takeOver(out *segment) {
	for _, in := range c.inputs {
		if in.id == out.id {
			in.sharesFile, out.sharesFile = true, false
			in.successor, out.vacated = hold([]*segment{out})[0], in.vacated
			out.followsReaders.Store(true)
		}
	}
}

// leaveFile follows the last use of a segment that has a successor.
func (s *Store) leaveFile(successor *segment) {
	successor.followsReaders.Store(false)
	s.release([]*segment{successor})
	s.wakeTidier()
}

func (v *survey) planWriteBacks() {
	for _, file := range v.sweepable {
		if file.patch != nil && !file.taken() && !file.followsReaders.Load() {
			v.add([]*segment{file}, eventsLevel, 0)
			v.chores[len(v.chores)-1].writesBack = true
		}
	}
}

func (r *rewrite) writeBack(file *segment) ([]*segment, error) {
	err := file.main.WriteBack()
	if r.store.harmless(err) {
		return r.sweep()
	} else if err != nil {
		return nil, err
	}
	return []*segment{r.store.successorOf(file, r.store.tables.Open(file.main.Info))}, nil
}
