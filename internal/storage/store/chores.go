package store

import (
	"slices"
	"sync/atomic"
)

// A chore replaces some segments by new ones that have what is live in them.
type chore struct {
	// inputs are neighbours in age, oldest first. A marking has none, and a sweep has any event files.
	inputs []*segment
	span
	// level is that of the output. If the inputs are on another, the output is the newest there.
	level int
	// piece is the weight of each new segment, or 0 if there is to be only one.
	piece int
	// purges is set if the chore is done for the sake of an erasure.
	purges bool
	// lowest and highest are the origins of the run that a merge of runs makes.
	lowest, highest uint64
	// unfinished are the inputs that a step of such a merge leaves for the next.
	unfinished []*segment
	// waits is set if the chore is due, but must not begin yet.
	waits bool
	// patches says which of a sweep's inputs are to be patched, if they can be.
	patches map[*segment]bool
	// writesBack is set if the chore puts an event file's patch into the file.
	writesBack bool
	// taintedMeanwhile is when events were first erased since the chore began, or 0. Store.writing guards it.
	taintedMeanwhile uint64
	// passedOver are the slots whose pointers it has taken for dead.
	passedOver []slot
	// marked is the result of a marking.
	marked map[*segment]liveEvents
	// allowance is set by each survey while the chore runs.
	allowance atomic.Pointer[allowance]
	// survey is that in which the chore was found.
	*survey
}

// from returns the level of the inputs.
func (c *chore) from() int {
	if c.marks() {
		return c.level
	}
	return c.inputs[0].level
}

func (c *chore) inPlace() bool { return c.from() == c.level }

// A survey is the store as the tidier sees it at one moment, with the chores that are due, most pressing first.
type survey struct {
	*view
	sizes  *sizes
	live   *liveSlots
	chores []*chore
	// landings are where chores that run, or wait to, will add to the bottom level.
	landings []span
	// sweepable are the event files that no unfinished merge reads or has made.
	sweepable eventFiles
	// pausesMerges is set while no runs of event files may be merged.
	pausesMerges bool
	// idle is set if there are next to no writes, and atPeak if there are very many.
	idle, atPeak bool
	// turnsOver is set if events have lately died at least half as fast as they came.
	turnsOver bool
	// filtersFit is set if the memory holds all tables' filters.
	filtersFit bool
	// spareRoom is how much of the disk a merge of runs may fill before it frees any.
	spareRoom int
	// urgency says how far all chores are behind, and behind how far each kind is. The higher either is, the faster they go.
	urgency int
	behind  [kinds]int
	// purgeSpeed is the work that each chore must do in a second, if a purge is to end in time.
	purgeSpeed float64
}

func (v *survey) add(inputs []*segment, level, piece int) {
	v.chores = append(v.chores, &chore{inputs: inputs, span: hull(inputs), level: level, piece: piece, survey: v})
}

// addAlone has one segment rewritten for its garbage.
func (v *survey) addAlone(s *segment) {
	if !s.taken() {
		v.add([]*segment{s}, s.level, 0)
	}
}

// planMerges keeps the segments over each key few. It goes from the top down, so that landings are known in time.
func (v *survey) planMerges() {
	for level, cells := range v.levels {
		for _, c := range cells {
			if len(c.segments) == 1 {
				continue
			}
			if newer, all := v.due(c); all {
				v.fallBehind(kindOn(level), v.excess(c))
				v.addCell(c)
			} else if newer != nil {
				v.add(newer, level, 0)
			} else if c.segments[0].busy && level == topLevel {
				// That merge keeps pace with the writes by itself. It is late only once another cell's worth has come.
				v.fallBehind(onTop, v.excess(c)-2*overfull)
			} else if c.segments[0].busy {
				v.fallBehind(kindOn(level), v.excess(c))
			}
		}
		if level == topLevel {
			v.planRecords()
			v.planEventMerges()
		}
	}
	v.fallBehind(belowTop, min(countOf(v.chores, func(c *chore) bool { return c.kind() == belowTop })/(2*v.sizes.spread), maxUrgency/2))
}

// due reports whether all of a cell is to be merged, or else which of its newer segments.
func (v *survey) due(c *cell) (newer []*segment, all bool) {
	free, weight, heaviest := c.segments, 0, 0
	for i, s := range c.segments {
		if weight, heaviest = weight+s.weight(), max(heaviest, s.weight()); s.taken() {
			free = c.segments[i+1:]
		}
	}
	newer = v.outgrown(free)
	large := totalWeight(newer) >= v.sizes.bottomSegment()
	if len(free) < len(c.segments) {
		if large {
			return nil, false
		}
		return newer, false
	}
	// No record is split, so one with a huge history makes a huge segment. That is merged only when it would double.
	full := (large || weight >= v.sizes.fullCell()) && weight >= 2*heaviest
	return newer, full || c.segments[0].level == bottomLevel && v.overwritten(c)
}

// outgrown returns the oldest segment that the newer ones have outgrown, with all of those.
// That keeps segments few whatever their sizes, and copies a byte only when its segment grows manyfold.
func (v *survey) outgrown(segments []*segment) (found []*segment) {
	total := 0
	for i, s := range slices.Backward(segments) {
		weight := max(s.weight(), v.sizes.minSegment)
		if total += weight; total >= v.sizes.spread*weight {
			found = segments[i:]
		}
	}
	return found
}

// overwritten reports whether two thirds of a cell may be heads that later ones have replaced.
func (v *survey) overwritten(c *cell) bool {
	heads, size := 0, max(c.segments[0].size, v.sizes.minSegment)
	for _, s := range c.segments[1:] {
		heads, size = heads+s.mainSize, size+s.size
	}
	return 3*heads >= 2*size
}

// excess is 0 for a cell that has just filled, and overfull for one that must get no more.
func (v *survey) excess(c *cell) int {
	full, spread := v.sizes.fullCell(), v.sizes.spread
	return max(2*overfull*(totalWeight(c.segments)-full)/full, overfull*(len(c.segments)-2*spread)/spread, 0)
}

const overfull = 3

// addCell has a cell merged into the level below it, or split if it is on the bottom.
//
// A segment that landed on a cell while that was being split would join the parts again. So the two take
// turns. Landings go first, as more cells wait behind them, unless that would let a cell grow without bound.
func (v *survey) addCell(c *cell) {
	if slices.ContainsFunc(c.segments, (*segment).taken) {
		return
	}
	if c.segments[0].level == bottomLevel {
		if v.mustSplit(c) || !slices.ContainsFunc(v.landings, c.overlaps) {
			v.add(c.segments, bottomLevel, evenly(totalWeight(c.segments), v.sizes.bottomSegment()))
		}
		return
	}
	count, weight := 0, 0
	for ; count < len(c.segments) && 2*weight < 3*v.sizes.fullCell(); count++ {
		weight += c.segments[count].weight()
	}
	inputs := c.segments[:count]
	if level := v.below(c); level < bottomLevel {
		v.add(inputs, level, v.sizes.bottomSegment())
		return
	}
	v.landings = append(v.landings, c.span)
	if !slices.ContainsFunc(v.levels[bottomLevel].within(c.span), func(c *cell) bool { return c.segments[0].busy || v.mustSplit(c) }) {
		v.add(inputs, bottomLevel, v.sizes.bottomSegment())
	}
}

// evenly returns the weight of each part, if a whole is split into equal ones of at least some weight.
func evenly(whole, least int) int { return whole/max(whole/least, 1) + 1 }

func (v *survey) mustSplit(c *cell) bool {
	_, all := v.due(c)
	return all && v.excess(c) >= overfull
}

// below returns the level that a cell is merged into. That is the lowest over which it would not
// be spread too thinly, unless a higher one has something under it. So the tree grows from the bottom up.
func (v *survey) below(c *cell) (level int) {
	under := len(v.levels[bottomLevel].within(c.span))
	for level = c.segments[0].level + 1; level < bottomLevel; level++ {
		if under > 2*v.sizes.spread*v.sizes.width(level+1) || len(v.levels[level].within(c.span)) > 0 {
			break
		}
	}
	return level
}

// planJoins merges runs of bottom cells that have shrunk, or were always small.
func (v *survey) planJoins() {
	for rest := v.levels[bottomLevel]; len(rest) > 1; {
		count, total, heaviest, capped := 0, 0, 0, false
		for ; count < len(rest) && !slices.ContainsFunc(rest[count].segments, (*segment).taken); count++ {
			weight := totalWeight(rest[count].segments)
			if capped = total+weight > v.sizes.bottomSegment(); capped {
				break
			}
			total, heaviest = total+weight, max(heaviest, weight)
		}
		if capped && count > 1 && total >= 2*heaviest || count > 1 && total >= v.sizes.spread*heaviest {
			v.addJoin(rest[:count])
		}
		rest = rest[max(count, 1):]
	}
}

func (v *survey) addJoin(cells level) {
	var run []*segment
	for _, c := range cells {
		run = append(run, c.segments...)
	}
	if all := hull(run); !slices.ContainsFunc(v.landings, all.overlaps) && !anyBetween(v.live.staged, all.start.slot, all.end.slot) {
		sortByAge(run)
		v.add(run, bottomLevel, totalWeight(run)+1)
	}
}

// planRecords merges runs of segments of completion records, which keeps Find short. Find reads few of the segments that
// have filters, so those can wait until one merge does the work of two.
func (v *survey) planRecords() {
	fanIn, limit, due := v.sizes.fanIn, 4*v.sizes.fullCell(), 0
	for rest := v.records; len(rest) > 1; {
		// A segment without a filter costs as much as fanIn that have one.
		count, cost, total, largest, capped := 0, 0, 0, 0, false
		for ; cost < fanIn*fanIn && count < len(rest) && !rest[count].taken() && rest[count].old == nil; count++ {
			size := max(rest[count].size, v.sizes.minSegment)
			if capped = total+size > limit; capped {
				break
			}
			if cost++; !v.filtersFit || !rest[count].hasClientFilter() {
				cost += fanIn - 1
			}
			total, largest = total+size, max(largest, size)
		}
		if cost >= fanIn*fanIn && total >= max(fanIn/2, 2)*largest || capped && count > 1 && total >= 3*largest {
			if cost >= 2*count || !v.expireSoon(rest, count) {
				v.add(rest[:count], recordsLevel, 0)
				due++
			}
			rest = rest[count:]
		} else {
			rest = rest[1:]
		}
	}
	v.fallBehind(onRecords, min(2*(due-1), maxUrgency/2))
}

// expireSoon reports whether the first so many of some segments of completion records will have expired by the time that
// mostWaiting times as many have come. They are then not worth a merge. It goes by their seqs, and so also counts them.
func (v *survey) expireSoon(segments []*segment, count int) bool {
	const mostWaiting = 3
	oldest, newest, keptFrom := segments[0].highest, segments[count-1].highest, v.live.highest
	return keptFrom > 0 && len(segments) < mostWaiting*count && newest > oldest && newest < keptFrom+mostWaiting*(newest-oldest)
}
