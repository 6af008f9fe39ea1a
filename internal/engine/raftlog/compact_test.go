package raftlog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

// compactRig has a log for each of three lanes, and a model of their entries.
type compactRig struct {
	*require.Assertions
	dice    *rand.Rand
	config  wal.Config
	shared  *wal.Log
	batches [3]Batch
	logs    [3]*Log
	written [3]map[uint64][]byte
}

func newCompactRig(t *testing.T) *compactRig {
	r := &compactRig{Assertions: require.New(t), dice: rand.New(rand.NewPCG(1, 2)), config: wal.Config{FS: vfs.NewMem(), Dir: "log"}}
	var err error
	r.shared, err = wal.Open(r.config, 0, nil)
	r.NoError(err)
	t.Cleanup(func() { r.NoError(r.shared.Close()) })
	for lane := range r.logs {
		r.batches[lane].Lane, r.batches[lane].Compact = lane, true
		r.logs[lane], r.written[lane] = New(uint32(lane), 1, EntryID{Index: 1, Term: 1}), map[uint64][]byte{}
	}
	r.checkpoint()
	return r
}

// checkpoint returns a position that recovery may start at.
func (r *compactRig) checkpoint() uint64 {
	position := r.shared.End()
	for lane, l := range r.logs {
		r.batches[lane].NewDictionary()
		r.batches[lane].Restate(l)
		r.batches[lane].Flush(r.shared)
	}
	return position
}

// write logs a record whose clients' names begin with a text. It may replace an entry that is not applied.
func (r *compactRig) write(lane int, client string) {
	l := r.logs[lane]
	for range 1 + r.dice.IntN(30) {
		w := entry.Write{Client: fmt.Append(nil, client, r.dice.IntN(5)), Key: fmt.Append(nil, "parcel/", r.dice.Int()), Head: []byte("\x02\x05state\x0ain_transit")}
		data := entry.AppendWrite(entry.AppendTimes(nil, entry.Times{Time: r.dice.Uint64N(1000)}), &w)
		if r.dice.IntN(10) == 0 {
			data = data[r.dice.IntN(len(data)+1):]
		}
		id := EntryID{Index: l.Last().Index + 1, Term: l.Last().Term}
		if len(l.Unapplied()) > 0 && r.dice.IntN(10) == 0 {
			id = EntryID{Index: id.Index - 1, Term: id.Term + 1}
		}
		r.batches[lane].Append(l, []Entry{{EntryID: id, Data: data}})
		r.written[lane][id.Index] = data
	}
	r.batches[lane].Flush(r.shared)
	r.Equal(l.Last().Index, l.Synced(r.shared.End()))
}

// readBack checks every entry that a log has a place for, also with a bit of the disk's answer flipped.
func (r *compactRig) readBack(l *Log) {
	_, err := r.shared.Sync()
	r.NoError(err)
	for index := l.base() + 1; index <= l.Last().Index; index++ {
		stored, err := l.place(index).read(r.shared, l.dictionaries.clone())
		r.NoError(err)
		r.Equal(r.written[l.Shard][index], stored[1:])
		if damaged, err := l.place(index).read(flipping{r.shared, r.dice.Int()}, l.dictionaries); err == nil {
			r.Equal(stored, damaged)
		} else {
			r.ErrorIs(err, wal.ErrDamaged)
		}
	}
}

func (r *compactRig) recover(from uint64) (*Recovery, error) {
	_, err := r.shared.Sync()
	r.NoError(err)
	recovery := NewRecovery(nil)
	_, err = wal.Salvage(r.config, from, recovery.Replay)
	return recovery, err
}

func TestCompactEntriesAreReadBackAndRecoveredFromAnyCheckpoint(t *testing.T) {
	r := newCompactRig(t)
	checkpoints := []uint64{0}
	for step := range 300 {
		lane := r.dice.IntN(len(r.logs))
		// The first records are of format 8, and a few later ones too.
		r.batches[lane].Compact, r.batches[lane].Compress = step > 30 && step%20 != 0, step%3 == 0
		r.write(lane, fmt.Sprint("a-client-of-step-", step/10, "-"))
		l := r.logs[lane]
		l.Release(l.Last().Index - r.dice.Uint64N(uint64(len(l.Unapplied()))+1))
		if step%40 == 39 {
			checkpoints = append(checkpoints, r.checkpoint())
		}
	}
	for _, from := range checkpoints {
		recovery, err := r.recover(from)
		r.NoError(err)
		for _, l := range r.logs {
			recovered, err := recovery.Take(l.Shard, 1, l.Last())
			r.NoError(err)
			r.Less(recovered.base(), l.Last().Index)
			r.readBack(recovered)
			l.Trim(from)
			r.readBack(l)
		}
	}
	for _, l := range r.logs {
		r.LessOrEqual(len(l.dictionaries), 2)
		r.Positive(r.batches[l.Shard].Spared)
		l.Release(l.Last().Index)
		l.Trim(r.shared.End())
		r.Empty(l.dictionaries)
	}
}

// The shared log may keep such an entry's bytes for the repair of another shard, and a follower is then sent those.
func TestAnEntryThatIsAppliedAfterATrimKeepsItsDictionary(t *testing.T) {
	r := newCompactRig(t)
	l := r.logs[0]
	r.write(0, "first")
	l.Release(l.Last().Index)
	r.write(0, "second")
	r.checkpoint()
	r.write(0, "third")
	l.Trim(r.shared.End())
	l.Release(l.Last().Index)
	r.readBack(l)
}

func TestNoNameIsStoredAfterTheLastEntryThatHasIt(t *testing.T) {
	r := newCompactRig(t)
	for range 5 {
		r.write(0, "erased")
	}
	r.logs[0].Release(r.logs[0].Last().Index)
	end := r.shared.End()
	r.write(0, "other")
	r.checkpoint()
	r.write(0, "other")
	_, err := r.shared.Sync()
	r.NoError(err)
	found := false
	_, err = wal.Salvage(r.config, 0, func(position uint64, record []byte) error {
		if bytes.Contains(record, []byte("erased")) {
			found = true
			r.Less(position, end)
		}
		return nil
	})
	r.NoError(err)
	r.True(found)
}

func TestARecordWithoutItsDictionaryIsDamage(t *testing.T) {
	r := newCompactRig(t)
	r.write(0, "first")
	from := r.shared.End()
	r.batches[0].Restate(r.logs[0])
	r.write(0, "first")
	_, err := r.shared.Sync()
	r.NoError(err)
	records := 0
	_, err = wal.Salvage(r.config, from, func(position uint64, record []byte) error {
		records++
		r.ErrorIs(NewRecovery(nil).Replay(position, record), wal.ErrDamaged)
		return nil
	})
	r.NoError(err)
	r.Equal(1, records)
}

// Most entries here follow the last in its term, and so have no header of their own.
func TestRecoveryFindsTheSameLogWithoutFullHeaders(t *testing.T) {
	r := newCompactRig(t)
	b, l, from := &r.batches[0], r.logs[0], uint64(0)
	for step := range 400 {
		next, count := l.Last().Index+1, 1+r.dice.Uint64N(3)
		switch r.dice.IntN(20) {
		case 0:
			l.Hard.Term, l.Hard.Vote, next = l.Hard.Term+1, 0, max(next-2, l.Hard.Commit+1)
		case 1:
			l.Hard.Vote++
		case 2:
			l.Release(l.Hard.Commit)
			from = r.checkpoint()
		case 3: // A snapshot ends the log at an entry that recovery still finds others behind.
			term, _ := l.Term(l.Hard.Commit)
			l.Restart(EntryID{Index: l.Hard.Commit, Term: term})
			b.Restate(l)
			b.Flush(r.shared)
			next = l.Last().Index + 1
		case 4, 5, 6:
			l.Hard.Commit += r.dice.Uint64N(next + count - l.Hard.Commit)
		}
		var entries []Entry
		for index := next; index < next+count; index++ {
			entries = append(entries, Entry{EntryID: EntryID{Index: index, Term: l.Hard.Term}, Data: fmt.Append(nil, step, index)})
		}
		b.Append(l, entries)
		b.Flush(r.shared)

		recovery, err := r.recover(from)
		r.NoError(err)
		term, _ := l.Term(l.Applied())
		found, err := recovery.Take(l.Shard, 1, EntryID{Index: l.Applied(), Term: term})
		r.NoError(err)
		r.Equal(l.Hard, found.Hard)
		r.Equal(ToLibrary(l.Unapplied()), ToLibrary(found.Unapplied()))
	}
}

func TestAnEntryThatFollowsTheLastHasTwoBytesOfFraming(t *testing.T) {
	r := newCompactRig(t)
	b, l := &r.batches[0], New(1999, 1<<40, EntryID{Index: 1 << 30, Term: 300})
	for range 3 {
		before := len(b.coder.pieces)
		l.Hard.Commit = l.Last().Index
		b.Append(l, []Entry{{EntryID: EntryID{Index: l.Last().Index + 1, Term: 300}, Data: []byte("data")}})
		if before > 0 {
			r.Equal(2, len(b.coder.pieces)-before-int(l.place(l.Last().Index).span))
		}
	}
}

func TestTheLongLogIsGivenEachEntryInTheCodingOfThePresentDictionary(t *testing.T) {
	r := newCompactRig(t)
	b, l := &r.batches[0], r.logs[0]
	r.write(0, "applied") // So the two dictionaries number the next names differently.
	l.Release(l.Last().Index)
	r.write(0, "before")
	r.checkpoint()
	r.write(0, "after")
	kept := 0
	for _, e := range l.Unapplied() {
		coded, dictionary := b.Coded(&e)
		reader := codec.NewReader(coded)
		r.Equal(r.written[0][e.Index], dictionary.Decode(nil, &reader)[1:])
		r.False(reader.More())
		if e.era == b.coder.era {
			kept++
		}
	}
	r.Positive(kept)
	r.Less(kept, len(l.Unapplied()))
	r.write(0, "before") // These need names that only Coded has added.
	recovery, err := r.recover(0)
	r.NoError(err)
	recovered, err := recovery.Take(0, 1, l.Last())
	r.NoError(err)
	r.readBack(recovered)
}
