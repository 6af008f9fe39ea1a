package shard

import (
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/engine/consensus"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/owner"
	"github.com/parcelwise/waybill/internal/engine/stale"
	"github.com/parcelwise/waybill/internal/model/call"
)

// ownership joins a shard's owner to its Raft: it starts and ends the owner, and proposes what that decides.
type ownership struct {
	roster
	raft *consensus.Raft

	// owner has the calls in progress. It lasts until the term ends, or a transfer begins.
	owner *owner.Owner
	// began is the shard's time before the owner's first entry.
	began uint64
	// suspended is set while the owner has no lease. It then has no calls and proposes nothing. Nobody
	// else can add to the log in its term, so all that it knows stays true while it hears of each commit.
	suspended bool
	// fresh is set if a call was submitted since the last Flush.
	fresh bool
	// urged is set while a replica's question waits for heartbeats to be sent.
	urged bool
	// returned has the calls that an owner gave back when it resigned.
	returned []*call.Call

	// These are the replica's.
	got    *clock.Moment
	proofs *stale.Proofs

	// The rest lasts for one term.

	// requests counts calls since the last tick, and load is their smoothed rate.
	requests      int
	load          float64
	confirmations confirmations
	// archived is set once no page of terms is due: see archive.go.
	archived bool
}

func (o *ownership) owns() bool { return o.owner != nil && !o.suspended }

// mayBegin reports whether the leader has a lease and has applied its whole log. That
// includes an entry of its own term, and so all that any owner acknowledged.
func (o *ownership) mayBegin() bool {
	applied := o.state.Applied
	return applied == o.raft.Last() && applied.Term == o.raft.Term() && o.holdsLease() && !o.superseded()
}

func (o *ownership) begin() {
	start := owner.Applied{Times: o.state.Times, Highest: o.state.Highest, Expiring: o.state.Expiring, Private: o.state.Private}
	generation := o.state.Replica.Generation()
	start.Lineage, start.Term, start.FirstTerm = o.lineage(generation), o.raft.Term(), membership.FirstTerm(generation)
	start.Parent, start.Got, start.Locking = o.state.Parent, *o.got, o.state.Locking
	o.owner, o.began = owner.New(&o.env.Owners, o.state.Shard, start), start.Times.Time
	o.countVoters()
	o.archiveTerms()
	o.env.Stats.Ownerships++
}

func (o *ownership) resign() {
	if o.owner != nil {
		o.returned = append(o.returned, o.owner.Resign()...)
		*o.got = o.lastEntry()
		o.owner, o.suspended = nil, false
	}
}

// suspend gives the calls back, since another node may be able to serve them.
func (o *ownership) suspend() {
	o.returned, o.suspended = append(o.returned, o.owner.Suspend()...), true
	o.env.Stats.Suspensions++
}

// resume tells the followers at once, before any of them campaigns.
func (o *ownership) resume() {
	o.suspended = false
	for _, m := range o.state.Group.Members {
		o.raft.Heartbeat(m.ID)
	}
}

func (o *ownership) endTerm() {
	o.resign()
	o.requests, o.load, o.confirmations, o.archived = 0, 0, confirmations{}, false
}

func (o *ownership) submit(c *call.Call) bool {
	if !o.owns() {
		return false
	}
	o.requests++
	o.fresh = true
	o.owner.Submit(c)
	return true
}

func (o *ownership) takeReturned() []*call.Call {
	returned := o.returned
	o.returned = nil
	if o.owner != nil {
		returned = append(returned, o.owner.TakeWoken()...)
	}
	return returned
}

func (o *ownership) hasReaders() bool { return o.owner != nil && o.owner.HasReaders() }

// propose passes the owner's new entries and reads to Raft.
func (o *ownership) propose() {
	if !o.owns() {
		return
	}
	if err := o.owner.Propose(o.roomForEntry, o.raft.Propose); err != nil {
		o.resign()
		return
	}
	o.askToConfirm()
}

// applied follows each entry that holds writes. While there is an owner, all are its own.
func (o *ownership) applied() {
	if o.owner != nil {
		o.owner.Applied()
	}
}

// logTime has the owner add an entry, if only an empty one.
func (o *ownership) logTime() { o.owner.LogTime() }

// lastEntry returns some moment after the last entry of writes was made.
func (o *ownership) lastEntry() clock.Moment {
	if o.owner != nil {
		return max(*o.got, o.owner.Counted())
	}
	return *o.got
}

func (o *ownership) tick() {
	const smoothing = 0.25
	o.load += smoothing * (float64(o.requests)/timeout.Tick.Seconds() - o.load)
	o.requests = 0
	if o.owns() {
		o.owner.Tick()
		o.answerQuestions(true)
		o.openIfRestored()
		o.archiveTerms()
		if !o.owner.Serves() {
			o.countVoters() // The map may have come to want fewer.
		}
	}
}
