package store

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A cursor walks the items of one segment.
type cursor[C any] interface {
	next() bool
	err() error
	// order compares two cursors' present items. It finds none equal.
	order(other C) int
}

// A queue has the cursors with items left, in the order of their present ones.
type queue[C cursor[C]] []C

func (q *queue[C]) insert(c C) {
	at, _ := slices.BinarySearchFunc(*q, c, C.order)
	*q = slices.Insert(*q, at, c)
}

// advance moves the first cursor on.
func (q *queue[C]) advance() error {
	c, rest := (*q)[0], (*q)[1:]
	if !c.next() {
		*q = rest
		return c.err()
	}
	if len(rest) > 0 && c.order(rest[0]) > 0 {
		at, _ := slices.BinarySearchFunc(rest[1:], c, C.order)
		copy(*q, rest[:at+1])
		(*q)[at+1] = c
	}
	return nil
}

func (c *recordCursor) order(other *recordCursor) int { return c.compare(&other.record) }

// order puts the newer of a record's heads first.
func (c *headCursor) order(other *headCursor) int {
	if order := c.compare(&other.head); order != 0 {
		return order
	}
	return cmp.Compare(other.epoch, c.epoch)
}

// eachRecord visits the completion records of some segments in order, in the slots from first to last.
func eachRecord(iter *pebble.Iterator, segments []*segment, first, last slot, visit func(*record) error) (err error) {
	var q queue[*recordCursor]
	for _, segment := range segments {
		c := &recordCursor{}
		if c.iter, err = iter.Clone(pebble.CloneOptions{}); err != nil {
			return err
		}
		defer finish(c.iter, &err)
		if c.seek(segment, &record{slot: first}) {
			q.insert(c)
		} else if err := c.err(); err != nil {
			return err
		}
	}
	for len(q) > 0 && q[0].slot <= last && err == nil {
		if err = visit(&q[0].record); err == nil {
			err = q.advance()
		}
	}
	return err
}

// eachHead visits in order the sum of each record's heads, in the slots from first to last.
func eachHead(iter *pebble.Iterator, segments []*segment, first, last slot, visit func(*head) error) (err error) {
	var q queue[*headCursor]
	for _, segment := range segments {
		c := &headCursor{}
		if c.iter, err = iter.Clone(pebble.CloneOptions{}); err != nil {
			return err
		}
		defer finish(c.iter, &err)
		if c.seek(segment, &head{slot: first}) {
			q.insert(c)
		} else if err := c.err(); err != nil {
			return err
		}
	}
	var sum head
	for len(q) > 0 && q[0].slot <= last && err == nil {
		sum.copyFrom(&q[0].head)
		for err = q.advance(); err == nil && len(q) > 0 && q[0].compare(&sum) == 0; err = q.advance() {
			sum.addOlder(&q[0].head)
		}
		if err == nil {
			err = visit(&sum)
		}
	}
	return err
}
