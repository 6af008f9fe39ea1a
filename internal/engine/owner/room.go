package owner

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/limit"
)

// An entry's size is known only once its writes are evaluated, which may be long after their calls
// were let in. So that is where pending bytes are bounded: a write that finds no room waits, in order.
//
// The owners of a lane share limit.PendingBytes as a switch's ports share its buffer. Each may hold
// as much as is still free. One shard alone gets half, so one that is stuck leaves room for the others.
// On a disk that is nearly full, writes also wait for room there.

// HasRoom reports whether a write could be evaluated now.
func (o *Owner) HasRoom() bool {
	if o.env.DiskIsFull() {
		return false
	}
	return o.pending.size < o.env.Limits.Of(limit.PendingBytes)-o.env.pendingSize
}

// grow counts pending bytes, or takes them back if size is negative.
func (o *Owner) grow(size int) {
	o.pending.size += size
	o.env.pendingSize += size
	if disk := o.env.DiskRoom; disk != nil && size > 0 {
		disk.Add(-int64(size))
	}
}

// awaitRoom keeps a write until ResumeWaiting.
func (o *Owner) awaitRoom(t *task) {
	o.env.Limits.Hit(limit.PendingBytes)
	if !o.listed {
		o.listed, o.env.waiting = true, append(o.env.waiting, o)
	}
	o.waiting = append(o.waiting, t)
}

// CanResume reports whether some write that waits for room would now find it.
func (env *Env) CanResume() bool { return slices.ContainsFunc(env.waiting, (*Owner).HasRoom) }

// ResumeWaiting decides the writes that now have room, and names the shards that must be flushed.
// Called before new calls are submitted, it keeps those from overtaking. Owners take turns.
func (env *Env) ResumeWaiting(resumed func(shard uint32)) {
	for i, turns := 0, len(env.waiting); turns > 0; turns-- {
		o := env.waiting[i]
		if !o.HasRoom() {
			i++
			continue
		}
		for len(o.waiting) > 0 && o.HasRoom() {
			t := o.waiting[0]
			o.waiting[0], o.waiting = nil, o.waiting[1:]
			o.decide(t)
		}
		env.waiting = slices.Delete(env.waiting, i, i+1)
		if o.listed = len(o.waiting) > 0; o.listed {
			env.waiting = append(env.waiting, o)
		}
		resumed(o.shard)
	}
}

// leaveRoom gives back all that a resigning owner holds.
func (o *Owner) leaveRoom() {
	o.grow(-o.pending.size)
	o.env.waiting = slices.DeleteFunc(o.env.waiting, func(other *Owner) bool { return other == o })
}

// DiskIsFull reports whether DiskRoom is used up.
func (env *Env) DiskIsFull() bool { return env.DiskRoom != nil && env.DiskRoom.Load() <= 0 }
