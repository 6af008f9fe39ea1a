package shard

import (
	"cmp"
	"math"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/model/call"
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
	// Last is the end of its log, and Time the latest shard time in it.
	Last raftlog.EntryID
	Time uint64
	// AppliedTime is the shard time as of Applied, and Unsure has the clients' writes after that.
	AppliedTime uint64
	Unsure      []UnsureWrite
	// Led is the last entry that its node both proposed and saw commit, if it remembers. Applied, and even Last, may be before that.
	Led raftlog.EntryID
	// Damaged means that its store has lost a part of it.
	Damaged bool
	// LacksOnlyEvents means that this part is some events of its histories, and nothing else.
	LacksOnlyEvents bool
}

// An UnsureWrite is one that a replica has logged, and does not know to have committed.
// It may have been acknowledged, or a later owner may have dropped it and decided its id anew.
type UnsureWrite struct {
	Index, Time uint64
	Client, Key string
	Seq         uint64
	// Refused means that it failed its condition, or was cancelled. Its key is then not logged.
	Refused bool
}

// Remains describes the replica.
func (r *Replica) Remains() Remains {
	s := &r.state
	remains := Remains{
		Shard: s.Shard, Replica: s.Replica, Group: s.Group, Applied: s.Applied.Index,
		Last: r.raft.Last(), Time: s.Times.Time, AppliedTime: s.Times.Time, Damaged: r.Lost(),
	}
	remains.Led.Term, remains.Led.Index = r.roster.env.Leads[s.Shard].Last()
	for _, e := range r.Log().Unapplied() {
		if !hasWrites(e) {
			continue
		}
		reader := entry.Read(e.Data)
		remains.Time = reader.Times.Time
		for w := new(entry.Write); reader.Next(w); {
			if isOfClient(w) {
				remains.Unsure = append(remains.Unsure, UnsureWrite{
					Index: e.Index, Time: remains.Time, Client: string(w.Client), Key: string(w.Key), Seq: w.Seq, Refused: isRefusal(w),
				})
			}
		}
	}
	return remains
}

func hasWrites(e raftlog.Entry) bool { return !e.ChangesMembers() && len(e.Data) > 0 }

// WholeLog has Tail keep every entry, as any may have been acknowledged.
const WholeLog = math.MaxUint64

// Tail returns the entries of writes that are not applied, up to an index, as a later generation takes them.
// Those after the index committed keep their effects, but their answers become LOST: a later owner may have
// dropped them, and given those ids any other answer, also for other content.
func (r *Replica) Tail(generation, committed, through uint64) (tail [][]byte) {
	unsure := record.Tail{Lineage: r.roster.lineage(generation)}
	for _, e := range r.Log().Unapplied() {
		if hasWrites(e) && e.Index <= through {
			if e.Index > committed {
				e.Data = withAnswersLost(e.Data)
			}
			tail = append(tail, unsure.Rewrite(e.Data))
		}
	}
	return tail
}

func withAnswersLost(data []byte) []byte {
	lost := entry.Completion{Fingerprint: call.AnyFingerprint, Answer: api.AppendMessage(nil, once.InDoubt())}
	reader := entry.Read(data)
	rewritten := entry.AppendTimes(nil, reader.Times)
	for w := new(entry.Write); reader.Next(w); {
		if isOfClient(w) {
			w.Completion = lost
		}
		rewritten = entry.AppendWrite(rewritten, w)
	}
	return rewritten
}

func isOfClient(w *entry.Write) bool { return w.Seq != 0 && w.Completes() && !w.IsNote() }

// isRefusal looks at the answer, as a write may also apply and have no effect of its own.
func isRefusal(w *entry.Write) bool {
	return len(w.Key) == 0 && call.DecodeAnswer(w.Answer).Outcome == api.Outcome_NOT_APPLIED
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
		if !r.Damaged && r.Replica.Generation() == newest && (best < 0 || all[best].Last.Before(r.Last)) {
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
	// A candidate goes by the members that it knows of, and gets no vote from a longer log.
	canWin := func(r Remains) bool {
		self, _ := r.Group.Member(r.Replica)
		return !r.Damaged && r.Replica.Generation() == newest && self.Votes() && r.Group.HasMajority(func(m membership.Member) bool {
			return slices.ContainsFunc(all, func(voter Remains) bool { return voter.Replica == m.ID && !voter.Damaged && !r.Last.Before(voter.Last) })
		})
	}
	return best, !latest.Group.HasMajority(present) || !slices.ContainsFunc(all, canWin)
}

// AllButEvents returns the replicas, with those that lack only events as if they were sound.
// Each may lack other events, so they are sorted: of two with equal logs, every look must choose the same.
func AllButEvents(all []Remains) []Remains {
	all = slices.SortedFunc(slices.Values(all), func(a, b Remains) int { return cmp.Compare(a.Replica, b.Replica) })
	for i := range all {
		all[i].Damaged = all[i].Damaged && !all[i].LacksOnlyEvents
	}
	return all
}

// Surest returns the sound replica of best's generation whose log is known to have committed furthest, and how far.
func Surest(all []Remains, best int) (surest int, committed uint64) {
	surest = best
	for i, r := range all {
		if !r.Damaged && r.Replica.Generation() == all[best].Replica.Generation() && r.committed(all) > all[surest].committed(all) {
			surest = i
		}
	}
	return surest, all[surest].committed(all)
}

// TimeAt returns the shard time of its latest write up to an index that is not before Applied.
func (r Remains) TimeAt(index uint64) uint64 {
	time := r.AppliedTime
	for _, w := range r.Unsure {
		if w.Index <= index {
			time = w.Time
		}
	}
	return time
}

// committed takes the word of every former leader. A log that ends in its term, or in a later one, agrees with all that it committed.
func (r Remains) committed(all []Remains) uint64 {
	index := r.Applied
	for _, other := range all {
		if led := other.Led; membership.FirstTerm(r.Replica.Generation()) <= led.Term && led.Term <= r.Last.Term {
			index = max(index, min(led.Index, r.Last.Index))
		}
	}
	return index
}
