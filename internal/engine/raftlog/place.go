package raftlog

import (
	"cmp"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/recycle"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

// place is where an entry's type and data lie in the shared log.
type place struct {
	position uint64
	size     uint32
	checksum uint32
	// Unless span is 0, so many bytes of compressed blocks lie at position, and the entry begins after skip of theirs.
	// See also skipCompact.
	span, skip uint32
}

// A locator knows how a record was stored: it is blocks, extents or piecesAt.
type locator interface {
	locate(p *place, record uint64)
}

// read waits for the disk.
func (p *place) read(shared Reader, dictionaries dictionaryUses) ([]byte, error) {
	stored := make([]byte, cmp.Or(p.span, p.size))
	if err := shared.ReadAt(stored, p.position); err != nil {
		return nil, err
	}
	if p.skip == skipCompact {
		r := codec.NewReader(stored)
		if stored = dictionaries.at(p.position).Decode(make([]byte, 0, p.size), &r); r.Err() != nil {
			return nil, wal.ErrDamaged
		}
	} else if p.span != 0 {
		plain, _, ok := expand(recycle.Get(2 * blockSize)[:0], stored, 0)
		defer recycle.Put(plain)
		if !ok || len(plain) < int(p.skip+p.size) {
			return nil, wal.ErrDamaged
		}
		stored = slices.Clone(plain[p.skip:][:p.size])
	}
	if crc32.Checksum(stored, castagnoli) != p.checksum {
		return nil, wal.ErrDamaged
	}
	return stored, nil
}

// A node keeps millions of places. In pages, none is ever copied to make room for more.
// An entry's index gives its page and its place there. A log's first page is that of the entry after its base.
const pageSize = 32

// A page is no pointer to an array, as the test for nil would load its first line.
type page []place

// sparePages are zeroed. Without them, pages would be a quarter of a busy node's garbage.
var sparePages = sync.Pool{New: func() any { return new([pageSize]place) }}

// dropPages forgets the first pages. Nothing else points into them, as a fetch copies its places.
func (l *Log) dropPages(count int) {
	// The last page stays in use as lastPage, even once the log has no entry there.
	for _, p := range l.pages[:min(count, len(l.pages)-1)] {
		clear(p)
		sparePages.Put((*[pageSize]place)(p))
	}
	l.pages = slices.Delete(l.pages, 0, count)
}

func (l *Log) pageOf(index uint64) int { return int(index/pageSize - (l.base()+1)/pageSize) }

// place returns that of an entry that the log has.
func (l *Log) place(index uint64) *place {
	if index/pageSize == l.last.Index/pageSize {
		return &l.lastPage[index%pageSize]
	}
	return &l.pages[l.pageOf(index)][index%pageSize]
}

// turnPage makes an entry's page the last.
func (l *Log) turnPage(index uint64) {
	n := l.pageOf(index)
	if n == len(l.pages) {
		l.pages = append(l.pages, sparePages.Get().(*[pageSize]place)[:])
	}
	l.pages, l.lastPage = slices.Delete(l.pages, n+1, len(l.pages)), l.pages[n]
}
