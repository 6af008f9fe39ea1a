package sim

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// tightLimits has, for each of the engine's limits but followUpLimits and feedLimits, values that a simulated cluster hits.
var tightLimits = [limit.Count][]int{
	limit.CallMemory:       {8 << 10, 32 << 10},
	limit.RoundWork:        {1, 2},
	limit.FirstInProgress:  {1, 3},
	limit.OwnerCalls:       {2, 6},
	limit.HeldWrites:       {1, 2},
	limit.PendingBytes:     {1, 300, 1000},
	limit.EntryBytes:       {1, 200},
	limit.WholeHeadBytes:   {1, 12},
	limit.PatrolRecords:    {1, 2},
	limit.OvertakenKeys:    {1},
	limit.CreatedKeys:      {1},
	limit.SmallPageBytes:   {1, 300},
	limit.RoutedCalls:      {2, 6},
	limit.MergedCopies:     {1, 2},
	limit.SectionBytes:     {300, 1000},
	limit.UnsyncedBytes:    {300, 1500},
	limit.TrackedSyncs:     {1, 3},
	limit.AheadEntries:     {1, 4},
	limit.MessageBytes:     {1, 300},
	limit.InflightMessages: {1, 4},
	limit.HeldMessages:     {1, 2},
	limit.FetchEntries:     {1, 4},
	limit.FetchShards:      {1, 2},
	limit.Fetches:          {1},
}

// TightMarks are what only TightSeeds reach.
var TightMarks = append(limitMarks(&tightLimits), TailSpoilt, TailBlanked)

// These are among the TightMarks.
const (
	TailSpoilt  Mark = "the end of a log was damaged before any peer could witness it"
	TailBlanked Mark = "the end of a log was zeroed, and all nodes started together"
)

func limitMark(name limit.Name) Mark { return Mark("the limit on " + name.String() + " was hit") }

func limitMarks(limits *[limit.Count][]int) (marks []Mark) {
	for name := range limit.Count {
		if limits[name] != nil {
			marks = append(marks, limitMark(name))
		}
	}
	return marks
}

func (s *shape) shrink(d dice, limits *[limit.Count][]int, share float64) {
	for name, values := range limits {
		if values != nil && d.chance(share) {
			s.limits[name] = pick(d, values...)
		}
	}
}

// tighten shrinks some of the limits. All at once would leave too little going on to hit most.
func (s *shape) tighten(d dice) {
	s.shrink(d, &tightLimits, pick(d, 0.1, 0.3, 0.7))
	if d.chance(0.5) {
		s.faults = append(s.faults, slices.Repeat([]string{"bad-tail"}, 1+len(s.faults)/4)...)
	}
}

func (s *shape) newLimits() *limit.Table {
	table := &limit.Table{}
	for name, value := range s.limits {
		if value > 0 {
			table.Set(limit.Name(name), value)
		}
	}
	return table
}

func (w *world) reachByLimits() {
	for name := range limit.Count {
		w.reached[limitMark(name)] += int(w.limits.Hits(name))
	}
}

// checkPending goes by the log, and not by the owner's own count. The last write may
// pass the bound, together with the erasure of an expired record that it meets, and the private records of both.
func (w *world) checkPending(m *machine, replica *shard.Replica) {
	bound := w.shape.limits[limit.PendingBytes]
	if bound == 0 || !replica.Owns() {
		return
	}
	var write entry.Write
	size, last, erased := 0, 0, 0
	for _, e := range replica.Log().Unapplied() {
		if e.ChangesMembers() {
			continue
		}
		for r := entry.Read(e.Data); r.Next(&write); {
			// A piece of an import is one write, though each of its events is logged as one.
			begins := len(write.Client) > 0 && !write.IsNote()
			if isImported(write.Key) {
				begins = w.beginsPiece(&write)
			}
			if begins && 2*(size-last) >= bound {
				w.violate(Bounded, "%v has logged a write with %d bytes pending", m, size)
			}
			encoded := len(entry.AppendWrite(nil, &write))
			switch size += encoded; {
			case write.IsNote(), entry.IsPrivate(write.Key) && write.Key[1] == followup.EndKey(0)[1]:
				last += encoded
			case write.Erases():
				last, erased = last-erased+encoded, encoded
			default:
				last, erased = 0, 0
			}
		}
	}
}
