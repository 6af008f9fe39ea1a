package shard

import "github.com/parcelwise/waybill/internal/prefetch"

func (r *Replica) Prefetch(depth int) {
	if depth == 0 {
		prefetch.Value(r)
		return
	}
	r.log.Prefetch(depth - 1)
	if r.owner != nil {
		r.owner.Prefetch(depth - 1)
	}
}
