package longlog

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// maxOpen bounds the files that one reader holds.
const maxOpen = 64

// ageSlack is about how far apart the replicas drop an entry for its age.
const ageSlack = time.Minute

// Read returns a run for each cursor, with about maxSize bytes in all. It may wait for the disk.
//
// The cursors take turns, a block at a time. Those that are about as far behind
// as each other thus share their volumes, and read neighbouring blocks.
func (l *Log) Read(cursors []Cursor, maxSize int) []Run {
	r := &reader{log: l}
	defer r.close()
	runs, waiting := make([]Run, len(cursors)), make([]int, len(cursors))
	for i := range waiting {
		waiting[i] = i
	}
	for more := true; more; more = maxSize > 0 && len(waiting) > 0 {
		waiting = slices.DeleteFunc(waiting, func(i int) bool {
			size := r.extend(&runs[i], cursors[i], maxSize)
			maxSize -= size
			return size == 0 || cursors[i].Next+uint64(len(runs[i].Entries)) > runs[i].Last
		})
	}
	return runs
}

// LastChecksum returns that of a replica's last entry, or 0 if it is not known. No Append to it may run.
func (l *Log) LastChecksum(shard uint32) uint32 {
	_, last := l.Last(shard)
	_, end, _ := l.recent(shard, last+1, 0)
	return end.before.Checksum
}

// A reader keeps the volumes that it has used open.
type reader struct {
	log     *Log
	volumes map[volumeID]*volume
	// lent counts their open files of texts.
	lent int
	// restored is scratch space.
	restored []byte
	// latest has, by shard, the volume that gave the last block. A reader's indexes only rise.
	latest map[uint32]volumeID
	// lasting is that of the cursor whose turn it is.
	lasting bool
	// trouble is an error that may pass. Once it is set, what looks like a gap may be none.
	trouble error
}

func (r *reader) open(id volumeID) *volume {
	if r.volumes == nil {
		r.volumes, r.latest = map[volumeID]*volume{}, map[uint32]volumeID{}
	}
	if r.volumes[id] == nil {
		v := r.log.openVolume(id)
		r.volumes[id], v.reader = v, r
		if mayPass(v.err) {
			r.trouble = v.err
		} else if v.err != nil && id.series == 0 {
			r.log.noteLost(id.number)
		}
	}
	return r.volumes[id]
}

func (r *reader) close() {
	for _, v := range r.volumes {
		v.close()
	}
	clear(r.volumes)
	r.lent = 0
}

// extend adds a block's entries to a run, and returns their size. What ends a run that has some is left for the next read to find.
func (r *reader) extend(run *Run, at Cursor, room int) (size int) {
	index := at.Next + uint64(len(run.Entries))
	r.lasting = at.Lasting
	b, last, ok := r.next(at.Shard, at.Generation, index, room)
	if len(run.Entries) == 0 {
		*run = Run{Generation: b.generation, Last: last}
		switch {
		case last == 0 || b.generation < at.Generation:
			*run = Run{Status: Elsewhere}
		case b.generation > at.Generation:
			run.Status = Rewound
		case ok && b.before.Index >= index && r.trouble != nil:
			*run = Run{Status: Elsewhere}
		case ok && b.before.Index >= index:
			run.Status, run.First = Gone, b.before.Index+1
			run.Aging = r.log.now()-b.made > time.Duration(r.log.keep.Load())-ageSlack-headStart
			if at.Lasting {
				run.Lasts = r.log.now() - r.log.lastingFrom()
			}
			r.log.suspect(b.gapBefore(index))
		case ok:
			run.Before = b.markOf(index - 1)
			if sum := run.Before.Checksum; sum != 0 && at.Follows != 0 && sum != at.Follows {
				run.Status = Rewound
			}
		}
	}
	if !ok || run.Status != Found || b.before.Index >= index {
		return 0
	}
	run.Entries, run.Last = slices.Grow(run.Entries, int(b.last()+1-index)), max(last, b.last())
	for e := range b.entries {
		if e.Index >= index {
			run.Entries, size = append(run.Entries, e), size+len(e.Stored)
		}
	}
	return size
}

// markOf takes the index of one of the block's entries, or of the one before.
func (b *block) markOf(index uint64) Mark {
	if index > b.before.Index {
		for e := range b.entries {
			if e.Index == index {
				return e.mark()
			}
		}
	}
	return b.before
}

// next returns the block that has an index, or else the first after it, and the replica's last index. At the log's end the block is empty.
// It has only the replica's generation if that is another, if the index is further on, or if it would take the disk and there is no room.
func (r *reader) next(shard uint32, generation, index uint64, room int) (b block, last uint64, ok bool) {
	for {
		var s shardLog
		if s, b, last = r.log.recent(shard, index, room); !s.held() || s.generation != generation || index > last+1 {
			return block{generation: s.generation}, last, false
		}
		if inMemory := index > s.thawed.Index; inMemory || room <= 0 {
			return b, last, inMemory
		}
		if b, ok = r.seekAll(&s, shard, index); ok {
			return b, last, true
		}
		index = s.thawed.Index + 1
	}
}

// recent returns a shard's state and last index, and its entries from an index on if a tape has that.
func (l *Log) recent(shard uint32, index uint64, maxSize int) (s shardLog, b block, last uint64) {
	l.pinned.RLock()
	defer l.pinned.RUnlock()
	k, slot := l.trackOf(shard)
	k.mu.Lock()
	s = k.shards[slot]
	last = s.cut.Index + uint64(k.active.chains[slot].count)
	b = block{shard: shard, generation: s.generation, before: s.cut, made: l.now()}
	from := &k.active
	if index <= s.cut.Index {
		from, b.before, b.made = &k.frozen, s.thawed, time.Duration(l.frozenAt.Load())
	}
	view, c := from.view(), from.chains[slot]
	k.mu.Unlock()
	if index > s.thawed.Index && index <= last+1 {
		// Each turn walks the chain from its end, so it takes more than a volume's would.
		view.fill(&b, c, index, min(maxSize, 4*blockSize))
	}
	return s, b, last
}

// seekAll is seek in all of a replica's series.
func (r *reader) seekAll(s *shardLog, shard uint32, index uint64) (best block, found bool) {
	parts := append(slices.Clone(s.parts), part{&r.log.own, s.base + 1, math.MaxUint64})
	slices.SortStableFunc(parts, func(a, b part) int { return cmp.Compare(max(a.first, index), max(b.first, index)) })
	for _, p := range parts {
		if p.last < index || found && best.before.Index < max(p.first, index) {
			continue
		}
		in := r.log.current(p.series)
		if in.id == 0 {
			in.first = max(in.first, s.since)
		}
		if r.lasting {
			in.first = r.firstLasting(in)
		}
		if b, ok := r.seek(in, shard, s.generation, index); ok && (!found || b.before.Index < best.before.Index) {
			best, found = b, true
		}
	}
	return best, found
}

// firstLasting returns the number of a series' first volume that will not soon be deleted. One that can't be read rules nothing out.
func (r *reader) firstLasting(in series) uint64 {
	from := r.log.lastingFrom()
	if in.made >= from || in.first >= in.next {
		return in.first
	}
	return in.first + uint64(sort.Search(int(in.next-in.first), func(i int) bool {
		v := r.open(volumeID{in.id, in.first + uint64(i)})
		return v.err != nil || v.made >= from
	}))
}

// seek returns the shard's first sound block in a series that reaches an index.
func (r *reader) seek(in series, shard uint32, generation, index uint64) (block, bool) {
	if b, ok := r.goOn(in, shard, generation, index); ok {
		return b, true
	}
	for s := (search{r, in, shard, index}); ; {
		r.limitOpen()
		v, at := s.run()
		if v == nil {
			return block{}, false
		}
		if b, ok := v.block(at, generation); ok {
			r.latest[shard] = v.id
			return b, true
		}
		s.index = at.last + 1
	}
}

// goOn spares a search: a busy shard's next block is in the same volume as its last, or in the next.
func (r *reader) goOn(in series, shard uint32, generation, index uint64) (block, bool) {
	id, known := r.latest[shard]
	if !known || id.series != in.id || id.number < in.first {
		return block{}, false
	}
	r.limitOpen()
	for end := min(id.number+2, in.next); id.number < end; id.number++ {
		v := r.open(id)
		if at, ok, _ := v.find(shard, index); ok {
			r.latest[shard] = id
			return v.block(at, generation)
		}
	}
	return block{}, false
}

func (r *reader) limitOpen() {
	if len(r.volumes)+r.lent > maxOpen {
		r.close()
	}
}
