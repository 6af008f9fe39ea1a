package compact_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
	"github.com/parcelwise/waybill/internal/model/record"
)

func TestARecodedHeadDecodesToTheSameBytes(t *testing.T) {
	t.Parallel()
	const now, day = 1_800_000_000_000_000, 86400e6
	time := rapid.OneOf(rapid.SampledFrom([]uint64{0, now, now + 3, now + day}), rapid.Uint64())
	part := rapid.OneOf(
		rapid.Custom(func(t *rapid.T) []byte {
			return codec.AppendUint([]byte("\x01\x05total"), rapid.Uint64().Draw(t, "total"))
		}),
		rapid.Custom(func(t *rapid.T) []byte { return codec.AppendFixed([]byte{4}, time.Draw(t, "deadline")) }),
		rapid.Just([]byte("\x02\x05state\x06sorted")), rapid.Just([]byte("\x03\x07history\x09")), rapid.SliceOfN(rapid.ByteMax(9), 0, 3))
	recoded := 0
	rapid.Check(t, func(t *rapid.T) {
		var from, to compact.Encoder
		var recoder compact.Recoder
		from.Reset()
		var heads, coded [][]byte
		before, after := time.Draw(t, "before"), time.Draw(t, "after")
		for _, parts := range rapid.SliceOfN(rapid.SliceOfN(part, 0, 4), 1, 10).Draw(t, "heads") {
			var head []byte
			for _, part := range parts {
				head = append(head, part...)
			}
			// A shape gets its number when it comes again.
			heads, coded = append(heads, head, head), append(coded, from.EncodeHead(nil, head, before), from.EncodeHead(nil, head, before))
		}
		// A merge begins a new dictionary with each table.
		for range 2 {
			to.Reset()
			for i, head := range heads {
				var h compact.CodedHead
				r := codec.NewReader(coded[i])
				if !recoder.Read(&h, from.Dictionary(), &r, before) {
					continue
				}
				recoded++
				require.False(t, r.More() || len(head) == 0 || record.IsPatch(head))
				require.Equal(t, len(head), h.Size())
				require.Equal(t, record.ExpiresAt(head), h.Deadline)
				r.Reset(to.RecodeHead(nil, &h, after))
				require.Equal(t, head, to.Dictionary().DecodePart(nil, &r, after))
				require.False(t, r.More() || r.Err() != nil)
			}
		}
	})
	require.Positive(t, recoded)
}
