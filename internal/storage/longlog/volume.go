package longlog

import (
	"cmp"
	"errors"
	"io/fs"
	"sort"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/durable"
)

// A volume's file has these parts. Each block and page is sealed, and so are each dictionary and the contents.
//
//	blocks         each with its header, how its body is stored (coding.go), and that body
//	dictionaries   those of the bodies that are in the compact coding
//	pages          a table with a row for each block, in order of shard and index
//	zeros          on a real disk, as many as make the file whole blocks of that
//	contents       the volume's id, start and time, a row for each page, and where each dictionary is
//	4 bytes        the size of the contents

const (
	rowSize     = 24
	pageRows    = 170
	trailerSize = 4
)

// A row says where the block lies that ends at an index. One without a size only says that the shard had got so far.
// The row for a page has the shard and index of that page's last row.
type row struct {
	shard, size  uint32
	last, offset uint64
}

func (r row) compare(other row) int {
	return cmp.Or(cmp.Compare(r.shard, other.shard), cmp.Compare(r.last, other.last))
}

// rows are encoded, and in order.
type rows []byte

func (t rows) append(r row) rows {
	t = order.AppendUint32(order.AppendUint32(t, r.shard), r.size)
	return order.AppendUint64(order.AppendUint64(t, r.last), r.offset)
}

func (t rows) at(i int) row {
	t = t[i*rowSize:]
	return row{order.Uint32(t), order.Uint32(t[4:]), order.Uint64(t[8:]), order.Uint64(t[16:])}
}

// from returns the first row that is not before key.
func (t rows) from(key row) (row, bool) {
	count := len(t) / rowSize
	if i := sort.Search(count, func(i int) bool { return t.at(i).compare(key) >= 0 }); i < count {
		return t.at(i), true
	}
	return row{}, false
}

// volume is one that is open for reading, or else has an err.
type volume struct {
	log  *Log
	id   volumeID
	file vfs.File
	err  error
	// reader, if any, is told of errors.
	reader *reader

	start    uint64
	made     time.Duration
	contents rows
	// pages has those that were read, by offset.
	pages map[uint64]rows

	dictionaries []storedDictionary
	// texts is the file that its blocks have borrowed from. It is nil until it is needed.
	texts vfs.File
}

func (l *Log) openVolume(id volumeID) *volume {
	v := &volume{log: l, id: id, pages: map[uint64]rows{}}
	v.err = v.noted(v.load())
	return v
}

func (v *volume) load() error {
	file, err := v.log.config.FS.Open(v.log.path(v.id))
	if err != nil {
		return err
	}
	v.file = file
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var trailer [trailerSize]byte
	end := info.Size() - trailerSize
	if _, err := file.ReadAt(trailer[:], max(end, 0)); err != nil {
		return err
	}
	size := order.Uint32(trailer[:])
	if int64(size) > end {
		return errGarbled
	}
	data, err := v.read(row{offset: uint64(end) - uint64(size), size: size})
	if err != nil {
		return err
	}
	r := codec.NewReader(data)
	if (volumeID{r.Uint(), r.Uint()}) != v.id {
		return errGarbled
	}
	v.start, v.made, v.contents = r.Uint(), time.Duration(r.Uint()), r.Bytes()
	for r.More() {
		v.dictionaries = append(v.dictionaries, storedDictionary{at: row{offset: r.Uint(), size: uint32(r.Uint())}})
	}
	return r.Err()
}

func (v *volume) read(at row) ([]byte, error) {
	sealed := make([]byte, at.size)
	if n, err := v.file.ReadAt(sealed, int64(at.offset)); n < len(sealed) {
		return nil, cmp.Or(err, errGarbled)
	}
	v.log.bytesRead.Add(uint64(at.size))
	return unseal(sealed)
}

func (v *volume) noted(err error) error {
	if err != nil {
		v.log.note(v.log.path(v.id), err)
	}
	if v.reader != nil && mayPass(err) {
		v.reader.trouble = err
	}
	return err
}

// mayPass reports whether an error says nothing of the file: the storage is away, or the process is short of something.
func mayPass(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	switch errno {
	case syscall.EIO, syscall.ENXIO, syscall.ENOTCONN, syscall.ESTALE, syscall.ENOMEM, syscall.ENFILE:
		return !durable.BadSector(err)
	}
	return errno.Temporary()
}

// note reports a failed read as damage. A file that is missing may just have aged out.
func (l *Log) note(path string, err error) {
	if !errors.Is(err, fs.ErrNotExist) {
		l.damaged.Add(1)
		if l.config.OnDamage != nil {
			l.config.OnDamage(path, err)
		}
	}
}

// find returns the shard's first row that reaches an index.
func (v *volume) find(shard uint32, index uint64) (found row, ok bool, err error) {
	key := row{shard: shard, last: index}
	at, ok := v.contents.from(key)
	if !ok {
		return row{}, false, v.err
	}
	page := v.pages[at.offset]
	if page == nil {
		if page, err = v.read(at); err != nil {
			return row{}, false, v.noted(err)
		}
		v.pages[at.offset] = page
	}
	found, ok = page.from(key)
	return found, ok && found.shard == shard, nil
}

// block returns a row's, if it has one that is sound.
func (v *volume) block(at row, generation uint64) (b block, ok bool) {
	if at.size == 0 {
		return b, false
	}
	data, err := v.read(at)
	if err == nil {
		b, err = decodeBlock(data)
	}
	if err == nil {
		b.body, err = v.expand(b.body)
	}
	if err == nil && (b.shard != at.shard || b.generation != generation || b.last() != at.last) {
		err = errGarbled
	}
	b.made = v.made
	return b, v.noted(err) == nil
}

// expand takes what follows a block's header in a volume, and returns the block's body.
func (v *volume) expand(stored []byte) ([]byte, error) {
	switch {
	case len(stored) == 0:
		return nil, errGarbled
	case stored[0] == storedPlain:
		return stored[1:], nil
	case stored[0] == storedCompact || stored[0] == storedBorrowing:
		return v.decodeCompact(stored[1:], stored[0] == storedBorrowing)
	}
	return s2.Decode(nil, stored[1:])
}

func (v *volume) close() {
	for _, file := range [...]vfs.File{v.file, v.texts} {
		if file != nil {
			_ = file.Close() // It was only read.
		}
	}
}
