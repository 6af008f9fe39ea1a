package longlog

import (
	"errors"
	"io"
	"maps"
	"slices"
	"sort"
)

// A gap is found by whoever reads into it. The node then fills it from another replica's log.

const (
	// maxSuspects bounds the gaps that wait to be looked at. Others are found again by their next reader.
	maxSuspects = 16 << 10
	// maxParts bounds those of one shard.
	maxParts = 64
)

// Stretch is some of a replica's indexes.
type Stretch struct {
	Shard       uint32
	Generation  uint64
	First, Last uint64
}

// Whole returns all that a replica's log could have.
func (r Replica) Whole() Stretch { return Stretch{r.Shard, r.Generation, 1, r.Applied.Index} }

// suspect notes that entries were missing. They may only have been too old.
func (l *Log) suspect(gaps ...Stretch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, gap := range gaps {
		if len(l.suspects) < maxSuspects && gap.First > 1 && !slices.Contains(l.suspects, gap) {
			l.suspects = append(l.suspects, gap)
		}
	}
}

// gapBefore returns the entries from an index up to a block.
func (b *block) gapBefore(index uint64) Stretch {
	return Stretch{b.shard, b.generation, index, b.before.Index}
}

func (l *Log) noteLost(number uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.lost[number]; !known {
		l.lost[number] = false
	}
}

// takeLost returns the volumes that are newly found lost, and have not just aged out.
func (l *Log) takeLost() (numbers []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, number := range slices.Sorted(maps.Keys(l.lost)) {
		if number < l.own.first {
			delete(l.lost, number)
		} else if !l.lost[number] {
			numbers, l.lost[number] = append(numbers, number), true
		}
	}
	return numbers
}

// suspectAllOf notes each shard's gap at a lost volume. Readers find few of those, as they seldom ask a follower.
func (l *Log) suspectAllOf(number uint64) {
	r, later := &reader{log: l}, l.current(&l.own)
	defer r.close()
	l.note(l.path(volumeID{number: number}), errors.New("the whole file is lost"))
	if later.first = number + 1; !later.empty() && r.open(volumeID{number: later.first}).err != nil {
		return // The last of a row of lost volumes finds the gaps of them all.
	}
	for shard := range uint32(l.shards) {
		s, _, _ := l.recent(shard, 0, 0)
		if !s.held() || s.since > number {
			continue
		}
		last := s.thawed.Index
		if b, ok := r.seek(later, shard, s.generation, 1); ok {
			last = b.before.Index
		}
		lacksFrom := func(index int) bool {
			clear(r.latest)
			b, _, ok := r.next(shard, s.generation, uint64(index), 1)
			return ok && b.before.Index >= last
		}
		if lacksFrom(int(last)) && !lacksFrom(1) {
			l.suspect(Stretch{shard, s.generation, uint64(sort.Search(int(last), lacksFrom)), last})
		}
	}
}

// TakeGaps returns those that were met since the last call, and that have older entries before them. It may wait for the disk.
func (l *Log) TakeGaps() []Stretch {
	for _, number := range l.takeLost() {
		l.suspectAllOf(number)
	}
	l.mu.Lock()
	gaps := l.suspects
	l.suspects = nil
	l.mu.Unlock()
	return slices.DeleteFunc(gaps, func(gap Stretch) bool {
		r := &reader{log: l}
		defer r.close()
		oldest, _, ok := r.next(gap.Shard, gap.Generation, 1, 1)
		if !ok || oldest.before.Index >= gap.First {
			return true
		}
		after, _, ok := r.next(gap.Shard, gap.Generation, gap.First, 1)
		return !ok || after.before.Index < gap.First
	})
}

// Mend takes what another replica has exported of a gap, and reports whether that began with its first entry. TakeGaps then gives any rest.
func (l *Log) Mend(gap Stretch, from io.Reader) (bool, error) {
	staged, err := l.Stage(from, gap)
	if err != nil {
		return false, err
	}
	l.job.Lock()
	defer l.job.Unlock()
	if staged.first != gap.First || staged.series.empty() || !l.addPart(gap, staged.part()) {
		staged.Discard()
		return false, nil
	}
	l.suspect(staged.gaps...)
	return true, l.save(nil)
}

func (l *Log) addPart(to Stretch, p part) bool {
	k, slot := l.trackOf(to.Shard)
	k.mu.Lock()
	defer k.mu.Unlock()
	s := &k.shards[slot]
	parts := s.liveParts()
	if s.generation != to.Generation || s.filed.Index < p.last || len(parts) >= maxParts {
		return false
	}
	s.parts = append(parts, p)
	return true
}
