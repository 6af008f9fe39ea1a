package shard

import (
	"slices"

	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
)

// Remains is what a replica could give to a forced recovery.
type Remains struct {
	Shard   uint32
	Replica membership.ReplicaID
	// Group is as of the entry at the index Applied.
	Group   membership.Group
	Applied uint64
	// Last is the end of its log, and Time the latest shard time that a recovery would keep of it.
	Last raftlog.EntryID
	Time uint64
	// AppliedTime is the shard time as of Applied, and Unsure has the clients' writes after that.
	AppliedTime uint64
	Unsure      []UnsureWrite
	// Led means that it led in the term of Last, and knows how far that committed.
	Led bool
	// Damaged means that its store has lost a part of it.
	Damaged bool
}

// An UnsureWrite is one that a replica has logged, and does not know to have committed.
// It may have been acknowledged, or a later owner may have dropped it and refused its id.
type UnsureWrite struct {
	Index       uint64
	Client, Key string
	Seq         uint64
	// Unanswered means that the replica proposed it, and never saw it commit. No recovery keeps it.
	Unanswered bool
}

// Remains describes the replica.
func (r *Replica) Remains() Remains {
	s := &r.state
	remains := Remains{
		Shard: s.Shard, Replica: s.Replica, Group: s.Group, Applied: s.Applied.Index,
		Last: r.raft.Last(), Time: s.Times.Time, AppliedTime: s.Times.Time, Damaged: r.Lost(),
	}
	through, led := r.mayHaveVouched()
	remains.Led = led
	for _, e := range r.Log().Unapplied() {
		if !hasWrites(e) {
			continue
		}
		reader := entry.Read(e.Data)
		if e.Index <= through {
			remains.Time = reader.Times.Time
		}
		for w := new(entry.Write); reader.Next(w); {
			if w.Seq != 0 && w.Completes() && !w.IsNote() {
				remains.Unsure = append(remains.Unsure, UnsureWrite{
					Index: e.Index, Client: string(w.Client), Key: string(w.Key), Seq: w.Seq, Unanswered: e.Index > through,
				})
			}
		}
	}
	return remains
}

// mayHaveVouched returns the last index that may have been acknowledged on the strength of this replica's copy.
//
// A follower can't rule out any of its log. But the leader of the last entry's term knows how far it answered. A later
// leader could have committed more, yet only without this replica, which has no entry of a later term. It could as well have refused those ids.
func (r *Replica) mayHaveVouched() (index uint64, led bool) {
	last := r.raft.Last()
	// A leader may answer before its own disk has the entry. If it then lost that, a follower is the better witness.
	if index, led = r.roster.env.Leads[r.state.Shard].Applied(last.Term); led && index <= last.Index {
		return index, true
	}
	return last.Index, false
}

func hasWrites(e raftlog.Entry) bool { return !e.ChangesMembers() && len(e.Data) > 0 }

// Tail returns the entries of writes that are not applied, as a later generation takes them. It keeps all that the replica may have vouched for.
func (r *Replica) Tail(generation uint64) (tail [][]byte) {
	unsure := record.Tail{Lineage: r.roster.lineage(generation)}
	through, _ := r.mayHaveVouched()
	for _, e := range r.Log().Unapplied() {
		if hasWrites(e) && e.Index <= through {
			tail = append(tail, unsure.Rewrite(e.Data))
		}
	}
	return tail
}

// Survivor judges one shard by the remains on all of the cluster's nodes. If the shard can never
// have an owner again in the given generation, it is lost, and best is the replica to revive it from, or -1.
func Survivor(all []Remains, generation uint64) (best int, lost bool) {
	newest := uint64(0)
	for _, r := range all {
		newest = max(newest, r.Replica.Generation())
	}
	best = -1
	for i, r := range all {
		// An earlier generation's log may be longer, and is still of an earlier time.
		if !r.Damaged && r.Replica.Generation() == newest && (best < 0 || r.isBetter(all[best])) {
			best = i
		}
	}
	if best < 0 || newest < generation {
		return best, true
	}
	present := func(m membership.Member) bool {
		return slices.ContainsFunc(all, func(r Remains) bool { return r.Replica == m.ID && !r.Damaged })
	}
	// The longest log need not be that of the replica which knows the latest members.
	latest := all[best]
	for _, r := range all {
		if r.Replica.Generation() == newest && r.Applied > latest.Applied {
			latest = r
		}
	}
	return best, !latest.Group.HasMajority(present)
}

func (r Remains) isBetter(other Remains) bool {
	// The leader of a term knows more of it than a follower does, even one with a longer log.
	if r.Last.Term == other.Last.Term && r.Led != other.Led {
		return r.Led
	}
	return other.Last.Before(r.Last)
}

// Surest returns the sound replica of best's generation that has applied most. All that it has applied was committed.
func Surest(all []Remains, best int) (surest int) {
	surest = best
	for i, r := range all {
		if !r.Damaged && r.Replica.Generation() == all[best].Replica.Generation() && r.Applied > all[surest].Applied {
			surest = i
		}
	}
	return surest
}
