package codec

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzVarintsAreThoseOfTheStandardLibrary(f *testing.F) {
	long := bytes.Repeat([]byte{0xff}, 9)
	for _, seed := range [][]byte{nil, {0x80}, {1, 0x80, 1}, {0x80, 0, 5, 5}, append(long[:9:9], 1, 7), append(long[:9:9], 2, 7), append(long[:9:9], 0x81, 0, 7)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var want, got [2]uint64
		rest, failed, single := data, false, NewReader(data)
		for i := range want {
			if n, size := binary.Uvarint(rest); size > 0 {
				want[i], rest = n, rest[size:]
			} else {
				rest, failed = nil, true
			}
			require.Equal(t, want[i], single.Uint())
		}
		list := NewReader(data)
		list.Uints(got[:])
		require.Equal(t, want, got)
		for _, r := range []Reader{single, list} {
			require.Equal(t, len(rest), r.Len())
			require.Equal(t, failed, r.Err() != nil)
		}
		require.Equal(t, AppendUint(AppendUint([]byte{1}, want[0]), want[1]), AppendUints([]byte{1}, want[:]...))
	})
}
