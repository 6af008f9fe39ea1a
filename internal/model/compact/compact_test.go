package compact_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// readEntries takes a file in which each entry follows its length.
func readEntries(t testing.TB, path string) (entries [][]byte) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	r := codec.NewReader(data)
	for r.More() {
		entries = append(entries, r.Bytes())
	}
	require.NoError(t, r.Err())
	return entries
}

// samples returns entries that a node logged under three loads of `waybill bench`.
func samples(t testing.TB) [][]byte { return readEntries(t, "testdata/entries") }

// roundTrip codes entries with one dictionary, which it hands to the reader in pieces. It returns the bytes that the
// entries took, and those that the dictionary took.
func roundTrip(t testing.TB, entries ...[]byte) (codedSize, namesSize int) {
	var encoder compact.Encoder
	var dictionary compact.Dictionary
	encoder.Reset()
	for batch := range slices.Chunk(entries, 50) {
		var coded []byte
		for _, e := range batch {
			coded = encoder.Encode(coded, e)
		}
		names := encoder.AppendNames(nil)
		require.NoError(t, dictionary.Extend(names))
		r := codec.NewReader(coded)
		for _, e := range batch {
			if decoded := dictionary.Decode([]byte("before"), &r); r.Err() != nil || string(decoded) != "before"+string(e) {
				t.Fatalf("%q came back as %q, with the error %v", e, decoded, r.Err())
			}
		}
		require.False(t, r.More())
		codedSize, namesSize = codedSize+len(coded), namesSize+len(names)
	}
	return codedSize, namesSize
}

// This test fails if the layout of entries changes so that the encoder no longer finds its holes.
func TestRealEntriesLoseAboutHalfTheirSize(t *testing.T) {
	entries := slices.Repeat(samples(t), 20)
	coded, names := roundTrip(t, entries...)
	require.Less(t, coded+names, len(bytes.Join(entries, nil))*52/100)
}

func TestStoredCodingStillDecodes(t *testing.T) {
	stored := readEntries(t, "testdata/coded")
	var dictionary compact.Dictionary
	require.NoError(t, dictionary.Extend(stored[0]))
	r := codec.NewReader(stored[1])
	for _, e := range samples(t) {
		require.Equal(t, e, dictionary.Decode(nil, &r))
	}
	require.NoError(t, r.Err())
}

func TestEveryCutAndChangedByteOfAnEntryComesBack(t *testing.T) {
	for e := range slices.Chunk(samples(t), 5) {
		var changed [][]byte
		for at := range e[0] {
			changed = append(changed, e[0][:at])
			for _, b := range []byte{0, 1, 4, 0x1a, 0x7f, 0x80, 0xff, e[0][at] + 1, e[0][at] - 1, e[0][at] | 0x80} {
				changed = append(changed, slices.Concat(e[0][:at], []byte{b}, e[0][at+1:]))
			}
			// This makes a varint longer than it need be.
			changed = append(changed, slices.Concat(e[0][:at], []byte{e[0][at] | 0x80, 0}, e[0][at+1:]))
		}
		roundTrip(t, changed...)
	}
}

func entryOf(times entry.Times, w entry.Write) []byte {
	return entry.AppendWrite(entry.AppendTimes([]byte{0}, times), &w)
}

func TestLargeAndUnusualWritesComeBack(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	some := func() []byte {
		b := make([]byte, dice.IntN(1<<dice.IntN(12)))
		for i := range b {
			b[i] = []byte{0, 1, 3, 4, 0x1a, '/', 'q', 0xa0, byte(dice.Uint32())}[dice.IntN(9)]
		}
		return b
	}
	var entries [][]byte
	for range 3000 {
		w := entry.Write{Client: some(), Seq: dice.Uint64() >> 8, Key: some(), Head: some(), Change: some()}
		w.Answer = some()
		for range dice.IntN(20) {
			w.Events = append(w.Events, entry.Event{Field: []byte("f"), Position: dice.Uint64() >> dice.IntN(65), Text: some()})
		}
		entries = append(entries, entryOf(entry.Times{Time: dice.Uint64(), Fence: dice.Uint64N(2)}, w))
	}
	roundTrip(t, entries...)
}

func TestDictionaryIsBoundedAndTakesOnlyWhatRepeats(t *testing.T) {
	var once, twice [][]byte
	for i := range 20_000 {
		name := fmt.Appendf(nil, "a-name-of-some-length-%d/", i)
		e := entryOf(entry.Times{Time: 1}, entry.Write{Client: name, Key: name, Head: name})
		once, twice = append(once, e), append(twice, e, e)
	}
	_, names := roundTrip(t, once...)
	require.Less(t, names, 4<<10)
	_, names = roundTrip(t, twice...)
	require.InDelta(t, 70<<10, names, 6<<10)
}

func TestNamesMustComeInTheirOrder(t *testing.T) {
	var encoder compact.Encoder
	encoder.Reset()
	for _, e := range samples(t) {
		encoder.Encode(nil, e)
	}
	encoder.AppendNames(nil)
	require.Error(t, new(compact.Dictionary).Extend(encoder.AppendNames(nil)))
}

func FuzzRoundTrip(f *testing.F) {
	entries := samples(f)
	for i := 0; i+1 < len(entries); i += 10 {
		f.Add(entries[i], entries[i+1])
	}
	f.Fuzz(func(t *testing.T, a, b []byte) { roundTrip(t, a, b, a, b, a) })
}

// Decoding must end, without a panic, whatever it is given.
func FuzzDecode(f *testing.F) {
	var encoder compact.Encoder
	for e := range slices.Chunk(samples(f), 20) {
		encoder.Reset()
		coded := encoder.Encode(encoder.Encode(nil, e[0]), e[0])
		f.Add(encoder.AppendNames(nil), coded)
	}
	f.Fuzz(func(t *testing.T, names, coded []byte) {
		var dictionary compact.Dictionary
		_ = dictionary.Extend(names) // What it took before an error must be safe too.
		for r := codec.NewReader(coded); r.More(); {
			before := r.Len()
			dictionary.Decode(nil, &r)
			require.Less(t, r.Len(), before)
		}
	})
}

// The encoder has just used the original's shape, and so tries that first for each changed copy.
func TestAWrongGuessOfAShapeChangesNothing(t *testing.T) {
	for e := range slices.Chunk(samples(t), 3) {
		var w entry.Write
		var entries, heads, answers [][]byte
		r := entry.Read(e[0][1:])
		if entries = changedCopies(e[0]); r.Next(&w) {
			heads, answers = changedCopies(w.Head), changedCopies(w.Answer)
		}
		roundTrip(t, entries...)

		var encoder compact.Encoder
		encoder.Reset()
		check := func(part, coded []byte) {
			reader := codec.NewReader(coded)
			if decoded := encoder.Dictionary().DecodePart(nil, &reader, r.Times.Time); !bytes.Equal(part, decoded) || reader.More() {
				t.Fatalf("%q came back as %q", part, decoded)
			}
		}
		for _, head := range heads {
			check(head, encoder.EncodeHead(nil, head, r.Times.Time))
		}
		for _, answer := range answers {
			check(answer, encoder.EncodeAnswer(nil, answer, r.Times.Time))
		}
	}
}

// changedCopies returns copies that are cut, longer or changed in one byte. The original comes before each.
func changedCopies(original []byte) (all [][]byte) {
	all = append(all, original, original, slices.Concat(original, []byte{0}))
	for at := range original {
		changed := slices.Clone(original)
		changed[at] ^= 1
		all = append(all, original, changed, original, original[:at:at])
	}
	return all
}
