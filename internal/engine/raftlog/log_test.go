package raftlog_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

func (r *oneRecord) ReadAt(p []byte, position uint64) error {
	copy(p, (*r)[position:])
	return nil
}

// rig is replica 7 of shard 3. Its log follows entry 1, and each entry's data is its index and term.
type rig struct {
	*require.Assertions
	log    *raftlog.Log
	batch  raftlog.Batch
	shared oneRecord
}

func at(index, term uint64) raftlog.EntryID { return raftlog.EntryID{Index: index, Term: term} }

func newRig(t *testing.T) *rig {
	r := &rig{Assertions: require.New(t), log: raftlog.New(3, 7, at(1, 1))}
	r.restate()
	return r
}

// restate returns a position from which recovery may start.
func (r *rig) restate() uint64 {
	position := uint64(len(r.shared))
	r.batch.Restate(r.log)
	r.batch.Flush(&r.shared)
	return position
}

func (r *rig) append(term uint64, indexes ...uint64) {
	var entries []raftlog.Entry
	for _, index := range indexes {
		entries = append(entries, raftlog.Entry{EntryID: at(index, term), Data: fmt.Appendf(nil, "%d/%d", index, term)})
	}
	r.log.Hard.Term = term
	r.batch.Append(r.log, entries)
	r.batch.Flush(&r.shared)
}

func (r *rig) replay(from uint64) *raftlog.Recovery {
	recovery := raftlog.NewRecovery(nil)
	r.NoError(recovery.Replay(from, r.shared[from:]))
	return recovery
}

func (r *rig) recover(from uint64, applied raftlog.EntryID) *raftlog.Log {
	log, err := r.replay(from).Take(3, 7, applied)
	r.NoError(err)
	return log
}

func (r *rig) finish(f *raftlog.Fetch, from uint64) (entries string, err error) {
	f.Read(&r.shared)
	err = f.Finish(0, func() { entries = show(r.log.Entries(from, r.log.Last().Index+1, math.MaxUint64)) })
	return entries, err
}

func show(entries []raftlog.Entry) string {
	var data [][]byte
	for _, e := range entries {
		data = append(data, e.Data)
	}
	return fmt.Sprintf("%s", data)
}

func TestOverwrittenEntriesStayGoneAfterRecovery(t *testing.T) {
	r := newRig(t)
	r.append(2, 2, 3)
	r.append(3, 4, 5)
	r.log.Hard.Vote = 9
	r.append(4, 3)
	for _, log := range []*raftlog.Log{r.log, r.recover(0, at(1, 1))} {
		r.Equal("[2/2 3/4]", show(log.Unapplied()))
		r.Equal(at(3, 4), log.Last())
		r.False(log.Contains(at(3, 2)) || log.Contains(at(4, 3)))
		r.Equal(raftlog.HardState{Term: 4, Vote: 9, Commit: 1}, log.Hard)
	}
}

func TestRecoveryAcrossACheckpoint(t *testing.T) {
	r := newRig(t)
	r.append(2, 2, 3, 4)
	r.log.Release(3)
	checkpoint := r.restate()
	r.append(2, 5)
	r.Equal("[4/2 5/2]", show(r.recover(checkpoint, at(3, 2)).Unapplied()), "it finished")
	r.Equal("[2/2 3/2 4/2 5/2]", show(r.recover(0, at(1, 1)).Unapplied()), "it did not")

	_, err := r.replay(checkpoint).Take(3, 7, at(2, 2))
	r.ErrorIs(err, wal.ErrDamaged, "the store was rolled back")
	r.ErrorIs(r.replay(checkpoint).Finish(), wal.ErrDamaged, "the store lost the shard")
}

func TestSnapshotReplacesTheLogAndKeepsTheVote(t *testing.T) {
	r := newRig(t)
	r.log.Hard.Vote = 9
	r.append(5, 2, 3)
	log := r.recover(0, at(40, 5))
	r.Equal(at(40, 5), log.Last())
	r.Equal(raftlog.HardState{Term: 5, Vote: 9, Commit: 40}, log.Hard)

	successor, err := r.replay(0).Take(3, 8, at(40, 5))
	r.NoError(err)
	r.Zero(successor.Hard.Vote, "another replica inherits nothing")
}

func TestFetchJoinsUpWithWhatWasAppliedMeanwhile(t *testing.T) {
	r := newRig(t)
	r.append(2, 2, 3, 4, 5)
	r.log = r.recover(0, at(3, 2))
	r.append(3, 6, 7)
	r.log.Release(6)
	r.Empty(r.log.Entries(3, 8, math.MaxUint64))

	f := r.log.Fetch(3, r.log.Applied(), nil)
	r.append(3, 8)
	r.log.Release(7)
	entries, err := r.finish(f, 3)
	r.NoError(err)
	r.Equal("[3/2 4/2 5/2 6/3 7/3 8/3]", entries)
	r.Empty(r.log.Entries(3, 8, math.MaxUint64), "nothing fetched stays in memory")
}

func TestFetchNoticesAFlippedBit(t *testing.T) {
	r := newRig(t)
	r.append(2, 2)
	r.log.Release(2)
	r.shared[len(r.shared)-1] ^= 1
	entries, err := r.finish(r.log.Fetch(2, r.log.Applied(), nil), 2)
	r.ErrorIs(err, wal.ErrDamaged)
	r.Empty(entries)
}

func TestTrimKeepsUnappliedEntries(t *testing.T) {
	r := newRig(t)
	r.append(2, 2, 3)
	r.append(3, 4)
	r.log.Release(3)
	r.True(r.log.Has(2, 0))

	r.log.Trim(uint64(len(r.shared)))
	r.False(r.log.Has(3, 0))
	r.True(r.log.Contains(at(3, 2)), "Raft needs the term of the entry before the first")
	_, err := r.log.Term(2)
	r.ErrorIs(err, raft.ErrCompacted)
	r.Equal("[4/3]", show(r.log.Entries(4, 5, 0)))
}

// Appends, overwrites, releases and trims meet the ends of pages and of chunks in every way.
func TestEntriesAreWhatWasAppendedInMemoryAndOnDisk(t *testing.T) {
	var roomy limit.Table
	roomy.Set(limit.FetchEntries, 1<<20)
	for seed := range uint64(20) {
		r, dice := newRig(t), rand.New(rand.NewPCG(seed, 0))
		want, term := []string{"", ""}, uint64(2)
		for range 300 {
			applied, last := r.log.Applied(), r.log.Last().Index
			next := last + 1
			switch dice.IntN(6) {
			case 0:
				r.log.Release(applied + dice.Uint64N(next-applied))
			case 1:
				r.log.Trim(uint64(len(r.shared) - dice.IntN(1+dice.IntN(len(r.shared)))))
			case 2:
				next, term = applied+1+dice.Uint64N(next-applied), term+1
				fallthrough
			default:
				var indexes []uint64
				want = want[:next]
				for i := range 1 + dice.Uint64N(20) {
					indexes, want = append(indexes, next+i), append(want, fmt.Sprintf("%d/%d", next+i, term))
				}
				r.append(term, indexes...)
			}
			r.Equal(fmt.Sprint(want[r.log.Applied()+1:]), show(r.log.Unapplied()))
			if first, _ := r.log.FirstIndex(); first <= r.log.Applied() {
				entries, err := r.finish(r.log.Fetch(first, r.log.Applied(), &roomy), first)
				r.NoError(err)
				r.Equal(fmt.Sprint(want[first:]), entries)
			}
		}
	}
}
