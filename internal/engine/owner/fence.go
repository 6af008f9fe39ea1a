package owner

import "github.com/parcelwise/waybill/internal/model/entry"

// Serves reports whether the shard may answer clients, or act on other shards. Before
// its fence has passed, every id that a client made would be refused for good.
func (o *Owner) Serves() bool {
	times := &o.applied.Times
	return !o.env.Closed && !o.tooFew && times.Fence <= max(times.Time, o.env.Now.Cluster)
}

// SetTooFew says whether the shard has so few voters that a write could be acknowledged from fewer disks than is promised.
func (o *Owner) SetTooFew(tooFew bool) { o.tooFew = tooFew }

// Open logs the fence of a shard that was restored closed. It has served nobody, so no pending entry holds a write.
func (o *Owner) Open(fence uint64) {
	if o.applied.Times.Fence != entry.Closed || !o.pending.empty() {
		return
	}
	open := o.open()
	before := len(open.data)
	open.times.Fence = fence
	open.data = entry.AppendTimes(open.data[:0], open.times)
	o.charge(open, len(open.data)-before)
}

// Idle reports whether the owner has no call and no entry in progress.
func (o *Owner) Idle() bool { return o.tasks.open == 0 && o.pending.empty() && o.unconfirmed.empty() }
