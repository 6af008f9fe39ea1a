package table

import (
	"iter"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Verifier tests the checksums of whole tables, as fast as the disk can return them. It reads past the kernel's cache,
// so it neither believes that cache nor disturbs it. The zero Verifier is ready, and keeps its memory for the next table.
type Verifier struct{ pages []byte }

// Verify reports whether it has found every byte of a table sound. If it has not, only Check can tell what is lost, if anything.
// Before each read, Verify calls next with the size of the last one. That returns the size for the next, or 0 to give up.
func (v *Verifier) Verify(t *Table, next func(read int) (size int)) bool {
	x, err := t.loadIndex()
	if err != nil {
		return false
	}
	direct := t.acquireDirect()
	if direct == nil {
		return false
	}
	defer t.release()
	var read fetched
	for part := range t.parts(x) {
		if part.offset+int64(part.size) > read.offset+int64(read.size) {
			size := next(read.size)
			read.Place = Place{table: t, offset: part.offset, size: max(int(min(int64(size), t.Size-part.offset)), part.size)}
			if size == 0 || !v.fill(&read, direct) {
				return false
			}
		}
		if _, err := t.unseal(read.stored()[part.offset-read.offset:][:part.size], part.offset); err != nil {
			return false
		}
	}
	return next(read.size) > 0 && t.Load() == nil
}

func (v *Verifier) fill(read *fetched, direct vfs.File) bool {
	if len(v.pages) < read.pagesSize() {
		v.pages = makePages(read.pagesSize() + page)
	}
	read.pages = v.pages[:read.pagesSize()]
	n, _ := direct.ReadAt(read.pages, read.firstPage())
	return read.isCoveredBy(int64(n))
}

// parts yields all that has a checksum of its own, in the file's order.
func (t *Table) parts(x *index) iter.Seq[Place] {
	return func(yield func(Place) bool) {
		for w := x.walkFrom(0); w.next(); {
			if !yield(Place{offset: w.offset, size: w.size}) {
				return
			}
		}
		if yield(Place{offset: t.indexAt, size: int(t.indexSize())}) && t.filterSize() > 0 {
			yield(Place{offset: t.filterAt, size: int(t.filterSize())})
		}
	}
}
