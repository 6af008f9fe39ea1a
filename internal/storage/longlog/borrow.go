package longlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/base/recycle"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Two thirds of a coded entry are the text of its event, which the same checkpoint writes to the store's event file.
// So a block has only the text's offset in that file, and a hard link keeps the file for as long as the volume.
// What the store later erases or merges makes no difference to the link. journal/borrowed-texts.md has the design.
//
//	body     the checksum of the whole body, the offset and the size of the span that has its texts, and then pieces
//	piece    the body's bytes up to a text's length, as a string; the text's length; its offset in the span
//
// The last piece has no text. The body's checksum is all that vouches for the file, whose format is unknown here.

const (
	// A shorter text takes hardly more than its offset would.
	minBorrowed = 8
	// A smaller checkpoint borrows nothing, as the file would not be worth its inode and its last block.
	minBorrowing = 64 << 10
	// The store's texts have left the cache by the time of a loan, so this many are fetched ahead of the search.
	textsAhead = 8
)

// offer sums up the loans of a checkpoint.
type offer struct{ texts, fileSize int64 }

func (o *offer) add(loan *state.Loan) {
	o.fileSize = loan.Size
	for _, text := range loan.Texts {
		if len(text.Bytes) >= minBorrowed {
			o.texts += int64(len(text.Bytes))
		}
	}
}

// worthTaking weighs the bytes that need not be written against the room of the whole file.
func (o *offer) worthTaking() bool { return 2*o.texts >= o.fileSize }

// A hole is where a body has a text, from its length on.
type hole struct {
	from int
	text *state.Text
	to   int
}

// findTexts looks in a body for the next texts of the shard's loan. To match other bytes that are equal does no harm.
func (w *writer) findTexts(body []byte) []hole {
	w.holes = w.holes[:0]
	for done := 0; len(w.texts) > 0; w.texts = w.texts[1:] {
		text := &w.texts[0]
		if len(w.texts) > textsAhead {
			prefetch.Slice(w.texts[textsAhead].Bytes)
		}
		if len(text.Bytes) < minBorrowed {
			continue
		}
		at := bytes.Index(body[done:], text.Bytes)
		if at < 0 {
			break
		}
		w.scratch = codec.AppendUint(w.scratch[:0], len(text.Bytes))
		if end := done + at + len(text.Bytes); bytes.HasSuffix(body[done:done+at], w.scratch) {
			w.holes, done = append(w.holes, hole{done + at - len(w.scratch), text, end}), end
		}
	}
	return w.holes
}

// appendWithout appends what restoreTexts takes.
func appendWithout(buf, body []byte, holes []hole) []byte {
	start, end := int64(math.MaxInt64), int64(0)
	for _, h := range holes {
		start, end = min(start, h.text.Offset), max(end, h.text.Offset+int64(len(h.text.Bytes)))
	}
	buf = codec.AppendUints(buf, uint64(crc32.Checksum(body, castagnoli)), uint64(start), uint64(end-start))
	done := 0
	for _, h := range holes {
		buf = codec.AppendUint(codec.AppendBytes(buf, body[done:h.from]), len(h.text.Bytes))
		buf, done = codec.AppendUint(buf, uint64(h.text.Offset-start)), h.to
	}
	return codec.AppendBytes(buf, body[done:])
}

// restoreTexts returns a block's whole body, which is good until the volume's next.
func (v *volume) restoreTexts(stored []byte) ([]byte, error) {
	r := codec.NewReader(stored)
	sum, start, size := r.Uint(), r.Uint(), r.Uint()
	if size > maxFrameSize {
		return nil, errGarbled
	}
	span := recycle.Get(int(size))
	defer recycle.Put(span)
	if err := v.readTexts(span, int64(start)); err != nil {
		return nil, fmt.Errorf("read %s: %w", v.log.textsPath(v.id), err)
	}
	body := append(v.reader.restored[:0], r.Bytes()...)
	for ; r.More(); body = append(body, r.Bytes()...) {
		length, offset := r.Uint(), r.Uint()
		if offset > size || length > size-offset {
			return nil, errGarbled
		}
		body = codec.AppendBytes(body, span[offset:][:length])
	}
	if v.reader.restored = body; uint64(crc32.Checksum(body, castagnoli)) != sum {
		return nil, fmt.Errorf("read %s: %w", v.log.textsPath(v.id), errGarbled)
	}
	return body, nil
}

func (v *volume) readTexts(span []byte, offset int64) (err error) {
	if v.texts == nil {
		if v.texts, err = v.log.config.FS.Open(v.log.textsPath(v.id)); err != nil {
			return v.costsManyShards(err)
		}
		v.reader.lent++
	}
	if n, err := v.texts.ReadAt(span, offset); errors.Is(err, io.EOF) && n < len(span) {
		return v.costsManyShards(errGarbled)
	} else if n < len(span) {
		return cmp.Or(err, errGarbled)
	}
	v.log.bytesRead.Add(uint64(len(span)))
	return nil
}

// keepTexts gives a volume the file that it has borrowed from, and returns that file's size. The new name is not synced.
func (l *Log) keepTexts(id volumeID, lent string) (size uint64, _ error) {
	// Some file systems have no hard links, and a folder of the long log may be on another disk.
	files, path := l.config.FS, l.textsPath(id)
	err := files.Link(lent, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		err = vfs.Copy(files, lent, path)
	}
	if err != nil {
		return 0, err
	}
	info, err := files.Stat(path)
	if err != nil {
		return 0, err
	}
	return uint64(info.Size()), nil
}
