package table

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/parcelwise/waybill/internal/base/codec"
)

const suffix = ".table"

// Name returns the name of a table's file.
func Name(number uint64) string { return fmt.Sprintf("%06d%s", number, suffix) }

// ParseName undoes Name.
func ParseName(name string) (number uint64, ok bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64)
	return number, err == nil && name == Name(number)
}

// Info describes a table. Whoever wrote the table must keep it, as the file can't be read without.
type Info struct {
	Number uint64
	// Size is the file's.
	Size int64
	// Keys counts the hashes in the filter.
	Packs, Keys int
	// First and Last are the keys of the first and the last item.
	First, Last []byte

	indexAt, filterAt int64
}

// AppendTo encodes the Info for ReadInfo.
func (i *Info) AppendTo(buf []byte) []byte {
	buf = codec.AppendUints(buf, i.Number, uint64(i.Size), uint64(i.Packs), uint64(i.Keys))
	buf = codec.AppendBytes(codec.AppendBytes(buf, i.First), i.Last)
	return codec.AppendUints(buf, uint64(i.indexAt), uint64(i.filterAt))
}

// ReadInfo decodes an Info, which shares nothing with the reader's buffer.
func ReadInfo(r *codec.Reader) Info {
	i := Info{Number: r.Uint(), Size: int64(r.Uint()), Packs: int(r.Uint()), Keys: int(r.Uint())}
	i.First, i.Last = bytes.Clone(r.Bytes()), bytes.Clone(r.Bytes())
	i.indexAt, i.filterAt = int64(r.Uint()), int64(r.Uint())
	if i.Packs <= 0 || i.indexAt <= 0 || i.indexAt >= i.filterAt || i.filterAt > i.Size {
		r.Fail()
	}
	return i
}

func (i *Info) indexSize() int64 { return i.filterAt - i.indexAt }

func (i *Info) filterSize() int64 { return i.Size - i.filterAt }
