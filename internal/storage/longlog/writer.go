package longlog

import (
	"errors"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/model/compact"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Writes bypass the kernel's cache. Filling that cost a third of the log's processor time, and pushed out what is read more often.
const writeSize = 512 << 10

// A body that is shorter than minCompressed has too few entries to gain much.
const minCompressed = 2 << 10

var spareBuffers = sync.Pool{New: func() any { return new(durable.Aligned(make([]byte, writeSize+durable.BlockSize))[:0:writeSize]) }}

// A writer makes the next volume of a series. It keeps its first error for finish.
type writer struct {
	of          series
	file        vfs.File
	buf, header []byte
	written     uint64
	rows        []row
	err         error

	compresses, compacts bool
	// encoder codes the blocks that come plain. It is nil until the first does.
	encoder      *compact.Encoder
	dictionaries []*compact.Dictionary
	// texts are what is left of the present shard's loan. borrowed is set once a block lacks any.
	texts    []state.Text
	borrowed bool

	// Scratch space.
	stored, coded, scratch []byte
	holes                  []hole
}

func (l *Log) newWriter(of series) (*writer, error) {
	category := vfs.WriteCategoryUnspecified
	if of.id != 0 {
		category = durable.Copies
	}
	file, err := l.config.FS.Create(l.path(volumeID{of.id, of.next}), category)
	if err != nil {
		return nil, err
	}
	durable.BypassCache(file)
	w := &writer{of: of, file: file, buf: *spareBuffers.Get().(*[]byte), compacts: l.compact.Load()}
	w.compresses = l.config.Compress != nil && l.config.Compress()
	return w, nil
}

func (w *writer) size() uint64 { return w.written + uint64(len(w.buf)) }

// put writes some bytes and their seal, and completes a row for that.
func (w *writer) put(at row, pieces ...[]byte) row {
	at.offset = w.size()
	sum := uint32(0)
	for _, piece := range pieces {
		sum = crc32.Update(sum, castagnoli, piece)
		w.write(piece)
	}
	w.write(order.AppendUint32(nil, sum))
	at.size = uint32(w.size() - at.offset)
	return at
}

func (w *writer) write(data []byte) {
	for len(data) > 0 {
		fits := min(len(data), cap(w.buf)-len(w.buf))
		if w.buf, data = append(w.buf, data[:fits]...), data[fits:]; len(w.buf) == cap(w.buf) {
			w.flush()
		}
	}
}

func (w *writer) flush() {
	if w.err == nil {
		_, w.err = w.file.Write(w.buf)
	}
	w.written, w.buf = w.size(), w.buf[:0]
}

func (w *writer) add(b *block) {
	body, how := w.store(b)
	w.header = append(b.appendHeader(w.header[:0]), how...)
	w.rows = append(w.rows, w.put(row{shard: b.shard, last: b.last()}, w.header, body))
}

// store returns a block's body as the volume is to have it, and the bytes that say how that is.
func (w *writer) store(b *block) (_, how []byte) {
	if w.compacts || b.dictionary != nil {
		body, dictionary := w.code(b)
		if holes := w.findTexts(body); len(holes) > 0 {
			w.stored, w.borrowed = appendWithout(w.stored[:0], body, holes), true
			return w.stored, []byte{storedBorrowing, byte(dictionary)}
		}
		return body, []byte{storedCompact, byte(dictionary)}
	}
	body := b.body
	if w.compresses && len(body) >= minCompressed {
		if w.stored = s2.Encode(w.stored[:cap(w.stored)], body); len(w.stored) < len(body)-len(body)/8 {
			return w.stored, []byte{storedCompressed}
		}
	}
	return body, []byte{storedPlain}
}

// finish syncs and closes the file, and returns the series with the volume in it. The file's name is not synced.
func (w *writer) finish(made time.Duration) (series, error) {
	dictionariesAt := w.putDictionaries()
	slices.SortFunc(w.rows, row.compare)
	var contents rows
	for page := range slices.Chunk(w.rows, pageRows) {
		var encoded rows
		for _, r := range page {
			encoded = encoded.append(r)
		}
		contents = contents.append(w.put(page[len(page)-1], encoded))
	}
	end := codec.AppendBytes(codec.AppendUints(nil, w.of.id, w.of.next, w.of.end, uint64(made)), contents)
	end = seal(append(end, dictionariesAt...), 0)
	end = order.AppendUint32(end, uint32(len(end)))
	if w.file.Fd() != vfs.InvalidFd {
		w.write(make([]byte, -(w.size()+uint64(len(end)))%durable.BlockSize))
	}
	w.write(end)
	w.flush()
	spareBuffers.Put(new(w.buf))
	w.of.add(w.written, made)
	return w.of, errors.Join(w.err, w.file.Sync(), w.file.Close())
}
