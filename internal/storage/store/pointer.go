package store

import (
	"cmp"
	"errors"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// A pointer stands in the tree for some consecutive events that lie in an event file. It names no file and no
// offset, but the checkpoint that saved the events. So event files can be merged with no change to the tree.
//
// On the disk, the pointers to consecutive events of a history share one stretch, which has the origin of the first.
// Each but the last adds its count, and how much higher the next origin is. The last has the remaining events.
type pointer struct{ origin, count uint64 }

func (p pointer) appendTo(buf []byte, nextOrigin uint64) []byte {
	return codec.AppendUints(buf, p.count, nextOrigin-p.origin)
}

// A pointerList yields the pointers of a stored stretch, each as a stretch of its own.
type pointerList struct {
	rest stretch
	list codec.Reader
}

func (l *pointerList) reset(stored *stretch) {
	l.rest, l.rest.events = *stored, nil
	l.list.Reset(stored.events)
}

func (l *pointerList) more() bool { return l.rest.count > 0 }

func (l *pointerList) next() stretch {
	if !l.list.More() {
		return l.rest.splitOff(l.rest.last() + 1)
	}
	next := l.rest.splitOff(l.rest.first + l.list.Uint())
	l.rest.origin += l.list.Uint()
	return next
}

// follow visits the events that a pointer of a record stands for. The cursor must not have passed them.
func (c *eventCursor) follow(record *point, to *stretch, visit func(*stretch) error) error {
	for next := to.first; next <= to.last(); {
		if !c.reach(record) {
			return cmp.Or(c.err(), error(&hole{record.slot, next, to.last()}))
		}
		switch order := compareNames(c.field, to.field); {
		case order < 0 || order == 0 && c.last() < next:
			c.next()
		case order > 0:
			return &hole{record.slot, next, to.last()}
		case c.first > next:
			return &hole{record.slot, next, min(c.first-1, to.last())}
		default:
			c.dropBefore(next)
			found := c.splitOff(min(c.last(), to.last()) + 1)
			if err := visit(&found); err != nil {
				return err
			}
			next += found.count
		}
	}
	return nil
}

// A resolver follows the pointers of records that come in order. It reads each event file once, from front to back.
type resolver struct {
	store *Store
	// files must be held by the caller.
	files eventFiles
	end   []byte
	// cursors has one for each run, by its newest origin.
	cursors map[uint64]*fileCursor
}

type fileCursor struct {
	eventCursor
	file *segment
}

// newResolver returns one for records before end. It must be closed.
func (s *Store) newResolver(files eventFiles, end point) *resolver {
	return &resolver{s, files, eventsKey(nil, end, nil, 0), map[uint64]*fileCursor{}}
}

// resolve visits a stretch of a record, or, if that is a pointer, the events that it stands for.
func (r *resolver) resolve(record *point, s *stretch, visit func(*stretch) error) error {
	if !s.isPointer() {
		return visit(s)
	}
	file := r.files.find(s.origin, *record)
	if file == nil {
		return &hole{record.slot, s.first, s.last()}
	}
	c := r.cursors[file.highest]
	if c == nil || c.file != file {
		if c != nil {
			c.close()
		}
		c = &fileCursor{file: file}
		c.source = r.store.packsOf(file.main, eventsKey(nil, *record, s.field, s.first), r.end)
		r.cursors[file.highest] = c
	}
	return c.follow(record, s, visit)
}

// resolveAround is resolve, and goes on behind each hole unless missing returns an error.
func (r *resolver) resolveAround(record *point, s *stretch, visit func(*stretch) error, missing func(*hole) error) error {
	for {
		err := r.resolve(record, s, visit)
		h, isHole := errors.AsType[*hole](err)
		if !isHole {
			return err
		}
		if err := missing(h); err != nil || h.last == s.last() {
			return err
		}
		s = new(s.part(h.last+1, s.last()))
	}
}

func (r *resolver) close() {
	for _, c := range r.cursors {
		c.close()
	}
}

// errFileGone means that an event file was replaced and deleted since a reading began. The reading must be repeated.
var errFileGone = errors.New("an event file has gone")

// pointersAtOnce bounds what a page reads unasked, as it may be full long before its last position.
const pointersAtOnce = 64

// A pageResolver follows the pointers for one page of a history, and has the disk fetch their packs side by side.
type pageResolver struct {
	*reading
	packs   table.Reader
	page    *page
	record  *point
	pending []stretch
}

// add takes the record's stretches in order. A call of flush must follow the last.
func (r *pageResolver) add(s *stretch) error {
	p := r.page
	if string(s.field) != p.field || s.last() < p.next {
		return nil
	}
	expected := p.next
	if n := len(r.pending); n > 0 {
		expected = r.pending[n-1].last() + 1
	}
	if !s.isPointer() || s.first > expected || len(r.pending) == pointersAtOnce {
		if err := r.flush(); err != nil {
			return err
		}
		if !s.isPointer() || s.first > p.next || s.last() < p.next {
			return p.fillFromStretch(s)
		}
	}
	wanted := s.part(p.next, p.last)
	wanted.field = codec.View(p.field)
	if n := len(r.pending); n > 0 && r.files.inOneRun(r.pending[n-1].origin, s.origin) {
		r.pending[n-1].count += wanted.count
	} else {
		r.pending = append(r.pending, wanted)
	}
	if wanted.last() == p.last {
		return r.flush()
	}
	return nil
}

func (r *pageResolver) flush() error {
	pending := r.pending
	r.pending = r.pending[:0]
	probes := newProbeSet()
	defer probes.release()
	for _, to := range pending {
		file := r.files.find(to.origin, *r.record)
		if file == nil {
			return &hole{r.record.slot, to.first, to.last()}
		}
		// To hold all the files that might be needed would cost more than the rare second try.
		if !file.holdUnlessGone() {
			return errFileGone
		}
		defer r.store.releaseInBackground([]*segment{file})
		probes.add(r.store, file.main, *r.record, probes.keysFor(*r.record, to.field, to.first, to.last(), to.last()+1))
	}
	if r.remains != noRemains {
		return r.followByCursors(pending)
	}
	err := probes.fetch(r.packs, func(*probe) bool { return true })
	for i := 0; err == nil && i < len(pending); i++ {
		err = probes.all[i].cursor.follow(r.record, &pending[i], r.page.fillFromStretch)
	}
	return err
}

// followByCursors takes a bad pack for a hole. The caller holds the files.
func (r *pageResolver) followByCursors(pending []stretch) (err error) {
	events := r.store.newResolver(r.files, slotSpan(r.slot).end)
	defer events.close()
	for i := 0; err == nil && i < len(pending); i++ {
		err = events.resolve(r.record, &pending[i], r.page.fillFromStretch)
	}
	return err
}
