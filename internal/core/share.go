package core

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/call"
	"github.com/parcelwise/waybill/internal/cluster"
)

// callsPerShard bounds one shard's part of a round, so that a hot shard's backlog does not hold up the others.
const callsPerShard = 256

// share is what a slot has had of its lane's latest run.
type share struct {
	run   uint64
	calls int
}

// arrival is a client's call, or else a request that another node has forwarded.
type arrival struct {
	slot    *slot
	call    *call.Call
	from    cluster.NodeID
	id      uint64
	request *api.Request
}

// take routes an arrival, or leaves it for the next round. The gates of the nodes bound what is left.
func (l *lane) take(a arrival) {
	s := a.slot
	if s.share.run != l.runs {
		s.share = share{run: l.runs}
	}
	s.share.calls++
	s.touch()
	switch {
	case s.share.calls > callsPerShard:
		l.deferred = append(l.deferred, a)
	case a.call != nil:
		s.router.Submit(a.call)
	default:
		s.router.Forwarded(a.from, a.id, a.request)
	}
}

// takeDeferred starts a run's shares, and gives the first places to what was left over.
func (l *lane) takeDeferred() {
	l.runs++
	deferred := l.deferred
	l.deferred = nil
	for _, a := range deferred {
		l.take(a)
	}
}
