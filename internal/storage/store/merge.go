package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	fields "github.com/parcelwise/waybill/internal/model/record"
)

// errEnough ends a walk early.
var errEnough = errors.New("enough")

// A rowCursor walks a segment's heads, and its events in step with them.
type rowCursor struct {
	headCursor
	events eventCursor
	// carried walks copied, which has what the present head carries.
	carried eventCursor
	copied  []byte
	// age is the segment's place among those that are merged.
	age        int
	withEvents bool
}

// rank puts the newer of a record's heads first.
func (c *rowCursor) rank(r *rank) { r.set(c.slot, 0, c.key, uint64(len(c.key))<<32|uint64(c.age)) }

// stretchesOfHead returns the cursor that has those of the present head. It stays good when the head moves on.
func (c *rowCursor) stretchesOfHead() *eventCursor {
	if len(c.stretches) == 0 || !c.withEvents {
		return &c.events
	}
	c.copied = c.appendAsPack(c.copied[:0])
	c.carried.pack.Reset(c.copied)
	c.carried.packSlot, c.carried.at, c.carried.pointers.rest.count = c.slot, point{}, 0
	return &c.carried
}

// A row is the sum of what some segments have of one record.
type row struct {
	head
	histories
	// superseded is the weight of the older heads that went into the sum. A merge earns credit for those too, and so must pay for them.
	superseded int
}

const headsOnly, withEvents = false, true

// eachRow visits in order the records that some segments, newest first, have in a span.
func (s *Store) eachRow(segments []*segment, wanted span, events bool, visit func(*row) error) error {
	return inSteps(segments, wanted, func(segments []*segment, step span) error {
		return s.mergeRows(segments, step, events, visit)
	})
}

// inSteps divides a span so that each step has few segments, as a large shard has thousands side by side.
func inSteps(segments []*segment, all span, take func([]*segment, span) error) error {
	const startsPerStep = 32
	var ends []point
	for _, s := range segments {
		if all.has(s.start) {
			ends = append(ends, s.start)
		}
	}
	slices.SortFunc(ends, point.compare)
	ends = append(ends, all.end)
	for some := range slices.Chunk(ends, startsPerStep) {
		step := span{all.start, some[len(some)-1]}
		if err := take(those(segments, func(s *segment) bool { return s.overlaps(step) }), step); err != nil {
			return err
		}
		all.start = step.end
	}
	return nil
}

func (s *Store) mergeRows(segments []*segment, wanted span, events bool, visit func(*row) error) (err error) {
	var cursors []*rowCursor
	for age, segment := range segments {
		c := &rowCursor{age: age, withEvents: events}
		defer c.close()
		if c.start(s, segment, wanted) {
			cursors = append(cursors, c)
		} else if err := c.err(); err != nil {
			return err
		}
		if events {
			c.events.source = s.eventPacks(segment, wanted)
			defer c.events.close()
		}
	}
	var sum row
	for t := newTournament(cursors); err == nil && t.more(noSlot) && t.first().compare(wanted.end) < 0; {
		newest := t.first()
		sum.slot, sum.key, sum.value = newest.slot, append(sum.key[:0], newest.key...), append(sum.value[:0], newest.value...)
		sum.histories, sum.superseded = histories{sources: sum.sources[:0]}, 0
		err = cmp.Or(sum.addOlder(newest.stretchesOfHead(), &sum.point), t.advance())
		for err == nil && t.more(noSlot) && t.first().slot == sum.slot && bytes.Equal(t.first().key, sum.key) {
			older := t.first()
			sum.value = fields.Under(sum.value, older.value)
			sum.superseded += len(older.key) + len(older.value) + len(older.stretches) + itemWeight
			err = cmp.Or(sum.addOlder(older.stretchesOfHead(), &sum.point), t.advance())
		}
		if err == nil {
			err = visit(&sum)
		}
	}
	return err
}

func (s *Store) eventPacks(in *segment, wanted span) packs {
	if in.old != nil {
		return s.oldEvents(in, wanted)
	}
	return s.packsOf(in.events, eventsKey(nil, wanted.start, nil, 0), eventsKey(nil, wanted.end, nil, 0))
}
