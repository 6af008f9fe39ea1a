package store

import (
	"github.com/cockroachdb/pebble/v2"
)

func (c *recordCursor) order() (slot, []byte, uint64) { return c.slot, c.client, c.seq }

// order puts the newer of a record's heads first.
func (c *headCursor) order() (slot, []byte, uint64) { return c.slot, c.key, ^c.epoch }

// eachRecord visits the completion records of some segments in order, in the slots from first to last.
func eachRecord(iter *pebble.Iterator, segments []*segment, first, last slot, visit func(*record) error) (err error) {
	var cursors []*recordCursor
	for _, segment := range segments {
		c := &recordCursor{}
		if c.iter, err = iter.Clone(pebble.CloneOptions{}); err != nil {
			return err
		}
		defer finish(c.iter, &err)
		if c.seek(segment, &record{slot: first}) {
			cursors = append(cursors, c)
		} else if err := c.err(); err != nil {
			return err
		}
	}
	for t := newTournament(cursors); err == nil && t.more(last); {
		if err = visit(&t.first().record); err == nil {
			err = t.advance()
		}
	}
	return err
}

// eachHead visits in order the sum of each record's heads, in the slots from first to last.
func eachHead(iter *pebble.Iterator, segments []*segment, first, last slot, visit func(*head) error) (err error) {
	var cursors []*headCursor
	for _, segment := range segments {
		c := &headCursor{}
		if c.iter, err = iter.Clone(pebble.CloneOptions{}); err != nil {
			return err
		}
		defer finish(c.iter, &err)
		if c.seek(segment, &head{slot: first}) {
			cursors = append(cursors, c)
		} else if err := c.err(); err != nil {
			return err
		}
	}
	var sum head
	for t := newTournament(cursors); err == nil && t.more(last); {
		sum.copyFrom(&t.first().head)
		for err = t.advance(); err == nil && t.more(last) && t.first().compare(&sum) == 0; err = t.advance() {
			sum.addOlder(&t.first().head)
		}
		if err == nil {
			err = visit(&sum)
		}
	}
	return err
}
