package owner

import (
	"unsafe"

	"github.com/parcelwise/waybill/internal/prefetch"
)

// Prefetch asks for the memory that a call or an apply will use, this many pointers away from o.
func (o *Owner) Prefetch(depth int) {
	p := &o.pending
	switch depth {
	case 0:
		prefetch.Value(o)
	case 1:
		prefetch.Slice(p.entries[:min(1, cap(p.entries))])
		prefetch.Value(p.spare)
		prefetch.Room(o.tasks.list, 1)
		prefetch.Slice(o.heads.cacheKey)
		prefetch.Value(*(**[48]byte)(unsafe.Pointer(&o.heads.pinned)))
	case 2:
		for _, e := range p.entries {
			prefetch.Value(e)
		}
		if e := p.spare; e != nil {
			prefetch.Room(e.data, 256)
			prefetch.Room(e.changes, 1)
			prefetch.Room(e.answers, 1)
		}
		prefetch.Value((*(**[3]*[584]byte)(unsafe.Pointer(&o.heads.pinned)))[2])
	case 3:
		for _, e := range p.entries {
			prefetch.Slice(e.changes)
			prefetch.Slice(e.answers)
			prefetch.Room(e.data, 256)
		}
	}
}
