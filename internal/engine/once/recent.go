package once

import (
	"github.com/parcelwise/waybill/internal/base/digest"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// Recent lets an owner judge a first attempt without reading the disk.
//
// It knows each client's latest record, if that is above a floor or not yet
// applied. A client that it doesn't know has no record above the floor. So its
// size follows the last few seconds, however long the window is.
type Recent struct {
	floor   uint64
	clients clientTable
	// sweeps counts the times that clients were forgotten.
	sweeps uint64
}

// Latest is a client's latest record in a shard.
type Latest struct {
	Seq uint64
	// Entry is the number of the owner's entry that holds the record, from 1.
	Entry uint64
	// Place is where Records has a copy.
	Place Place
}

// ClientKey stands for a client's name.
type ClientKey = digest.Sum

// NewRecent starts a new owner's memory. No record of the shard is above
// highest, so there is nothing to load.
func NewRecent(highest uint64) Recent {
	return Recent{floor: highest}
}

// Latest returns a client's latest record, if it is in memory.
func (r *Recent) Latest(client ClientKey) (Latest, bool) {
	return r.clients.get(client)
}

// Prefetch asks the processor for what Latest and Add will need.
func (r *Recent) Prefetch(client ClientKey) { r.clients.prefetch(client) }

// Covers reports whether every client with a record from seq on is in memory.
func (r *Recent) Covers(seq uint64) bool { return seq > r.floor }

// Add notes a client's new latest record, which is in the entry with this number, and gives copies a copy.
func (r *Recent) Add(client ClientKey, seq, number uint64, record entry.Completion, copies *Records) {
	latest := r.clients.claim(client)
	latest.Seq, latest.Entry, latest.Place = seq, number, copies.Add(latest.Place, seq, record)
}

// Len returns the number of clients in memory.
func (r *Recent) Len() int { return r.clients.count }

// Sweeps changes whenever clients are forgotten. A read of the disk that began
// before such a change may have missed a record that memory no longer has.
func (r *Recent) Sweeps() uint64 { return r.sweeps }

// Sweep forgets the clients whose latest record is below seq and in an applied entry.
func (r *Recent) Sweep(seq, appliedEntry uint64) {
	before := r.clients.count
	r.clients.deleteIf(func(latest Latest) bool {
		forget := latest.Seq < seq && latest.Entry <= appliedEntry
		if forget {
			r.floor = max(r.floor, latest.Seq)
		}
		return forget
	})
	if r.clients.count < before {
		r.sweeps++
	}
}
