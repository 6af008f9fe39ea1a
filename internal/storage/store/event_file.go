package store

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
)

// In format 9 a checkpoint writes its events to an event file, and only pointers to the tree (pointer.go).
// Events of one age then stay together, and most of them expire together. journal/event-files.md has the design.
//
// An event file is a segment on eventsLevel. Its main table has stretches, its items count events, and its lowest
// and highest are those of the origins that it covers. The files that cover the same origins make a run.
// The files of a run have disjoint spans. No two runs have an origin in common, unless one is being merged into the other.
// A file's mainSize is its size before any patch.

// eventFiles are in order of origin, and within a run in order of key. The run that an unfinished merge has made so far
// follows its inputs. They are never changed in place.
type eventFiles []*segment

func eventFilesAmong(segments []*segment) eventFiles {
	files := those(segments, (*segment).isEventFile)
	slices.SortFunc(files, func(a, b *segment) int {
		if a.highest != b.highest {
			return cmp.Compare(a.highest, b.highest)
		}
		if a.lowest != b.lowest {
			return cmp.Compare(b.lowest, a.lowest)
		}
		return a.start.compare(b.start)
	})
	return files
}

func (s *segment) isEventFile() bool { return s.level == eventsLevel }

// inTree reports whether the segment has heads.
func (s *segment) inTree() bool { return s.level != recordsLevel && s.level != eventsLevel }

func (s *segment) inRunOf(other *segment) bool {
	return s.lowest == other.lowest && s.highest == other.highest
}

// with also tells the inputs of each unfinished merge which run that is making.
func (f eventFiles) with(e *edit) eventFiles {
	added, removed := eventFilesAmong(e.added), eventFilesAmong(e.removed)
	if len(added)+len(removed) == 0 {
		return f
	}
	f = eventFilesAmong(append(without(f, removed), added...))
	var wide *segment
	for _, file := range slices.Backward(f) {
		if wide == nil || file.highest < wide.lowest {
			wide = file
		} else if !file.inRunOf(wide) {
			file.mergingTo.Store(wide.highest)
		}
	}
	return f
}

// from leaves out the runs that end before an origin.
func (f eventFiles) from(origin uint64) eventFiles {
	return f[sort.Search(len(f), func(i int) bool { return f[i].highest >= origin }):]
}

// inOneRun reports whether a run covers two origins. If so one always will, since runs are never split by origin.
func (f eventFiles) inOneRun(older, newer uint64) bool {
	f = f.from(newer)
	return len(f) > 0 && f[0].lowest <= older && older <= newer
}

// find returns the file that has a record's events of some origin, if any can. Where a merge has got to, that is the merged one.
func (f eventFiles) find(origin uint64, record point) *segment {
	if f = f.from(origin); len(f) == 0 {
		return nil
	}
	if to := f[0].mergingTo.Load(); to != 0 {
		if file := f[:len(f)-len(f.from(to+1))].lastRun().findInRun(origin, record); file != nil {
			return file
		}
	}
	return f.firstRun().findInRun(origin, record)
}

func (f eventFiles) findInRun(origin uint64, record point) *segment {
	at := sort.Search(len(f), func(i int) bool { return record.compare(f[i].end) < 0 })
	if at == len(f) || f[at].lowest > origin || !f[at].has(record) {
		return nil
	}
	return f[at]
}

func (f eventFiles) firstRun() eventFiles {
	return f[:sort.Search(len(f), func(i int) bool { return !f[i].inRunOf(f[0]) })]
}

func (f eventFiles) lastRun() eventFiles {
	return f[sort.Search(len(f), func(i int) bool { return f[i].inRunOf(f[len(f)-1]) }):]
}

// runs returns the files of each run, oldest first.
func (f eventFiles) runs() (runs []eventFiles) {
	for len(f) > 0 {
		run := f.firstRun()
		runs, f = append(runs, run), f[len(run):]
	}
	return runs
}

func (f eventFiles) within(wanted span) []*segment {
	return those(f, func(file *segment) bool { return file.overlaps(wanted) })
}

// A runWriter makes the event files of one run. It keeps its first error for end to return.
type runWriter struct {
	stretchWriter
	taken           censusTaker
	lowest, highest uint64
	// fileSize, if set, is when one file ends and the next begins. No record is split.
	fileSize int
	key      []byte
	done     []*segment
	err      error
}

func (s *Store) newRunWriter(lowest, highest uint64, fileSize int) *runWriter {
	w := &runWriter{taken: newCensusTaker(), lowest: lowest, highest: highest, fileSize: fileSize}
	w.packer, w.counted, w.namesSamples = s.newPacker(eventsPack), &w.taken, true
	// Most of a checkpoint's file is rewritten soon, and the others stay.
	w.options.Compress = fileSize > 0 || s.compressesAll()
	return w
}

// moveTo comes before each of a record's events or stretches, or at least before the first.
func (w *runWriter) moveTo(record point) {
	if record.compare(w.record) == 0 {
		return
	}
	if w.endStretch(); w.fileSize > 0 && w.taken.size >= w.fileSize {
		w.endFile()
	}
	w.key = append(w.key[:0], record.key...)
	w.beginRecord(record.slot, w.key)
}

// addEvents writes all of a record's events for a checkpoint. They are in order of field and position, and are copied only once.
func (w *runWriter) addEvents(record *point, events []event, l *lender) {
	w.beginRecord(record.slot, record.key)
	w.taken.items += len(events)
	for len(events) > 0 {
		var s stretch
		s.field, s.first, s.count = events[0].field, events[0].position, 1
		size := events[0].size()
		for ; s.count < uint64(len(events)) && size < w.store.sizes.pack; s.count++ {
			next := &events[s.count]
			if next.position != s.first+s.count || !bytes.Equal(next.field, s.field) {
				break
			}
			size += next.size()
		}
		size = w.beginItem(&s, size)
		w.encoder.beginStretch(&s, ofEvents)
		sampled := w.taken.hasSampleIn(size)
		for i := range s.count {
			e := &events[i]
			w.encoder.addEvent(e)
			if l.add(e, len(w.encoder.items)); sampled {
				s.events = e.appendTo(s.events)
			}
		}
		if events = events[s.count:]; sampled {
			w.taken.nameSamples(*record, &s, size)
		}
	}
}

func (w *runWriter) addStretch(s *stretch) {
	w.stretchWriter.addStretch(s)
	w.taken.items += int(s.count)
}

func (w *runWriter) endFile() {
	w.endStretch()
	w.endEventsPack()
	events, err := w.finish()
	if w.err = cmp.Or(w.err, err); events != nil {
		w.taken.lowest, w.taken.highest, w.taken.mainSize = w.lowest, w.highest, w.taken.size
		w.done = append(w.done, w.store.newSegment(eventsLevel, w.taken.census, events, nil))
	}
	w.taken = newCensusTaker()
}

// endUnless returns the files, which may be none. After an error, its own or the one given, it deletes them.
func (w *runWriter) endUnless(err error) ([]*segment, error) {
	if err == nil {
		w.endFile()
	}
	if err = cmp.Or(err, w.err); err != nil {
		w.abort()
		w.store.abandon(w.done)
		return nil, err
	}
	return w.done, nil
}
