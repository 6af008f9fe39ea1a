package store

import "time"

// sizes are in bytes, but for the counts. None is part of the disk format, and tests shrink them.
type sizes struct {
	// widePack is when a pack of completion records ends. One of events ends between pack and that.
	pack, widePack int
	// segment is the weight that a merge aims to give each cell below it.
	segment int
	// Segments lighter than minSegment count as equals when merges are chosen.
	minSegment int
	// lately is how much of a shard's newest writes Find looks through before it uses an index.
	lately int
	// stagePiece is when a piece of a snapshot ends.
	stagePiece int
	// frame is when a frame of a snapshot ends.
	frame int
	// glance is the work that a merge does between two looks at the clock and the disk.
	glance int
	// patches bounds the memory of all patches of event files together.
	patches int

	// decoded is how many of a slot's writes a checkpoint decodes only once.
	decoded int
	// spread is how many segments fill a cell, and over how many cells they are then spread.
	spread int
	// fanIn is how many segments of completion records are merged at once. Of those with filters it is the square of that.
	fanIn int
	// runFanIn is how many runs of event files are merged at once. A large store takes up to widestMerge.
	runFanIn, widestMerge int
	// tiny is set in a simulation, whose files have only a few packs.
	tiny bool
}

const spread, fanIn = 12, 16

var defaultSizes = sizes{
	pack:        4 << 10,
	widePack:    16 << 10,
	segment:     64 << 20,
	minSegment:  64 << 10,
	lately:      32 << 10,
	stagePiece:  4 << 20,
	frame:       64 << 10,
	glance:      32 << 10,
	patches:     defaultStageMemory / 2,
	decoded:     2 << 10,
	spread:      spread,
	fanIn:       fanIn,
	runFanIn:    64,
	widestMerge: 4096,
}

// sizesFor makes segments about as heavy as a node's checkpoints. To build one's filter takes up to half of its weight in memory.
func sizesFor(stageMemory int64) *sizes {
	fitted := defaultSizes
	fitted.segment = min(int(stageMemory/2), 2*defaultSizes.segment)
	fitted.patches = int(stageMemory / 2)
	// Each input of a wide merge takes about this much memory.
	const cursorSize = 64 << 10
	fitted.widestMerge = min(int(stageMemory/cursorSize), fitted.widestMerge)
	return &fitted
}

// headsPack is when a pack of heads ends. A cold write checks, expands and searches one, and most of this size lie in one page.
func (s *sizes) headsPack() int { return (s.pack + 1) / 2 }

// bottomSegment is the weight of the segments that a cell on the bottom level is split into.
func (s *sizes) bottomSegment() int { return max(s.fullCell()/3, s.segment) }

// fullCell is the weight at which a cell is merged.
func (s *sizes) fullCell() int { return s.spread * s.segment }

// mergeStep is how many bytes of events one step of a merge of runs writes.
func (s *sizes) mergeStep() int {
	if s.tiny {
		return s.segment
	}
	return s.fullCell()
}

// width is how many bottom cells a new cell of a level lies over, at most. The lowest have room to grow by a third.
func (s *sizes) width(level int) int {
	switch level {
	case bottomLevel:
		return 1
	case bottomLevel - 1:
		return 3 * s.spread / 2
	}
	return s.spread * s.width(level+1)
}

// A tempo says how fast background work goes when no writes drive it. Tests slow it down, so that a small store acts as a large one.
type tempo struct {
	// speed is the work that all chores together do in a second, in bytes.
	speed int
	// leastMargin is kept at the end of a purge's time, for restarts and for merges that are put off.
	leastMargin time.Duration
}

var defaultTempo = tempo{speed: slowestSpeed, leastMargin: time.Hour}

// mostOwed is the work that a chore may do ahead of its credit, and mostSaved the credit that it may keep for later.
func (t tempo) mostOwed() float64  { return float64(t.speed) / 64 }
func (t tempo) mostSaved() float64 { return float64(t.speed) / 4 }

// earlyPurge is how many bytes a second a store may rewrite to purge sooner than it must.
// It is more on a disk that is filling, since hidden.go does not see all that cuts would free.
func (t tempo) earlyPurge(tight bool) int {
	if tight {
		return t.speed / 4
	}
	return t.speed / 128
}

// timeFor returns the milliseconds that some work takes at a speed.
func timeFor(work, speed int) uint64 { return uint64(float64(work) * 1000 / float64(speed)) }
