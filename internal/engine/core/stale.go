package core

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/stale"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// staleHost is a lane as a stale.Host.
type staleHost struct{ *lane }

func (l *lane) staleReader() stale.Reader {
	c := l.core
	return stale.Reader{Host: staleHost{l}, Now: &c.now, Room: c.config.Limits.Of(limit.CallMemory) / 2 / len(c.lanes)}
}

// submitStale is for a read with a max_stale. It tries this node's replica, or else the nearest, and then the owner.
func (s *slot) submitStale(c *call.Call) {
	switch {
	case s.replica != nil && s.lane.shards.Stale.Submit(s.shard, c):
	case s.replica == nil && s.router.SubmitNear(c):
	default:
		s.router.Submit(c)
	}
}

// Proves leaves a replica alone that waits to be replaced, which it can't be while it is read.
func (h staleHost) Proves(shard uint32, maxStale time.Duration) (entry.Times, bool) {
	s := h.slot(shard)
	if s.replica == nil || slices.ContainsFunc(h.core.storeJobs.queued, func(r replacement) bool { return r.summary.Shard == shard }) {
		return entry.Times{}, false
	}
	s.touch()
	return s.replica.Summary().Times, s.replica.Proves(maxStale)
}

func (h staleHost) Load(shard uint32, read func(state.Reader) error, done func()) {
	h.queueLoad(shard, read, done)
}

func (h staleHost) LoadLong(shard uint32, sender call.Sender, pages int, wanted func() bool, read func(state.Reader) error, done func()) {
	h.queueLong(shard, sender, pages, wanted, read, done)
}

func (h staleHost) ReadStrongly(shard uint32, c *call.Call) {
	h.slot(shard).router.Submit(c)
	h.slot(shard).touch()
}
