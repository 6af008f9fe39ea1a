package store

import "github.com/parcelwise/waybill/internal/model/entry"

// An order visits some writes by a name of theirs, and says which is the last of its name.
type order interface {
	each(visit func(at place, last bool))
}

// sorters find the two orders in which a batch needs a slot's writes.
type sorters struct{ byKey, byClient sorter }

func (s *sorters) reset() {
	s.byKey.reset()
	s.byClient.reset()
}

// add reads a slot's chunk of the given number, with w as scratch space.
func (s *sorters) add(number int, chunk chunk, w *entry.Write) {
	for at := range walk(placeOf(number, 0), chunk.writes, w) {
		if len(w.Key) > 0 {
			s.byKey.add(w.Key, at)
		}
		if !chunk.effectsOnly && !w.Erases() {
			s.byClient.add(w.Client, at)
		}
	}
}

// sorted is an order that was worked out beforehand.
type sorted []sortedWrite

type sortedWrite struct {
	at   place
	last bool
}

func sortNow(s *sorter) sorted {
	list := make(sorted, 0, len(s.items))
	s.each(func(at place, last bool) { list = append(list, sortedWrite{at, last}) })
	return list
}

func (list sorted) each(visit func(at place, last bool)) {
	for _, w := range list {
		visit(w.at, w.last)
	}
}
