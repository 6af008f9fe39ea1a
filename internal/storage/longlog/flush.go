package longlog

import (
	"slices"
	"sync"
	"time"
)

// spareSpaces are where a track's entries are grouped by shard.
var spareSpaces = sync.Pool{New: func() any { return new([]byte) }}

// BeginCheckpoint marks the present end, while no Append runs. The returned
// function makes the log durable up to there, and must end before the store's checkpoint does.
// It calls pause after each shard, with the share of its work that is done.
func (l *Log) BeginCheckpoint() (finish func(pause func(done float64)) error) {
	l.thaw()
	for i := range l.tracks {
		l.tracks[i].freeze()
	}
	made := l.present()
	l.frozenAt.Store(int64(made))
	return func(pause func(float64)) error { return l.flush(made, pause) }
}

func (k *track) freeze() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.active, k.frozen = k.frozen, k.active
	for slot, c := range k.frozen.chains {
		if s := &k.shards[slot]; c.count > 0 {
			last, _ := k.frozen.entry(c.last, s.cut.Index+uint64(c.count))
			s.cut = last.mark()
		}
	}
}

func (l *Log) flush(made time.Duration, pause func(float64)) error {
	l.job.Lock()
	defer l.job.Unlock()
	size := 0
	for i := range l.tracks {
		size += l.tracks[i].frozen.size()
	}
	// If the tape does not fit, all before it has gone. So it leaves no gap.
	fits, err := l.makeRoom(uint64(size))
	if err == nil && fits && size > 0 {
		err = l.writeTape(made, func(done int) { pause(float64(done) / float64(size)) })
	}
	if err != nil {
		return err
	}
	l.each(func(_ uint32, s *shardLog) { s.prior, s.filed = s.filed.Index, s.cut })
	return l.save(nil)
}

// writeTape takes no track's lock to read. Only other jobs change what it reads.
func (l *Log) writeTape(made time.Duration, pause func(done int)) error {
	w, err := l.newWriter(l.own)
	if err != nil {
		return err
	}
	space := spareSpaces.Get().(*[]byte)
	defer spareSpaces.Put(space)
	done := 0
	for i := range l.tracks {
		k := &l.tracks[i]
		size := k.frozen.size()
		*space = slices.Grow((*space)[:0], size)
		for slot, body := range k.frozen.deal((*space)[:size]) {
			s := &k.shards[slot]
			w.addAll(block{shard: uint32(slot*tracks + i), generation: s.generation, before: s.filed}, body, s.cut.Index)
			done += len(body)
			pause(done)
		}
	}
	number := l.own.next
	l.each(func(shard uint32, s *shardLog) {
		if s.cut.Index > s.filed.Index {
			s.lastVolume = number
		} else if s.lastVolume > number-span(number) {
			w.rows = append(w.rows, row{shard: shard, last: s.filed.Index})
		}
	})
	longer, err := w.finish(made)
	if err == nil {
		l.update(&l.own, longer)
	}
	return err
}

// addAll cuts a body that ends at the index last into blocks. B is the first, without its entries.
func (w *writer) addAll(b block, body []byte, last uint64) {
	for len(body) > blockSize {
		var e Entry
		size := 0
		for b.count = 0; size < blockSize; b.count++ {
			next, n := firstEntry(body[size:], b.last()+1)
			e, size = next, size+n
		}
		b.body, body = body[:size], body[size:]
		w.add(&b)
		b.before = e.mark()
	}
	if len(body) > 0 {
		b.body, b.count = body, last-b.before.Index
		w.add(&b)
	}
}

// thaw gives up the frozen tapes.
func (l *Log) thaw() {
	l.pinned.Lock()
	defer l.pinned.Unlock()
	l.each(func(_ uint32, s *shardLog) { s.thawed = s.cut })
	for i := range l.tracks {
		l.tracks[i].frozen.empty()
	}
}
