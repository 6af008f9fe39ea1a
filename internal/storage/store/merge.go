package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/parcelwise/waybill/internal/model/compact"
	fields "github.com/parcelwise/waybill/internal/model/record"
)

// errEnough ends a walk early.
var errEnough = errors.New("enough")

// A rowCursor walks a segment's heads, and its events in step with them.
type rowCursor struct {
	headCursor
	// passed is a copy of the head that the cursor has last passed. Its bytes lie in room or in those of its decoder.
	passed        storedHead
	room          []byte
	passedDecoder packDecoder
	recoder       compact.Recoder
	events        eventCursor
	// carried walks copied, which has what that head carries.
	carried eventCursor
	copied  []byte
	// age is the segment's place among those that are merged.
	age        int
	withEvents bool
}

// rank puts the newer of a record's heads first.
func (c *rowCursor) rank(r *rank) { r.set(c.slot, 0, c.key, uint64(len(c.key))<<32|uint64(c.age)) }

// pass comes before the cursor leaves a head of a record.
func (c *rowCursor) pass() {
	p := &c.passed
	if p.dictionary = c.dictionary; p.dictionary != nil {
		p.bases, p.coded = c.bases, append(p.coded[:0], c.coded...)
	} else {
		c.room = append(append(c.room[:0], c.value...), c.stretches...)
		p.value, p.stretches = c.room[:len(c.value):len(c.value)], c.room[len(c.value):]
	}
}

// stretchesOfHead returns the cursor that has those of the head that was passed.
func (c *rowCursor) stretchesOfHead() *eventCursor {
	if len(c.passed.stretches) == 0 || !c.withEvents {
		return &c.events
	}
	c.copied = c.passed.appendAsPack(c.copied[:0])
	c.carried.pack.Reset(c.copied)
	c.carried.packSlot, c.carried.at, c.carried.pointers.rest.count = c.passed.slot, point{}, 0
	return &c.carried
}

// A row is the sum of what some segments have of one record.
type row struct {
	head
	// parts are the cursors that have just passed a head of it, newest first. Until addUp, the row has only those and its point.
	parts []*rowCursor
	histories
	// superseded is the weight of the older heads that went into the sum. A merge earns credit for those too, and so must pay for them.
	superseded int
}

func (sum *row) addUp() error {
	sum.histories, sum.superseded = histories{sources: sum.sources[:0]}, 0
	for i, part := range sum.parts {
		older := &part.passed
		older.point = sum.point
		if err := older.decode(&part.passedDecoder); err != nil {
			return err
		}
		if i == 0 {
			sum.value = older.value
		} else {
			sum.value = fields.Under(sum.value, older.value)
			sum.superseded += len(older.key) + len(older.value) + len(older.stretches) + itemWeight
		}
		if err := sum.addOlder(part.stretchesOfHead(), &sum.point); err != nil {
			return err
		}
	}
	return nil
}

// addedUp returns a visitor that adds each row up before it calls visit.
func addedUp(visit func(*row) error) func(*row) error {
	return func(sum *row) error {
		if err := sum.addUp(); err != nil {
			return err
		}
		return visit(sum)
	}
}

const headsOnly, withEvents = false, true

// eachRow visits in order the records that some segments, newest first, have in a span.
func (s *Store) eachRow(segments []*segment, wanted span, events bool, visit func(*row) error) error {
	return s.eachRowInParts(segments, wanted, events, addedUp(visit))
}

// eachRowInParts is eachRow for a visitor that adds up only some.
func (s *Store) eachRowInParts(segments []*segment, wanted span, events bool, visit func(*row) error) error {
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

// mergeRows does not add the rows up.
func (s *Store) mergeRows(segments []*segment, wanted span, events bool, visit func(*row) error) (err error) {
	var cursors []*rowCursor
	for age, segment := range segments {
		c := &rowCursor{age: age, withEvents: events}
		c.keepsCoded = true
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
		sum.slot, sum.key, sum.parts = newest.slot, append(sum.key[:0], newest.key...), sum.parts[:0]
		for same := true; same; same = err == nil && t.more(sum.slot) && bytes.Equal(t.first().key, sum.key) {
			t.first().pass()
			sum.parts = append(sum.parts, t.first())
			err = t.advance()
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
