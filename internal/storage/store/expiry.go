package store

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/model/entry"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Nearly every write moves a deadline, and few deadlines ever pass. So the disk has no list of them: a segment
// knows only its earliest. Once that has passed, the shard's owner reads the heads in order, and keeps the next deadlines in an agenda.

const (
	// lookAhead is the most that an agenda covers, in microseconds.
	lookAhead = uint64(24 * time.Hour / time.Microsecond)
	// An agenda has room for one in so many of the heads that are read for it, which bounds the cost of each expiry.
	headsPerDeadline = 128
	// It also has a share of a pool, and at least minAgenda.
	minAgenda = 128
	// More heads than quickSearch are read in the background.
	quickSearch = 4 << 10
)

// agendas are those of the shards that were asked for lately.
type agendas struct {
	// pool is how many deadlines they share.
	pool int
	// searching is held by the one search that runs in the background.
	searching sync.Mutex

	mu      sync.Mutex
	byShard map[uint32]*agenda
}

func (as *agendas) of(shard uint32) *agenda {
	as.mu.Lock()
	defer as.mu.Unlock()
	if as.byShard[shard] == nil {
		as.byShard[shard] = &agenda{}
	}
	as.byShard[shard].unasked = 0
	return as.byShard[shard]
}

func (as *agendas) drop(shard uint32) {
	as.mu.Lock()
	defer as.mu.Unlock()
	delete(as.byShard, shard)
}

// follow tells the agendas of a tape that has just been committed.
func (as *agendas) follow(committed *tape) {
	const checkpointsUntilForgotten = 256
	followers := map[uint32]*agenda{}
	as.mu.Lock()
	for shard, a := range as.byShard {
		if a.unasked++; a.unasked > checkpointsUntilForgotten {
			delete(as.byShard, shard)
		} else {
			followers[shard] = a
		}
	}
	as.mu.Unlock()
	var w entry.Write
	for shard, a := range followers {
		b := committed.backlog(shard)
		a.mu.Lock()
		for range b.blocks.walk(b.entries, &w) {
			a.note(w.Key, fields.ExpiresAt(w.Head))
		}
		a.mu.Unlock()
	}
}

// Due implements state.Reader.
func (s *Store) Due(shard uint32, after state.Deadline, now uint64, limit int) (_ []state.Deadline, err error) {
	heads, earliest, shards := 0, uint64(math.MaxUint64), 0
	r, err := s.read(shard, func(v *view, slot slot) []*segment {
		for _, in := range v.ofSlot(slot) {
			heads, earliest = heads+in.items/in.slots, min(earliest, in.lowest)
		}
		shards = len(v.shards)
		return nil
	})
	if r.releaseBacklogs(); err != nil || earliest > now {
		return nil, err
	}
	a := s.agendas.of(shard)
	if a.needsSearch(now, heads/headsPerDeadline+max(s.agendas.pool/shards, minAgenda)) {
		if heads <= quickSearch || s.simulation != nil {
			err = s.search(shard, a, now, func() error { return nil })
		} else {
			s.background.Go(func() { s.searchSlowly(s.ctx, shard, a, now) })
		}
	}
	return a.due(after, now, limit), err
}

func (s *Store) searchSlowly(ctx context.Context, shard uint32, a *agenda, now uint64) {
	s.agendas.searching.Lock()
	defer s.agendas.searching.Unlock()
	pace := pacer{time.Now()}
	err := s.search(shard, a, now, func() error {
		if pace.due() {
			pace.rest(1)
		}
		return ctx.Err()
	})
	if ctx.Err() == nil {
		s.failure.report(err)
	}
}

// search fills an agenda anew. It calls pause every so often.
func (s *Store) search(shard uint32, a *agenda, now uint64, pause func() error) (err error) {
	found := a.beginSearch(now + lookAhead)
	defer func() { a.endSearch(found, err == nil) }()
	r, err := s.readByCursors(shard, (*view).ofSlot)
	if err != nil {
		return err
	}
	r.releaseBacklogs()
	defer r.finish(&err)
	const headsPerPause = 256
	heads := 0
	return inSteps(r.segments, slotSpan(r.slot), func(segments []*segment, step span) error {
		// Newer segments may have moved a deadline. Older ones matter only for their own.
		for len(segments) > 0 && segments[len(segments)-1].lowest > found.until.At {
			segments = segments[:len(segments)-1]
		}
		return s.mergeRows(segments, step, headsOnly, addedUp(func(h *row) error {
			found.add(h.key, fields.ExpiresAt(h.value))
			if heads++; heads%headsPerPause == 0 {
				return pause()
			}
			return nil
		}))
	})
}
