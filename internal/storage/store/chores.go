package store

import (
	"cmp"
	"slices"
)

const (
	// fanIn is how many segments of records or texts are merged at once.
	fanIn = 16
	// A merge must make each of its segments part of one this many times
	// larger, so a byte is merged only a few times in its life.
	minGrowth = 8
	// The oldest heads are merged sooner, since all the others may be overwrites of them.
	oldestHeadsGrowth = 3
	// Until texts have this many segments, only small ones are worth copying.
	manyTexts = 1024
)

// chores returns the rewrites that are due among the segments after an epoch, smallest first.
func (s *Store) chores(v *survey, after uint64) [][]*segment {
	newer := func(segments []*segment) []*segment {
		at, _ := slices.BinarySearchFunc(segments, after+1, func(s *segment, epoch uint64) int { return cmp.Compare(s.first, epoch) })
		return segments[at:]
	}
	heads, records, texts := newer(v.heads), newer(v.records), newer(v.texts)
	maxTexts := s.sizes.maxTextSegment
	if len(v.texts) < s.sizes.manyTexts {
		maxTexts /= fanIn
	}
	chores := slices.Concat(
		wasteful(heads, v), s.headMerges(heads, len(heads) == len(v.heads)),
		wasteful(records, v), s.merges(records, s.sizes.maxRecordSegment),
		wasteful(texts, v), s.merges(texts, maxTexts))
	chores = slices.DeleteFunc(chores, func(inputs []*segment) bool { return inputs[0].isPutOff() })
	slices.SortStableFunc(chores, func(a, b []*segment) int { return cmp.Compare(totalSize(a), totalSize(b)) })
	return chores
}

// lateness counts chores. A merge of heads takes in whatever has piled up, and counts for that much.
func lateness(chores [][]*segment) int {
	count := len(chores)
	for _, inputs := range chores {
		if inputs[0].kind == kindHeads {
			count += max(len(inputs)/minGrowth-1, 0)
		}
	}
	return count
}

// wasteful returns the segments to rewrite for their garbage. Half garbage is
// enough once the disk is a third garbage. Until then it is cheaper to wait:
// a segment of records will soon have expired altogether.
func wasteful(segments []*segment, v *survey) (chores [][]*segment) {
	shares, garbage := make([]float64, len(segments)), 0.0
	for i, segment := range segments {
		shares[i] = segment.garbageShare(v)
		garbage += shares[i] * float64(segment.size)
	}
	enough := 0.9
	if 3*garbage >= float64(totalSize(segments)) {
		enough = 0.5
	}
	for i, share := range shares {
		if share >= enough {
			chores = append(chores, segments[i:i+1])
		}
	}
	return chores
}

// enoughVacated bounds the cost of getting a byte back, at the copying of nine others.
const enoughVacated = 0.1

// mostVacated returns the segment to rewrite for the shards that have left, if there is
// one. Unlike expired records, that garbage will not grow into more by waiting.
func mostVacated(v *survey) (found []*segment) {
	most := enoughVacated
	for _, kind := range segmentKinds {
		segments := *v.segments(kind)
		for i, segment := range segments {
			if share := segment.vacatedShare(v); share >= most && !segment.isPutOff() {
				found, most = segments[i:i+1], share
			}
		}
	}
	return found
}

// merges returns runs of neighbours that are worth merging.
func (s *Store) merges(segments []*segment, maxSize int) (chores [][]*segment) {
	fanIn, minGrowth := s.sizes.fanIn, s.sizes.minGrowth
	for len(segments) >= fanIn {
		total, largest := 0, 0
		for _, segment := range segments[:fanIn] {
			size := max(segment.size, s.sizes.minSegment)
			total, largest = total+size, max(largest, size)
		}
		if total <= maxSize && total >= minGrowth*largest {
			chores = append(chores, segments[:fanIn])
			segments = segments[fanIn:]
		} else {
			segments = segments[1:]
		}
	}
	return chores
}

// headMerges merges the oldest segment that the newer ones have outgrown with all
// of those. Heads never expire, and this keeps their segments few whatever their sizes.
func (s *Store) headMerges(segments []*segment, hasOldest bool) (chores [][]*segment) {
	total := 0
	for i := len(segments) - 1; i >= 0; i-- {
		size, growth := max(segments[i].size, s.sizes.minSegment), s.sizes.minGrowth
		if i == 0 && hasOldest {
			growth = min(growth, oldestHeadsGrowth)
		}
		total += size
		if total >= growth*size && !segments[i].isPutOff() {
			chores = [][]*segment{segments[i:]}
		}
	}
	return chores
}
