package stale

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/call/fair"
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
	// LoadLong is Load for a read of many pages, at which senders take turns. It skips one that is no longer wanted.
	LoadLong(shard uint32, sender call.Sender, pages int, wanted func() bool, read func(state.Reader) error, done func())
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

	// open is in order of arrival. Waiting has those of them that lack room.
	open    []*read
	waiting fair.Lines[*read]
	taken   int
	// paging has, by shard, the reads of events that are under way.
	paging map[uint32][]*read
	write  entry.Write
}

type read struct {
	query
	// call is nil once it has been answered or given back.
	call   *call.Call
	sender call.Sender
	// waited is set if it has been in a line.
	waited bool
	bytes  int
	until  time.Duration
	// spoilt is set if positions of its record's histories may have been used again while it read them.
	spoilt bool
}

// Submit takes a read that has a max_stale, or returns false if that must go to the owner.
func (r *Reader) Submit(shard uint32, c *call.Call) bool {
	if _, proven := r.Host.Proves(shard, c.MaxStale()); !proven || r.waiting.Len() >= maxWaiting {
		r.Declined++
		return false
	}
	q := query{shard: shard, key: string(c.Brief().Key()), history: c.History().CloneVT()}
	rd := &read{query: q, call: c, sender: c.Sender, waited: r.taken > r.Room, bytes: c.MostBytes(), until: r.Now.Mono + timeout.Contact}
	if r.open = append(r.open, rd); rd.waited {
		r.waiting.Push(rd.sender, rd)
	} else {
		r.start(rd)
	}
	return true
}

// LacksRoom reports whether reads wait for others to end.
func (r *Reader) LacksRoom() bool { return r.waiting.Len() > 0 }

func (r *Reader) startMore() {
	for r.waiting.Len() > 0 && r.taken <= r.Room {
		r.start(r.waiting.Pop())
	}
	r.dropEnded()
}

func (r *Reader) dropEnded() {
	for len(r.open) > 0 && r.open[0].call == nil {
		r.open[0], r.open = nil, r.open[1:]
	}
}

// start asks for the proof again, as the replica may have gone while the read waited.
func (r *Reader) start(rd *read) {
	times, proven := r.Host.Proves(rd.shard, rd.call.MaxStale())
	if !proven {
		r.endTurn(rd)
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
	if rd.call != nil && rd.needsTurn() {
		rd.hasTurn = true
		r.Host.LoadLong(rd.shard, rd.sender, rd.manyPages, func() bool { return rd.call != nil }, rd.run, func() { r.finish(rd) })
		return
	}
	r.endTurn(rd)
	r.taken -= rd.bytes
	if rd.history != nil {
		if r.paging[rd.shard] = slices.DeleteFunc(r.paging[rd.shard], func(other *read) bool { return other == rd }); len(r.paging[rd.shard]) == 0 {
			delete(r.paging, rd.shard)
		}
	}
	switch c := rd.call; {
	case c == nil:
	case rd.spoilt || rd.record == nil && rd.response == nil || r.Now.Stale || r.Now.Late:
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

func (r *Reader) endTurn(rd *read) {
	if rd.waited {
		r.waiting.Done(rd.sender)
	}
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
			r.waiting.Remove(rd.sender, rd)
			r.giveBack(rd)
		}
	}
	r.dropEnded()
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
