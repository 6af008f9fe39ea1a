package raftlog

import "github.com/parcelwise/waybill/internal/prefetch"

// Prefetch asks for the memory that an append or an apply will use, this many pointers away from l.
func (l *Log) Prefetch(depth int) {
	switch {
	case depth == 0:
		prefetch.Value(l)
	case depth == 1:
		prefetch.Slice(l.terms)
		prefetch.Room(l.places, 1)
		prefetch.Slice(l.tail[:min(1, cap(l.tail))])
	case len(l.tail) == 0:
	case depth == 2:
		prefetch.Value(l.tail[0])
	case depth == 3:
		prefetch.Value(l.tail[0].Index)
		prefetch.Slice(l.tail[0].Data)
	}
}
