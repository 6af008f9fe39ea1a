package stale

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// maxWaiting bounds the reads that wait for a Reader's room. More are strong reads, which admission bounds.
const maxWaiting = 4096

// Host is a Reader's node.
type Host interface {
	// Proves reports whether this node's replica of a shard has a proof for the max_stale, and gives its applied times.
	Proves(shard uint32, maxStale time.Duration) (entry.Times, bool)
	// Load runs read on another goroutine, and later done on this one. The replica's data stays until then.
	Load(shard uint32, read func(state.Reader) error, done func())
	// ReadStrongly takes a call back.
	ReadStrongly(shard uint32, c *call.Call)
}

// Reader answers the stale reads of the shards on one goroutine, from the store.
type Reader struct {
	Host Host
	Now  *clock.Now
	// Room is how many bytes the answers in progress may come to.
	Room int
	// Served counts the reads that it has answered, and Declined those that it has not.
	Served, Declined uint64

	// open is in order of arrival. The reads from started on wait for room.
	open           []*read
	started, taken int
	// paging has, by shard, the reads of events that are under way.
	paging map[uint32][]*read
	write  entry.Write
}

type read struct {
	query
	// call is nil once it has been answered or given back.
	call  *call.Call
	bytes int
	until time.Duration
	// spoilt is set if positions of its record's histories may have been used again while it read them.
	spoilt bool
}

// Submit takes a read that has a max_stale, or returns false if that must go to the owner.
func (r *Reader) Submit(shard uint32, c *call.Call) bool {
	if _, proven := r.Host.Proves(shard, c.MaxStale()); !proven || len(r.open)-r.started >= maxWaiting {
		r.Declined++
		return false
	}
	q := query{shard: shard, key: string(c.Brief().Key()), history: c.History().CloneVT()}
	r.open = append(r.open, &read{query: q, call: c, bytes: c.MostBytes(), until: r.Now.Mono + timeout.Contact})
	r.startMore()
	return true
}

// LacksRoom reports whether reads wait for others to end.
func (r *Reader) LacksRoom() bool { return r.started < len(r.open) }

func (r *Reader) startMore() {
	for r.started < len(r.open) && r.taken <= r.Room {
		r.started++
		if next := r.open[r.started-1]; next.call != nil {
			r.start(next)
		}
	}
	for r.started > 0 && r.open[0].call == nil {
		r.open[0], r.open, r.started = nil, r.open[1:], r.started-1
	}
}

// start asks for the proof again, as the replica may have gone while the read waited.
func (r *Reader) start(rd *read) {
	times, proven := r.Host.Proves(rd.shard, rd.call.MaxStale())
	if !proven {
		r.giveBack(rd)
		return
	}
	rd.skipped, rd.odometer = times.Skipped, max(times.Time, r.Now.Cluster)-times.Skipped
	r.taken += rd.bytes
	if rd.history != nil {
		if r.paging == nil {
			r.paging = map[uint32][]*read{}
		}
		r.paging[rd.shard] = append(r.paging[rd.shard], rd)
	}
	r.Host.Load(rd.shard, rd.run, func() { r.finish(rd) })
}

func (r *Reader) finish(rd *read) {
	r.taken -= rd.bytes
	if rd.history != nil {
		if r.paging[rd.shard] = slices.DeleteFunc(r.paging[rd.shard], func(other *read) bool { return other == rd }); len(r.paging[rd.shard]) == 0 {
			delete(r.paging, rd.shard)
		}
	}
	switch c := rd.call; {
	case c == nil:
	case rd.spoilt || rd.record == nil && rd.response == nil || r.Now.Stale:
		r.giveBack(rd)
	case rd.record != nil:
		rd.call, r.Served = nil, r.Served+1
		c.ReplyEncoded(api.Encoded{Body: rd.record, IsRecord: true, Now: r.Now.Cluster})
	default:
		rd.call, rd.response.Now, r.Served = nil, r.Now.Cluster, r.Served+1
		c.Reply(rd.response)
	}
	r.startMore()
}

func (r *Reader) giveBack(rd *read) {
	c := rd.call
	rd.call = nil
	r.Declined++
	r.Host.ReadStrongly(rd.shard, c)
}

// Poll gives up on the reads that a slow disk has kept for long. The owner may have a better one.
func (r *Reader) Poll() {
	if len(r.open) == 0 || r.Now.Mono < r.open[0].until {
		return
	}
	for _, rd := range r.open {
		if rd.call != nil && r.Now.Mono >= rd.until {
			r.giveBack(rd)
		}
	}
	for len(r.open) > 0 && r.open[0].call == nil {
		r.open[0], r.open, r.started = nil, r.open[1:], max(r.started-1, 0)
	}
}

// Applied must be told of every entry of writes that the shards apply.
func (r *Reader) Applied(shard uint32, data []byte) {
	if len(r.paging) > 0 {
		r.spoil(r.paging[shard], data)
	}
}

// spoil is needed because a head and its events are read one after the other.
func (r *Reader) spoil(reads []*read, data []byte) {
	if len(reads) == 0 {
		return
	}
	deletes := func(e entry.Event) bool { return e.DropsBefore() == entry.All }
	for writes := entry.Read(data); writes.Next(&r.write); {
		if r.write.Erases() || slices.ContainsFunc(r.write.Events, deletes) {
			for _, rd := range reads {
				rd.spoilt = rd.spoilt || rd.key == string(r.write.Key)
			}
		}
	}
}
