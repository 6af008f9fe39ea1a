package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parcelwise/waybill/internal/base/codec"
	fields "github.com/parcelwise/waybill/internal/model/record"
)

// drawValue mostly returns a head that a merge need not decode.
func drawValue(t *rapid.T) []byte {
	deadline := rapid.SampledFrom([]uint64{0, sampleDeadline, sampleDeadline + 5, sampleDeadline + 86400e6, sampleTime}).Draw(t, "deadline")
	value := scanHead(rapid.SampledFrom([]string{"sorted", "lost"}).Draw(t, "state"), rapid.Uint64Range(1, 300).Draw(t, "length"), deadline)
	switch rapid.IntRange(0, 12).Draw(t, "kind of head") {
	case 10:
		return append(fields.AppendExpiry(nil, 0, deadline), "\x05\x01\x03cod\x07"...) // A patch.
	case 11:
		return scanHead(strings.Repeat("long", 100), 1, deadline)
	case 12:
		return nil
	}
	return value
}

// drawSegment has a few records, whose pointers may overlap those of older segments in any way, and a few whose
// pointers follow theirs.
func drawSegment(t *rapid.T, s *Store, age uint64) []*segment {
	w := s.newRowWriter(topLevel)
	w.events.headsCarry = true
	for key := range 12 {
		if rapid.IntRange(0, 3).Draw(t, "absent") == 3 {
			continue
		}
		h, cut := &head{point: point{1, fmt.Appendf(nil, "parcel/%02d", key)}, value: drawValue(t)}, cuts(nil)
		if len(h.value) == 0 {
			cut = erasure
		} else if rapid.IntRange(0, 15).Draw(t, "trimmed") == 15 {
			cut = cuts{{"history", 3}}
		}
		w.addHead(h, cut)
		for _, field := range []string{"log", "history"}[rapid.IntRange(0, 1).Draw(t, "first field"):] {
			position := rapid.SampledFrom([]uint64{3*age + 1, 1, 2*age + 1}).Draw(t, "first")
			for origin := range uint64(rapid.IntRange(0, 4).Draw(t, "pointers")) {
				count := rapid.Uint64Range(1, 2).Draw(t, "count")
				if rapid.IntRange(0, 40).Draw(t, "in the tree") == 40 {
					w.events.addEvent(&event{field: []byte(field), position: position, text: []byte("text")})
					count = 1
				} else {
					w.events.addPointer([]byte(field), position, pointer{1 + 10*age + origin, count})
				}
				position += count + uint64(rapid.IntRange(0, 9).Draw(t, "gap")/9)
			}
		}
	}
	for key := range 4 {
		w.addHead(&head{point: point{1, fmt.Appendf(nil, "parcel/simple/%d", key)}, value: scanHead("sorted", age+1, 0)}, nil)
		w.events.addPointer([]byte("history"), age+1, pointer{1 + 10*age, 1})
	}
	added, err := w.end()
	require.NoError(t, err)
	return added
}

// plainPacks returns all of a segment's packs, decoded.
func plainPacks(t testingT, s *Store, in *segment) (all []byte) {
	for _, table := range in.tables() {
		packs := s.packsOf(table, nil, nil)
		for _, pack, err := packs.next(); pack != nil || err != nil; _, pack, err = packs.next() {
			require.NoError(t, err)
			all = append(all, pack...)
		}
		packs.close()
	}
	return all
}

func TestAMergeOfCodedHeadsGivesWhatTheGeneralOneDoes(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		s, _ := mustOpen(t, depotConfig(newMemDisk()))
		defer s.Close()
		s.inFormat9.Store(true)
		s.sizes.pack = rapid.SampledFrom([]int{defaultSizes.pack, 200, 30}).Draw(t, "pack")
		c := &chore{level: topLevel, survey: &survey{view: &view{}, sizes: s.sizes}}
		for age := range uint64(rapid.IntRange(1, 5).Draw(t, "segments")) {
			c.inputs = slices.Insert(c.inputs, 0, drawSegment(t, s, age)...)
		}
		if rapid.Bool().Draw(t, "has a merged run") {
			c.files = eventFiles{{census: census{lowest: 2, highest: 22}}}
		}
		describe := func(visitor func(*rewrite, *rowWriter) func(*row) error) (rows []string) {
			s.sizes.glance = 1 << 30
			r := &rewrite{chore: c, store: s, keeps: func(slot, uint64) bool { return true }}
			w := r.newRowWriter()
			merged, err := w.endUnless(s.eachRowInParts(c.inputs, slotSpan(1), withEvents, visitor(r, w)))
			require.NoError(t, err)
			for _, out := range merged {
				require.Len(t, plainPacks(t, s, out), out.size)
				rows = append(rows, fmt.Sprint(out.items, out.mainSize, out.lowest, out.cuts))
			}
			require.NoError(t, s.eachRow(merged, slotSpan(1), withEvents, func(sum *row) error {
				rows = append(rows, fmt.Sprintf("%s %q", sum.key, sum.value))
				return sum.eachStretch(func(next *stretch) error {
					for position := next.first; position <= next.last(); position++ {
						origin := next.origin
						if c.files.inOneRun(2, origin) {
							origin = 2
						}
						rows = append(rows, fmt.Sprintln(codec.ViewString(next.field), position, origin))
					}
					return nil
				})
			}))
			return rows
		}
		simpleRows := 0
		general := describe(func(r *rewrite, w *rowWriter) func(*row) error { return addedUp(r.copyTo(w)) })
		require.Equal(t, general, describe(func(r *rewrite, w *rowWriter) func(*row) error {
			recode := r.recodeTo(w)
			return func(sum *row) error {
				if len(sum.parts) > 1 && new(simpleRow).take(sum) {
					simpleRows++
				}
				return recode(sum)
			}
		}))
		if len(c.inputs) > 1 && s.sizes.pack == defaultSizes.pack {
			require.Positive(t, simpleRows)
		}
	})
}

func TestACensusCountsThePlainBytesOfCodedPacks(t *testing.T) {
	t.Parallel()
	d := openDepot(t, newMemDisk(), 300)
	defer d.Close()
	for range 2 * spread {
		d.scanAs(randomGroups(5))
		for _, in := range d.view.all() {
			require.Len(t, plainPacks(t, d.Store, in), in.size)
		}
		tidyFully(t, d.Store)
	}
	d.check(d.Store)
}
