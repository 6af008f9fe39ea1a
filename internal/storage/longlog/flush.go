package longlog

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/recycle"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A workspace is the memory of one flush after another. Loans may come for any track's shards at any time,
// so it has only the spots of the entries, and one shard's bytes at a time.
type workspace struct {
	spots [tracks][]spot
	body  []byte
}

var spareWorkspaces = make(recycle.Few[workspace], 1)

// A flush writes the frozen tapes as a volume. It takes no track's lock to read, as only other jobs change what it reads.
type flush struct {
	log  *Log
	made time.Duration
	// borrows is set if the loans are taken, and offer sums them up in any case.
	borrows bool
	offer   offer
	// lent is the file of the loans.
	lent string

	begun bool
	// writer is nil if there is nothing to write, or no room.
	writer *writer
	err    error
	// done counts the tapes' bytes that are written, of size.
	done, size int
	// dealt has the spots of each track's shards, or nil until they are needed. A shard's are nil once it is written.
	dealt [tracks][][]spot
	// space is set while there is a writer.
	space *workspace
}

// BeginCheckpoint marks the present end, while no Append runs. The returned
// function makes the log durable up to there, and must end before the store's checkpoint does.
// It calls pause after each shard, with the share of its work that is done.
func (l *Log) BeginCheckpoint() (finish func(pause func(done float64)) error) {
	l.thaw()
	for i := range l.tracks {
		l.tracks[i].freeze()
	}
	l.flush = &flush{log: l, made: l.present()}
	l.frozenAt.Store(int64(l.flush.made))
	return l.flush.finish
}

func (k *track) freeze() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.active, k.frozen = k.frozen, k.active
	var scratch []byte
	for slot, c := range k.frozen.chains {
		if s := &k.shards[slot]; c.count > 0 {
			s.cut = k.frozen.entry(c.last, s.cut.Index+uint64(c.count), &scratch).mark()
		}
	}
}

// Borrow writes a shard's part of the checkpoint that has begun, without the texts of a loan. It needs format 9.
// The checkpoint may be finished only once the loan's file is synced. It then returns any error of this call.
func (l *Log) Borrow(loan state.Loan) {
	l.job.Lock()
	defer l.job.Unlock()
	f := l.flush
	f.offer.add(&loan)
	if f.lent = loan.Path; f.begin() && f.borrows {
		f.writeShard(loan.Shard, loan.Texts)
	} else if f.writer != nil {
		f.writeShard(loan.Shard, nil)
	}
}

// begin reports whether a volume is being written.
func (f *flush) begin() bool {
	if l := f.log; !f.begun {
		f.begun = true
		for i := range l.tracks {
			f.size += l.tracks[i].frozen.size()
		}
		room, fits := uint64(f.size), false
		// This checkpoint's loans come too late to tell whether they are worth taking.
		if f.borrows = f.lent != "" && (f.size >= minBorrowing && l.lastOffer.worthTaking() || l.config.BorrowAlways); f.borrows {
			room *= 2 // See worthTaking.
		}
		// If the tape does not fit, all before it has gone. So it leaves no gap.
		if fits, f.err = l.makeRoom(room); f.err == nil && fits && f.size > 0 {
			f.writer, f.err = l.newWriter(l.own)
			f.space = spareWorkspaces.Get()
		}
	}
	return f.writer != nil
}

// writeShard does nothing the second time.
func (f *flush) writeShard(shard uint32, texts []state.Text) {
	k, slot := f.log.trackOf(shard)
	dealt := &f.dealt[shard%tracks]
	if *dealt == nil {
		*dealt = k.frozen.deal(&f.space.spots[shard%tracks])
	}
	s, body := &k.shards[slot], k.frozen.gather(f.space.body[:0], (*dealt)[slot])
	f.writer.texts = texts
	f.writer.addAll(block{shard: shard, generation: s.generation, before: s.filed, dictionary: k.frozen.source}, body, s.cut.Index)
	f.done, f.space.body, (*dealt)[slot] = f.done+len(body), body, nil
}

func (f *flush) finish(pause func(done float64)) error {
	l := f.log
	l.job.Lock()
	defer l.job.Unlock()
	if f.begin() {
		f.err = f.endVolume(pause)
	}
	if f.size >= minBorrowing {
		l.lastOffer = f.offer
	}
	if f.writer = nil; f.err != nil {
		return f.err
	}
	l.each(func(_ uint32, s *shardLog) { s.prior, s.filed = s.filed.Index, s.cut })
	return l.save(nil)
}

// endVolume writes the shards that have had no loan.
func (f *flush) endVolume(pause func(done float64)) error {
	l, w := f.log, f.writer
	for i := range l.tracks {
		for slot := range l.tracks[i].shards {
			f.writeShard(uint32(slot*tracks+i), nil)
			pause(float64(f.done) / float64(f.size))
		}
	}
	spareWorkspaces.Put(f.space)
	f.space, f.dealt = nil, [tracks][][]spot{}
	number := l.own.next
	l.each(func(shard uint32, s *shardLog) {
		if s.cut.Index > s.filed.Index {
			s.lastVolume = number
		} else if s.lastVolume > number-span(number) {
			w.rows = append(w.rows, row{shard: shard, last: s.filed.Index})
		}
	})
	longer, err := w.finish(f.made)
	if err == nil && w.borrowed {
		var size uint64
		size, err = l.keepTexts(volumeID{number: number}, f.lent)
		longer.end += size
	}
	if err == nil {
		l.update(&l.own, longer)
	}
	return err
}

// addAll cuts a body that ends at the index last into blocks. B is the first, without its entries.
func (w *writer) addAll(b block, body []byte, last uint64) {
	full := blockSize
	if b.dictionary != nil {
		full /= codingGain
	}
	for len(body) > full {
		var e Entry
		size := 0
		for b.count = 0; size < full; b.count++ {
			next, n := firstEntry(body[size:], b.last()+1)
			e, size = next, size+n
		}
		b.body, body = body[:size], body[size:]
		w.add(&b)
		b.before = e.decoded(b.dictionary).mark()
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
