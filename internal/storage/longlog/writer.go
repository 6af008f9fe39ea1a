package longlog

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// A writer gathers writeSize, and sends each syncSize on to the disk. One large sync would hold up those of the shared log.
const writeSize, syncSize = 256 << 10, 1 << 20

// A writer makes the next volume of a series. It keeps its first error for finish.
type writer struct {
	of      series
	file    vfs.File
	buf     []byte
	written uint64
	rows    []row
	err     error
}

func (l *Log) newWriter(of series) (*writer, error) {
	file, err := l.config.FS.Create(l.path(volumeID{of.id, of.next}), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &writer{of: of, file: vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncSize})}, nil
}

func (w *writer) size() uint64 { return w.written + uint64(len(w.buf)) }

// put seals what encode appends, and completes a row for that.
func (w *writer) put(at row, encode func([]byte) []byte) row {
	at.offset = w.size()
	w.buf = seal(encode(w.buf), len(w.buf))
	at.size = uint32(w.size() - at.offset)
	if len(w.buf) >= writeSize {
		w.flush()
	}
	return at
}

func (w *writer) flush() {
	if w.err == nil {
		_, w.err = w.file.Write(w.buf)
	}
	w.written, w.buf = w.size(), w.buf[:0]
}

func (w *writer) add(b *block) {
	w.rows = append(w.rows, w.put(row{shard: b.shard, last: b.last()}, b.appendTo))
}

// finish syncs and closes the file, and returns the series with the volume in it. The file's name is not synced.
func (w *writer) finish(made time.Duration) (series, error) {
	slices.SortFunc(w.rows, row.compare)
	var contents rows
	for page := range slices.Chunk(w.rows, pageRows) {
		contents = contents.append(w.put(page[len(page)-1], func(buf []byte) []byte {
			for _, r := range page {
				buf = rows(buf).append(r)
			}
			return buf
		}))
	}
	at := w.put(row{}, func(buf []byte) []byte {
		return codec.AppendBytes(codec.AppendUints(buf, w.of.id, w.of.next, w.of.end, uint64(made)), contents)
	})
	w.buf = order.AppendUint32(w.buf, at.size)
	w.flush()
	w.of.add(w.written, made)
	return w.of, errors.Join(w.err, w.file.Sync(), w.file.Close())
}
