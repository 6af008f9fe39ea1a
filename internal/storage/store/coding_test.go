package store

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
	"github.com/parcelwise/waybill/internal/model/entry"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

const sampleTime, sampleDeadline = 1_800_000_000_000_000, sampleTime + 120*86400e6

func scanHead(state string, length, deadline uint64) []byte {
	head := codec.AppendBytes(append(fields.AppendExpiry(nil, 0, deadline), "\x02\x05state"...), state)
	return codec.AppendUint(append(head, "\x03\x07history"...), length)
}

func scanAnswer(state string, length, deadline, digest uint64) []byte {
	answer := codec.AppendBytes([]byte{8, 1, 0x1a, byte(len(state) + 2), 0x1a}, state)
	answer = binary.AppendUvarint(append(answer, 0x1a, 2, 0x10, byte(length), 0x1a, 9, ' '), deadline)
	return codec.AppendFixed(append(answer, 'q'), digest)
}

func newPackEncoder() *packEncoder {
	e := packEncoders.New().(*packEncoder)
	e.shapes.Reset()
	return e
}

// drawPack returns a plain pack whose items are usual, or anything else that the layout allows.
func drawPack(t *rapid.T, kind packKind) (pack []byte) {
	number := rapid.OneOf(rapid.Uint64(), rapid.Uint64Range(sampleTime, sampleDeadline), rapid.SampledFrom([]uint64{0, 1, longestStep, math.MaxUint64}))
	anything := rapid.OneOf(rapid.SliceOfN(rapid.Byte(), 0, 400), rapid.Just(make([]byte, 20_000)))
	name := rapid.Map(rapid.StringMatching(`(parcel/)?([0-9]{1,9}|[0-9a-f]{1,9}|[0-9A-F]{1,9}|(?s).{1,40})`), codec.View)
	appendStretch := func(pack, key []byte) []byte {
		s := stretch{field: name.Draw(t, "field"), first: max(number.Draw(t, "first"), 1), count: rapid.Uint64Range(1, 3).Draw(t, "count")}
		switch rapid.IntRange(0, 2).Draw(t, "kind of stretch") {
		case 0:
			s = stretch{events: anything.Draw(t, "cuts")}
		case 1:
			s.origin, s.events = max(number.Draw(t, "origin"), 1), anything.Draw(t, "pointers")
		default:
			for range s.count {
				s.events = (&event{client: name.Draw(t, "client"), seq: number.Draw(t, "seq"), text: anything.Draw(t, "text")}).appendTo(s.events)
			}
		}
		return s.appendTo(pack, key)
	}
	var last record
	for range rapid.IntRange(1, 8).Draw(t, "items") {
		key, deadline := name.Draw(t, "key"), number.Draw(t, "deadline")
		switch kind {
		case headsPack:
			value := rapid.OneOf(anything, rapid.Just(scanHead("sorted", 3, deadline))).Draw(t, "value")
			if pack = (&head{point: point{key: key}, value: value}).appendTo(pack); rapid.Bool().Draw(t, "carries") {
				pack = appendCarried(pack, appendStretch(appendStretch(nil, nil), nil))
			}
		case eventsPack:
			pack = appendStretch(pack, key)
		default:
			answer := rapid.OneOf(anything, rapid.Just(scanAnswer("sorted", 3, deadline, 7))).Draw(t, "answer")
			next := record{client: key, seq: number.Draw(t, "seq"), Completion: entry.Completion{Fingerprint: deadline, Answer: answer}}
			follows := len(pack) > 0 && next.seq > last.seq && next.seq-last.seq < longestStep && rapid.Bool().Draw(t, "follows")
			pack = next.appendAfter(pack, &last, follows)
		}
	}
	return pack
}

func TestCodedPacksDecodeToTheSameBytes(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		e, last := newPackEncoder(), append(slotKey(nil, 1), "parcel/12"...)
		var plain, coded [][]byte
		for kind := headsPack; kind <= recordsPack; kind++ {
			// Names get their numbers when they come again.
			for _, pack := range slices.Repeat([][]byte{drawPack(t, kind)}, 2) {
				plain, coded = append(plain, pack), append(coded, bytes.Clone(e.encode(kind, last, pack)))
			}
		}
		stored := codec.NewReader(e.shapes.Dictionary().AppendForView(nil))
		dictionary := compact.View(&stored)
		for i := range plain {
			decoded, err := new(packDecoder).decode(&dictionary, last, coded[i])
			require.NoError(t, err)
			require.Equal(t, plain[i], decoded)

			// A checksum keeps such a pack from the decoder. Even so it must give an error or other bytes, and no panic.
			coded[i][rapid.IntRange(0, len(coded[i])-1).Draw(t, "spoilt")] ^= rapid.Byte().Draw(t, "by")
			_, _ = new(packDecoder).decode(&dictionary, last, coded[i])
		}
	})
}

// samplePacks has three parcels' items of each kind.
func samplePacks() map[packKind][]byte {
	packs := map[packKind][]byte{}
	var last record
	for i := range uint64(3) {
		key, seq := fmt.Appendf(nil, "parcel/%d", 1234567+i*77777), sampleTime+i*1000
		heads := (&head{point: point{key: key}, value: scanHead("sorted", i+1, sampleDeadline+i)}).appendTo(packs[headsPack])
		packs[headsPack] = appendCarried(heads, (&stretch{field: []byte("history"), first: i + 1, count: 1, origin: 500 + i}).appendTo(nil, nil))
		scan := (&event{client: fmt.Appendf(nil, "hub-%d/0123456789AB", i/2), seq: seq, text: []byte("text")}).appendTo(nil)
		packs[eventsPack] = (&stretch{field: []byte("history"), first: i + 1, count: 1, events: scan}).appendTo(packs[eventsPack], key)
		done := record{client: []byte("hub-1"), seq: seq, Completion: entry.Completion{Fingerprint: i, Answer: scanAnswer("sorted", i+1, sampleDeadline, i)}}
		packs[recordsPack] = done.appendAfter(packs[recordsPack], &last, i == 1)
	}
	return packs
}

func TestCodedPacksKeepTheirFormat(t *testing.T) {
	t.Parallel()
	stored := []string{
		"0324072200090001040a00170205737461746506736f727465640307686973746f72790101000000686973746f72790009780f08011a081a06736f727465641a02100101031a09200b00017101080000000212056875622d302f3031323334353637383941426875622d31",
		"018080b6acd2d09b03f403071e1234567734002400090001040a00170205737461746506736f727465640307686973746f7279010100000000010007686973746f7279050100081a312344070102020205020209169012110701040302050304",
		"02071e123456770204010000186875622d302f00320123456789ab8080c489e5c5b2060474657874081a31234402040201d00f04746578740916901211020403000408312f00320123456789abd00f0474657874",
		"0381808893ca8be50c00000200146875622d31000000000000000000220009780f08011a081a06736f727465641a02100101031a09200b000171010800000000010000000000000000d00f010000000000000003cf0f020100000000000000a11f020200000000000000039f1f030200000000000000",
	}
	parts := make([][]byte, len(stored))
	for i := range stored {
		parts[i], _ = hex.DecodeString(stored[i])
	}
	dictionary := compact.View(new(codec.NewReader(parts[0])))
	for kind, plain := range samplePacks() {
		decoded, err := new(packDecoder).decode(&dictionary, append(slotKey(nil, 1), "parcel/9"...), parts[kind])
		require.NoError(t, err)
		require.Equal(t, plain, decoded)
	}
}

// scanAs gives each parcel one more event. Its state and its client are those of its group.
func (d *depot) scanAs(groups []string) {
	for parcel := range d.keys {
		name, text := groups[parcel*len(groups)/len(d.keys)], rand.Text()+rand.Text()
		d.texts[parcel] = append(d.texts[parcel], text)
		position := uint64(len(d.texts[parcel]))
		d.write(parcel, entry.Write{Client: []byte("client-" + name), Seq: sampleTime + position<<32 + uint64(parcel),
			Completion: entry.Completion{Fingerprint: 1, Answer: []byte{8, 1}}, Head: scanHead("state-"+name, position, 0),
			Events: []entry.Event{{Field: []byte("history"), Position: position, Text: []byte(text)}, {Field: []byte("field-" + name), Position: position}}})
	}
	d.save()
}

// dictionaries returns those of the tree and of the event files.
func dictionaries(t *testing.T, s *Store) string {
	var all []byte
	for _, in := range those(s.view.all(), func(in *segment) bool { return in.level != recordsLevel }) {
		c := in.main.Cursor(nil, nil)
		require.True(t, c.Next(), c.Err())
		all = c.Dictionary().AppendForView(all)
		c.Close()
	}
	return string(all)
}

func randomGroups(count int) (groups []string) {
	for range count {
		groups = append(groups, rand.Text())
	}
	return groups
}

func TestTheNamesOfErasedParcelsLeaveTheDictionaries(t *testing.T) {
	t.Parallel()
	const parcels = 1800
	for name, count := range map[string]int{"patched": 100, "copied": 3} {
		disk, groups := newMemDisk(), randomGroups(count)
		d := openDepot(t, disk, parcels)
		for range d.sizes.runFanIn {
			d.scanAs(groups)
		}
		tidyFully(t, d.Store)
		namesOf := func(group string) []string { return []string{"client-" + group, "state-" + group, "field-" + group} }
		require.Equal(t, 3, foundOf(namesOf(groups[1]), dictionaries(t, d.Store)))
		for parcel := parcels / count; parcel < 2*parcels/count; parcel++ {
			d.erase(parcel)
		}
		d.save()
		tidyFully(t, d.Store)
		require.Equal(t, name == "patched", d.Tidied().Patches > 0)
		require.Equal(t, 3, foundOf(namesOf(groups[2]), dictionaries(t, d.Store)))
		require.Zero(t, foundOf(namesOf(groups[1]), dictionaries(t, d.Store)), name)
		// The client's completion records are still kept.
		require.Zero(t, foundOf(namesOf(groups[1])[1:], searchable(t, disk, d.Store)), name)
		d.check(d.Store)
		page, err := d.Events(0, d.keys[0], "field-"+groups[0], 1, 1)
		require.NoError(t, err)
		require.Equal(t, "client-"+groups[0], page[0].Client)
		require.NoError(t, d.Close())
	}
}

func TestADamagedDictionaryCostsTheShardsOfItsTable(t *testing.T) {
	t.Parallel()
	for kind := range kindsOfTable {
		for _, meet := range []func(*Store) error{(*Store).Scrub, readAll} {
			disk, groups := newMemDisk(), randomGroups(1)
			d := openDepot(t, disk, 30)
			d.scanAs(groups)
			name := tableOf(d.Store, kind)
			require.NoError(t, d.Close())
			// The name was written out when it first came. Its last copy is the dictionary's.
			flipBit(t, disk, name, 8*strings.LastIndex(string(readFile(t, disk, name)), groups[0]))

			s, _ := mustOpen(t, depotConfig(disk))
			require.ErrorIs(t, meet(s), state.ErrBadBlock)
			require.NoError(t, s.Close())
			s, checkpoint := mustOpen(t, depotConfig(disk))
			require.Empty(t, s.view.soundSlots())
			for _, summary := range checkpoint.Summaries {
				require.NoError(t, s.Replace([]state.Replacement{{Summary: summary}}))
			}
			tidyFully(t, s)
			require.NoError(t, s.Scrub())
			require.NotContains(t, searchable(t, disk, s), groups[0])
			require.NoError(t, s.Close())
		}
	}
}

func TestASettledParcelTakesOneReadForItsHeadAndOneForItsHistory(t *testing.T) {
	t.Parallel()
	var reads atomic.Int64
	d := openDepot(t, errorfs.Wrap(newMemDisk(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, isTable := table.ParseName(strings.TrimPrefix(op.Path, testDir+"/")); isTable && op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	})), 600)
	defer d.Close()
	d.scanAs(randomGroups(5))
	for parcel := 0; parcel < len(d.keys); parcel += 7 {
		shard, key := uint32(parcel%testShards), d.keys[parcel]
		reads.Store(0)
		_, err := d.Head(shard, key)
		require.NoError(t, err)
		require.EqualValues(t, 1, reads.Load())
		_, err = d.Events(shard, key, "history", 1, 1)
		require.NoError(t, err)
		require.EqualValues(t, 2, reads.Load())
	}
	// The last event needs no older segment.
	d.scanAs(randomGroups(5))
	_, err := d.Head(0, d.keys[0])
	require.NoError(t, err)
	reads.Store(0)
	_, err = d.Events(0, d.keys[0], "history", 2, 2)
	require.NoError(t, err)
	require.EqualValues(t, 1, reads.Load())

	// Many of these heads push another's pointers out of memory.
	for parcel, key := range d.keys {
		_, err := d.Head(uint32(parcel%testShards), key)
		require.NoError(t, err)
	}
	d.check(d.Store)
}

func TestFormat8HasNoCodedTables(t *testing.T) {
	t.Parallel()
	disk, _ := filledDisk(t, newWriter(1), 10)
	s, _ := mustOpen(t, stepwise(testConfig(disk)))
	defer s.Close()
	tidyFully(t, s)
	for _, in := range s.view.all() {
		require.False(t, in.carries)
		for _, plain := range in.tables() {
			place, _, err := plain.Locate(plain.First)
			require.NoError(t, err)
			require.Nil(t, place.Dictionary)
		}
	}
}

// appendCarried follows a head in a plain pack. The stretches have empty keys.
func appendCarried(pack, stretches []byte) []byte {
	return codec.AppendBytes(append(pack, 0), stretches)
}

// encode gives an encoder the items of a plain pack, as their writer would.
func (e *packEncoder) encode(kind packKind, last, plain []byte) []byte {
	if kind == eventsPack {
		return e.encodeEvents(last, plain)
	}
	e.begin(kind)
	var (
		next record
		h    head
		s    stretch
	)
	for r := codec.NewReader(plain); r.More(); {
		if kind == recordsPack {
			follows := r.Peek() != 0
			next.readNext(&r)
			e.addRecord(&next, follows)
			continue
		}
		before := h.key
		h.read(&r)
		e.addKey(before, h.key)
		e.addValue(h.value, fields.ExpiresAt(h.value))
		for carried := codec.NewReader(h.stretches); carried.More(); {
			carried.Bytes()
			s.read(&carried)
			e.addStretch(&s)
		}
	}
	return e.end(last)
}
