package store

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// A cut says that some of a record's events are gone, without saying where they are. So a checkpoint
// can save an erasure, a trim or a deletion and read nothing. Reads pass over the stretches that a cut
// covers, until the tidier settles it (settle.go).
//
// Only whole stretches go. One that is trimmed in part stays: that is at most a pack for each history.
type cut struct {
	// field is empty if the record was erased.
	field []byte
	// The cut covers the stretches that end before a position, and whose packs are numbered below pack.
	before, pack uint64
}

func (c *cut) erases() bool { return len(c.field) == 0 }

func (c *cut) covers(s *stretch) bool {
	return s.pack < c.pack && s.last() < c.before && (c.erases() || bytes.Equal(s.field, c.field))
}

// implies reports whether c covers all that an earlier cut does.
func (c *cut) implies(earlier *cut) bool {
	return c.erases() || bytes.Equal(c.field, earlier.field) && c.before >= earlier.before
}

// cuts are those of one record.
type cuts []cut

func (cs cuts) cover(s *stretch) bool {
	return slices.ContainsFunc(cs, func(c cut) bool { return c.covers(s) })
}

func (cs cuts) erase() bool { return slices.ContainsFunc(cs, func(c cut) bool { return c.erases() }) }

func (cs cuts) appendTo(buf []byte) []byte {
	for _, c := range cs {
		buf = codec.AppendUint(codec.AppendUint(codec.AppendBytes(buf, c.field), c.before), c.pack)
	}
	return buf
}

// parseCuts leaves out those that later ones imply, as a feed of fixed length adds one at each checkpoint.
func parseCuts(data []byte) (list cuts, _ error) {
	r := codec.NewReader(data)
	for r.More() {
		c := cut{r.Bytes(), r.Uint(), r.Uint()}
		list = append(slices.DeleteFunc(list, func(old cut) bool { return old.pack <= c.pack && c.implies(&old) }), c)
	}
	if r.Err() != nil {
		return nil, damaged("a list of cuts: %v", r.Err())
	}
	return list, nil
}

// cutsOf returns a record's cuts that are not yet settled.
func cutsOf(iter *pebble.Iterator, slot slot, key []byte) (cuts, error) {
	if !iter.SeekPrefixGE(cutKey(slot, key)) {
		return nil, iter.Error()
	}
	return parseCuts(slices.Clone(iter.Value()))
}

// addCuts applies a record's drops to its gathered events, which must not be packed yet.
// If the disk may have older ones, it cuts those, and reports so.
func (b *batch) addCuts(key []byte, erased bool) bool {
	drops := b.applyDrops()
	if len(b.view.mayHave(b.slot, key)) == 0 {
		return false
	}
	list := cuts{{before: entry.All, pack: b.packNumber}}
	if !erased {
		list = list[:0]
		for _, field := range slices.SortedFunc(maps.Keys(drops), cmp.Compare) {
			list = append(list, cut{[]byte(field), drops[field], b.packNumber})
		}
	}
	b.garbage.extend(cutKey(b.slot, key), list.appendTo(nil))
	return true
}
