package raftlog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/engine/liveness"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

// oneRecord is a shared log that joins all that it is given.
type oneRecord []byte

func (r *oneRecord) Append(record []byte) uint64 {
	position := uint64(len(*r))
	*r = append(*r, record...)
	return position
}

// Recovery must call any record and any applied index damage, or else return a log that Raft can start from.
func FuzzRecovery(f *testing.F) {
	const shard, replica = 3, 7
	add := func(index, term uint64) raftlog.Entry {
		return raftlog.Entry{EntryID: raftlog.EntryID{Index: index, Term: term}, Data: []byte("data")}
	}
	var record oneRecord
	var batch raftlog.Batch
	log := raftlog.New(shard, replica, raftlog.EntryID{Index: 1, Term: 1})
	batch.Restate(log)
	log.Hard = raftlog.HardState{Term: 3, Commit: 2}
	batch.Append(log, []raftlog.Entry{add(2, 2), add(3, 2)})
	batch.Append(log, []raftlog.Entry{add(3, 3)})
	batch.Note(nil)
	batch.Restate(log)
	batch.Flush(&record)
	f.Add([]byte(record), uint64(2), uint64(2))
	f.Add([]byte(record), uint64(9), uint64(4))
	record, batch.Compact = nil, true
	batch.Restate(log)
	batch.Append(log, []raftlog.Entry{add(4, 3), add(5, 3)})
	batch.Flush(&record)
	f.Add([]byte(record), uint64(2), uint64(2))

	f.Fuzz(func(t *testing.T, record []byte, index, term uint64) {
		applied := raftlog.EntryID{Index: index, Term: term}
		recovery := raftlog.NewRecovery(liveness.Marks{}.Replay)
		var log *raftlog.Log
		err := recovery.Replay(0, record)
		if err == nil {
			log, err = recovery.Take(shard, replica, applied)
		}
		if err != nil {
			require.ErrorIs(t, err, wal.ErrDamaged)
			return
		}
		require.True(t, log.Contains(applied))
		require.GreaterOrEqual(t, log.Hard.Commit, index)
		require.LessOrEqual(t, log.Hard.Commit, log.Last().Index)
		require.EqualValues(t, log.Last().Index-index, len(log.Unapplied()))
		for i, e := range log.Unapplied() {
			require.Equal(t, index+1+uint64(i), e.Index)
		}
	})
}
