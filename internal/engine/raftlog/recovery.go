package raftlog

import (
	"bytes"
	"fmt"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

// Recovery rebuilds the replicas' logs from the records of the shared log.
type Recovery struct {
	logs         map[uint32]*Log
	note         func([]byte) error
	dictionaries Dictionaries
}

// NewRecovery returns a recovery that passes each note to the given function.
func NewRecovery(note func([]byte) error) *Recovery {
	return &Recovery{logs: make(map[uint32]*Log), note: note}
}

// Replay takes the next record.
func (rec *Recovery) Replay(position uint64, record []byte) error {
	at, sound := locator(blocks(nil)), true
	var dictionary *compact.Dictionary
	if len(record) > 0 && record[0] == itemCompressed {
		record, at, sound = expand(nil, record, 1)
	} else if isCompact(record) {
		record, at, dictionary, sound = rec.dictionaries.decode(record)
	}
	r, from := codec.NewReader(record), replayed{position, len(record), at, dictionary}
	for r.More() {
		switch r.Uint() {
		case itemStart:
			rec.start(&r)
		case itemAppend:
			rec.append(&r, &from)
		case itemNext:
			rec.next(&r, &from)
		case itemNote:
			if rec.note(r.Bytes()) != nil {
				r.Fail()
			}
		default:
			r.Fail()
		}
	}
	if r.Err() != nil || !sound {
		return fmt.Errorf("%w: the record at %d makes no sense", wal.ErrDamaged, position)
	}
	return nil
}

func (rec *Recovery) start(r *codec.Reader) {
	shard, replica := uint32(r.Uint()), r.Uint()
	applied := EntryID{Index: r.Uint(), Term: r.Uint()}
	// A checkpoint restates logs that recovery already has, and it may not have
	// finished. The entries before its applied index are then still needed.
	if l := rec.logs[shard]; l == nil || l.Replica != replica || !l.Contains(applied) {
		rec.logs[shard] = New(shard, replica, applied)
	}
}

// replayed says how the record that is being replayed was stored. Its size is that of the plain form.
type replayed struct {
	position   uint64
	size       int
	at         locator
	dictionary *compact.Dictionary
}

func (rec *Recovery) append(r *codec.Reader, from *replayed) {
	l := rec.logs[uint32(r.Uint())]
	if l == nil {
		r.Fail()
		return
	}
	l.Hard = HardState{Term: r.Uint(), Vote: r.Uint(), Commit: r.Uint()}
	count := r.Count()
	if count == 0 {
		return
	}
	index := r.Uint()
	if index <= l.base() || index > l.last.Index+1 {
		r.Fail()
		return
	}
	for i := uint64(0); i < uint64(count) && r.Err() == nil; i++ {
		from.add(r, l, EntryID{Index: index + i, Term: r.Uint()})
	}
}

func (rec *Recovery) next(r *codec.Reader, from *replayed) {
	l, lag := rec.logs[uint32(r.Uint())], r.Uint()
	if l == nil || lag > l.last.Index+1 {
		r.Fail()
		return
	}
	id := EntryID{Index: l.last.Index + 1, Term: l.Hard.Term}
	l.Hard.Commit = id.Index - lag
	from.add(r, l, id)
}

// add takes an entry's type and data from r.
func (from *replayed) add(r *codec.Reader, l *Log, id EntryID) {
	stored := r.Bytes()
	if len(stored) == 0 {
		r.Fail()
		return
	}
	l.useDictionary(from.dictionary, from.position)
	l.add(id, bytes.Clone(stored), uint64(from.size-r.Len()-len(stored)), nil)
	from.at.locate(l.place(id.Index), from.position)
	l.lastAt = l.place(id.Index).position
}

// Take returns the log of a replica whose state in the store is at applied.
//
// The store is written first when a replica is created, replaced by a snapshot
// or removed, so it may be ahead of the log. It can never be behind.
func (rec *Recovery) Take(shard uint32, replica uint64, applied EntryID) (*Log, error) {
	l := rec.logs[shard]
	delete(rec.logs, shard)
	switch {
	case l == nil || l.Replica < replica:
		return New(shard, replica, applied), nil
	case l.Replica > replica || l.base() > applied.Index:
		return nil, fmt.Errorf("%w: the store is behind the log of shard %d", wal.ErrDamaged, shard)
	case !l.Contains(applied):
		l.Restart(applied)
	case l.Hard.Commit > l.last.Index:
		return nil, fmt.Errorf("%w: the log of shard %d lacks committed entries", wal.ErrDamaged, shard)
	default:
		l.GoOnFrom(applied.Index)
	}
	return l, nil
}

// Finish reports an error if a log is left that the store knew nothing of.
func (rec *Recovery) Finish() error {
	if len(rec.logs) > 0 {
		return fmt.Errorf("%w: the store lacks %d shards that the log has", wal.ErrDamaged, len(rec.logs))
	}
	return nil
}

// Drop forgets the log of a replica that the store has recorded as removed.
func (rec *Recovery) Drop(shard uint32, replica uint64) error {
	if l := rec.logs[shard]; l != nil && l.Replica > replica {
		return fmt.Errorf("%w: the store is behind the log of shard %d", wal.ErrDamaged, shard)
	}
	delete(rec.logs, shard)
	return nil
}
