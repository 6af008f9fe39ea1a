package compact_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
	"github.com/parcelwise/waybill/internal/model/entry"
)

const someTime = 1_800_000_000_000_000

// writeOf has a deadline in its head and its answer, and counters that come again in the answer.
func writeOf(deadline uint64, counters, nameSize int) entry.Write {
	w := entry.Write{Client: []byte("client"), Seq: someTime, Key: []byte("kind/1"), Head: codec.AppendFixed([]byte{4}, deadline)}
	w.Fingerprint, w.Answer = 7, codec.AppendBytes([]byte{8, 1, 0x1a}, codec.AppendUint([]byte{0x20}, deadline))
	for i := range counters {
		total := uint64(math.MaxUint64-1) >> (9 * i % 64)
		w.Head = codec.AppendUint(codec.AppendBytes(append(w.Head, 1), bytes.Repeat([]byte{'a' + byte(i)}, nameSize)), total)
		w.Answer = codec.AppendBytes(append(w.Answer, 0x1a), codec.AppendUint([]byte{8}, total))
	}
	w.Events = []entry.Event{{Field: []byte("f"), Position: 3, Text: []byte("one")}, {Field: []byte("f"), Position: 4, Text: []byte("two")}}
	return w
}

// These writes have more holes, and longer literals, than one run of a template takes.
func TestChangedCopiesOfLongShapesComeBack(t *testing.T) {
	for _, counters := range []int{1, 3, 9, 12} {
		for nameSize := range 70 / counters {
			roundTrip(t, changedCopies(entryOf(entry.Times{Time: someTime}, writeOf(someTime+99, counters, nameSize)))...)
		}
	}
}

func TestDeadlinesOfEveryLengthComeBackAfterEachOther(t *testing.T) {
	var entries [][]byte
	usual := entryOf(entry.Times{Time: someTime}, writeOf(someTime, 1, 1))
	for bit := range 64 {
		for _, deadline := range []uint64{1<<bit - 1, 1 << bit} {
			w := writeOf(deadline, 1, 1)
			exact := entryOf(entry.Times{Time: someTime}, w)
			// This answer has the deadline's low bits in a varint of the usual length, which may be longer than it need be.
			low := codec.AppendUint(nil, deadline|1<<56)[:8]
			low[7] &^= 0x80
			w.Answer = slices.Concat([]byte{8, 1, 0x1a, 9, 0x20}, low, w.Answer[4+w.Answer[3]:])
			entries = append(entries, usual, usual, exact, exact, exact, usual, entryOf(entry.Times{Time: someTime}, w))
		}
	}
	roundTrip(t, entries...)
}

// The spare capacity has the very bytes that the last shape would go on with.
func TestBytesBeyondAnEntryAreIgnored(t *testing.T) {
	for e := range slices.Chunk(samples(t), 5) {
		whole := append(slices.Clone(e[0]), make([]byte, compact.Slack)...)[:len(e[0])]
		var entries [][]byte
		for at := range whole {
			entries = append(entries, whole, whole, whole[:at])
		}
		roundTrip(t, entries...)
	}
}

func TestMoreShapesThanTemplatesHaveRoomForComeBack(t *testing.T) {
	var entries [][]byte
	for i := range 2000 {
		e := entryOf(entry.Times{Time: someTime}, entry.Write{Head: fmt.Append(nil, i)})
		entries = append(entries, e, e, e)
	}
	roundTrip(t, slices.Repeat(entries, 2)...)
}

func TestADistanceIsASignedVarint(t *testing.T) {
	for bit := range 64 {
		for _, n := range []int64{1<<bit - 1, 1 << bit, -1 << bit, -1<<bit - 1, 0x5a5a5a5a5a5a5a5a >> bit} {
			require.Equal(t, binary.AppendVarint([]byte("before"), n), compact.AppendDistance([]byte("before"), 5, 5+uint64(n)))
		}
	}
}
