package store

import (
	"math"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// A count of erasures says nothing of one long history, or of trims. But the indexes tell, with no read, which packs
// a cut hides. Each segment notes its samples among those, so a history that is trimmed again and again counts once.
// That is only a hint. After a merge that the cut has no part in, those bytes wait for the purge's usual pace.

// hiding is what the cuts of one checkpoint hide in older segments.
type hiding map[*segment]table.Samples

func (h hiding) add(v *view, record point, cuts cuts) {
	var start, end [128]byte
	hash := record.hash()
	for in := range v.over(record) {
		if in.events == nil || in.onlyShort || !in.mayHave(record, hash) {
			continue
		}
		for _, c := range cuts {
			from := eventsKey(start[:0], record, codec.View(c.field), 0)
			to := eventsKey(end[:0], record, codec.View(c.field), c.before)
			if cuts.erase() {
				to = append(eventsPrefix(end[:0], record), math.MaxUint8)
			}
			if samples := in.events.SamplesBetween(from, to); samples != 0 {
				h[in] |= samples
			}
		}
	}
}

// commit returns the segments of the tree that it has changed, and about how many more bytes are hidden in event files.
// It is called under Store.writing.
func (h hiding) commit(v *view) (changed []*segment, events float64) {
	if len(h) == 0 {
		return nil, 0
	}
	for _, in := range v.all() {
		if more := h[in] &^ in.hidden; more != 0 && in.isEventFile() {
			in.hidden, events = in.hidden|more, events+in.shareIn(more)*float64(in.size)
		} else if more != 0 {
			in.hidden, changed = in.hidden|more, append(changed, in)
		}
	}
	clear(h)
	return changed, events
}

// takeHidden reports whether cuts hide so much that to rewrite all the rest would be worth it. They then count no more.
func (v *survey) takeHidden(all []*segment) bool {
	hidden, size := 0, v.sizes.minSegment
	for _, in := range all {
		if in.inTree() {
			hidden += int(in.hidden.Share() * float64(in.size-in.mainSize))
		}
		if in.level != recordsLevel {
			size += in.size
		}
	}
	if livePerErased*hidden < size-hidden {
		return false
	}
	for _, in := range those(all, (*segment).inTree) {
		in.hidden = 0
	}
	return true
}
