package changes

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/longlog"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A Tip is the end of a replica's applied log. Its Index is 0 if the node has no replica that may be read.
type Tip struct {
	Generation, Index, Time uint64
	// Unapplied counts the later entries that it has received.
	Unapplied int
	// Owned is only the replica's belief, which says whom to ask. No promise rests on it.
	Owned  bool
	Leader cluster.NodeID
	// The replica has a proof (see package stale) that it has every change that was acknowledged before the cluster time Through.
	// Current is set if it has one for a moment after the query came.
	Through uint64
	Current bool
	// Keepers returns the other nodes that may have entries which this one lacks, less those that have been silent for longer than given.
	Keepers func(silence time.Duration) []cluster.NodeID
}

// Records are a shard's, as they were after one entry.
type Records struct {
	Generation, Index uint64
	Times             entry.Times
	// Scan visits the heads after a key in the order of state.CompareKeys, until visit fails.
	Scan func(after string, visit func(key, head []byte) error) error
}

// A Source is one node's replicas.
type Source interface {
	// Tips first waits a little for those in starts to be Current. It also has owners log the time, if their logs end before until.
	Tips(shards, starts []uint32, until uint64) ([]Tip, error)
	// Read is that of the long log.
	Read(cursors []longlog.Cursor, maxSize int) []longlog.Run
	// Pin holds a shard's records for as long as use runs. If it can't just now, it does nothing.
	Pin(shard uint32, use func(Records) error) error
}

// serving is the work on one query.
type serving struct {
	*Query
	layout *cluster.Map
	source Source
	tips   []Tip
	runs   []run
	out    encoder
	// read counts the bytes that were looked at, so a rare prefix makes no query longer.
	read int
}

// Serve answers a query from a node's replicas, and its map.
func Serve(q *Query, layout *cluster.Map, source Source) (_ *Reply, err error) {
	if q.lineage != layout.LineageName() {
		return nil, errors.New("the query is of another lineage")
	}
	s := &serving{Query: q, layout: layout, source: source, runs: make([]run, len(q.asks)), out: encoder{prefix: []byte(q.prefix), since: q.since}}
	shards := make([]uint32, len(q.asks))
	var starts []uint32
	for i := range q.asks {
		if shards[i] = q.asks[i].shard; int(shards[i]) >= layout.Shards {
			return nil, fmt.Errorf("there is no shard %d", shards[i])
		}
		if q.asks[i].mode == newest {
			starts = append(starts, shards[i])
		}
	}
	if s.tips, err = source.Tips(shards, starts, q.until); err != nil {
		return nil, err
	}
	toCheck, toRead := s.judgeTips()
	for _, runs := range [...][]int{toCheck, toRead} {
		s.read = 0 // The checks take no room from those that have more to give.
		if err := s.readLogs(runs); err != nil {
			return nil, err
		}
	}
	if q.since == 0 {
		s.settle()
	} else {
		s.settleSince()
	}
	reply := &Reply{runs: s.runs}
	for i := range s.runs {
		r, tip := &s.runs[i], &s.tips[i]
		if r.mode == copying && r.status >= crowdedOut && q.asks[i].copies && s.hasRoom() {
			if err := source.Pin(shards[i], func(records Records) error { return s.copyPiece(i, &records) }); err != nil {
				return nil, err
			}
		}
		if r.status >= crowdedOut && r.next > tip.Index && (r.mode == exact || r.mode == copying && !q.asks[i].copies) {
			r.status, r.time, r.through = whole, max(r.time, tip.Time), tip.Through
		}
		if r.next != q.asks[i].next {
			reply.latest = max(reply.latest, r.time, tip.Time)
		}
	}
	return reply, nil
}

func (s *serving) room() int { return s.Room - max(s.read, len(s.out.buf)) }

func (s *serving) hasRoom() bool { return s.room() > 0 }

// judgeTips starts the runs, and returns those whose logs are to be read: only for a checksum if they rest.
func (s *serving) judgeTips() (toCheck, toRead []int) {
	for i := range s.runs {
		r, tip := &s.runs[i], &s.tips[i]
		*r = run{place: s.asks[i].place, goal: s.asks[i].goal, status: crowdedOut, owned: tip.Owned, leader: tip.Leader}
		readable := tip.Index != 0 && tip.Generation == s.layout.Generation(s.asks[i].shard)
		r.unreceived = readable && r.mode == exact && r.next > tip.Index+uint64(tip.Unapplied)
		switch short := tip.Index+1 < r.next; {
		case !readable:
			r.status = elsewhere
		case short && tip.Time > s.latest:
			r.status = rewound // A log's time never goes back, so this one can't lead to the place.
		case short && r.mode != oldest, r.mode == newest && !tip.Current:
			r.status = elsewhere
		case r.uncopied():
		case r.mode == newest:
			r.next, r.mode = tip.Index+1, exact
		case r.next == 0:
			r.next = tip.Index + 1
		case r.mode == oldest:
		case r.goal == reached:
			toCheck = append(toCheck, i)
		case r.next <= tip.Index || r.follows != 0:
			toRead = append(toRead, i)
		}
	}
	return toCheck, toRead
}

func (s *serving) cursor(i int) longlog.Cursor {
	shard, r := s.asks[i].shard, &s.runs[i]
	return longlog.Cursor{Shard: shard, Generation: s.layout.Generation(shard), Next: r.next, Follows: r.follows}
}

// Shards are read so many at a time, as to find a place is in vain if it then gets no room.
const readAtOnce = 32

func (s *serving) readLogs(toRead []int) error {
	for len(toRead) > 0 {
		if !s.hasRoom() {
			toRead = slices.DeleteFunc(toRead, func(i int) bool { return s.runs[i].follows == 0 })
		}
		cursors := make([]longlog.Cursor, min(len(toRead), readAtOnce))
		for n := range cursors {
			cursors[n] = s.cursor(toRead[n])
		}
		logs := s.source.Read(cursors, s.room())
		before, size := s.read, longlog.SizeOf(logs)
		s.out.buf = slices.Grow(s.out.buf, size)
		for n := range logs {
			if err := s.take(toRead[n], &logs[n], logs[n].Last); err != nil {
				return err
			}
		}
		toRead, s.read = toRead[len(cursors):], max(s.read, before+size)
	}
	return nil
}

// take adds entries to a run, up to an index.
func (s *serving) take(i int, log *longlog.Run, last uint64) error {
	r, start := &s.runs[i], len(s.out.buf)
	switch {
	case log.Status == longlog.Elsewhere || log.Generation != s.tips[i].Generation:
		r.status = elsewhere
	case log.Status == longlog.Rewound:
		r.status = rewound
	case log.Status == longlog.Gone:
		s.lacks(i, log)
	}
	var taken *longlog.Entry
	for n := 0; n < len(log.Entries) && r.next <= last && r.goal != reached && s.hasRoom(); n++ {
		if data := log.Entries[n].Writes(); len(data) > 0 {
			before := len(s.out.buf)
			count, time, err := s.out.addEntry(s.asks[i].shard, &r.place, data)
			if err != nil {
				return fmt.Errorf("entry %d of shard %d: %w", r.next, s.asks[i].shard, err)
			}
			// An entry can be ten times as large as changes. Such a one comes first in a later reply.
			if before > 0 && len(s.out.buf) > s.Room+overshoot {
				s.out.buf, s.read = s.out.buf[:before], s.Room
				break
			}
			r.count, r.time = r.count+count, time
			r.approach(s.stride, s.asks[i].limit)
		}
		taken = &log.Entries[n]
		r.next, s.read = r.next+1, s.read+len(taken.Stored)
	}
	if taken != nil {
		r.status, r.follows, r.unreceived = partial, 0, false
		if len(taken.Writes()) > 0 {
			r.follows = taken.Checksum()
		}
		s.claim(r, start)
	}
	return nil
}

// lacks ends a run whose place the replica's log no longer has.
func (s *serving) lacks(i int, log *longlog.Run) {
	r := &s.runs[i]
	r.status, r.next = gone, log.First
	if log.Aging {
		r.keepers = s.tips[i].Keepers(0) // No replica has to keep the place any more.
	} else {
		r.keepers = s.tips[i].Keepers(restartTime)
	}
}

// claim gives a run what has been encoded from an offset on.
func (s *serving) claim(r *run, start int) {
	if added := s.out.buf[start:len(s.out.buf):len(s.out.buf)]; len(r.changes) == 0 {
		r.changes = added
	} else {
		r.changes = append(r.changes, added...)
	}
}

var (
	errFull       = errors.New("the reply is full")
	errPastPrefix = errors.New("no later key has the prefix")
)

// copyPiece adds a shard's next records to its run, if it can bring that exactly up to them.
func (s *serving) copyPiece(i int, records *Records) error {
	r, shard := &s.runs[i], s.asks[i].shard
	if records.Generation != s.layout.Generation(shard) {
		return nil
	}
	if r.uncopied() {
		r.next = max(r.next, records.Index+1)
	}
	if r.next <= records.Index {
		if err := s.take(i, &s.source.Read([]longlog.Cursor{s.cursor(i)}, s.room())[0], records.Index); err != nil {
			return err
		}
	}
	if r.next != records.Index+1 || r.status < crowdedOut {
		return nil
	}
	start, after, locked := len(s.out.buf), []byte(r.after), sync.OnceValues(records.locked)
	err := records.Scan(max(r.after, state.JustBefore(s.prefix)), func(key, head []byte) error {
		// The cursor shows the last key, and its holder may be allowed none outside the prefix.
		switch {
		case string(key) < s.prefix:
			return nil
		case !bytes.HasPrefix(key, s.out.prefix):
			return errPastPrefix
		case !s.hasRoom():
			return errFull
		}
		// One that has expired reads as gone, and its deadline can't be told any more. Its erasure is its next change.
		// But a locked one may take its part first, and that change would make no sense without the record.
		wanted := s.out.wants(key)
		if wanted && record.Lapsed(head, &records.Times) {
			hashes, err := locked()
			if err != nil {
				return err
			}
			wanted = hashes[api.HashOf(string(key))]
		}
		if wanted {
			s.out.addRecord(shard, records.Index, &records.Times, key, head)
			r.count++
		}
		after, s.read = append(after[:0], key...), s.read+len(key)+len(head)
		return nil
	})
	s.claim(r, start)
	r.status, r.time, r.after = partial, records.Times.Time, string(after)
	if errors.Is(err, errFull) {
		return nil
	}
	r.mode, r.after = exact, ""
	if errors.Is(err, errPastPrefix) {
		return nil
	}
	return err
}
