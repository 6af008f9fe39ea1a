package changes

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/longlog"
)

// This file starts a consumer at a time. See journal/start-at-a-time.md.
//
// Its places begin as oldest, and a replica settles each by a binary search, as a log's time never goes back.
// The encoder drops the changes before the time, so a place that is too early costs only reading.

// A pass finds so many places for each node, as each takes about 25 searches on a disk.
const soughtAtOnce = 16

// startAt is for a request that has a time as its cursor.
func (r *Reader) startAt(since time.Time, layout *cluster.Map) *api.Answer {
	if !layout.Formats.Uses(cluster.Format9) {
		return api.Refusal(api.Cause_MALFORMED, "changes can start at a time only once the upgrade to format 9 is finalized: see `waybill upgrade`")
	}
	c := &r.cursor
	c.since, c.places = uint64(max(since.UnixMicro(), 1)), slices.Repeat([]place{{mode: oldest}}, len(c.places))
	return nil
}

// settleSince makes exact the places that the query has chosen, or says that this replica's log does not reach back to the time.
func (s *serving) settleSince() {
	for i := range s.runs {
		r := &s.runs[i]
		if r.mode != oldest || r.status != crowdedOut || !s.asks[i].settles {
			continue
		}
		earlier, ok := s.lastEarlier(i)
		if ok && earlier != 0 {
			r.next, r.mode = earlier+1, exact
			continue
		}
		switch log := s.readAt(i, firstEntry-1); {
		case !ok || log.First == 0:
			r.status = elsewhere
		case log.First == firstEntry && s.tips[i].Generation == 0: // A later generation's log lacks what came before its recovery or restore.
			r.next, r.mode = firstEntry, exact
		default:
			s.lacks(i, &log)
		}
	}
}

// lastEarlier returns the last entry that is known to be before the time, or 0. It returns false if the log can't be read just now.
func (s *serving) lastEarlier(i int) (earlier uint64, ok bool) {
	tip := &s.tips[i]
	if tip.Time != 0 && tip.Time < s.since {
		return tip.Index, true
	}
	for low, high := uint64(firstEntry), tip.Index+1; low < high; {
		middle := low + (high-low)/2
		index, at, ok := s.firstTimed(i, middle, high)
		switch {
		case !ok:
			return 0, false
		case index < high && at < s.since:
			earlier, low = index, index+1
		default:
			high = middle
		}
	}
	return earlier, true
}

// firstTimed returns the first entry from an index on that is kept and has a time. It gives up at end.
func (s *serving) firstTimed(i int, index, end uint64) (_, at uint64, ok bool) {
	for index < end {
		log := s.readAt(i, index)
		if log.Status == longlog.Gone {
			index = log.First
		} else if len(log.Entries) == 0 {
			return 0, 0, false
		}
		for n := range log.Entries {
			if data := log.Entries[n].Writes(); len(data) > 0 {
				var reader entry.Reader
				reader.Start(data)
				return index, reader.Times.Time, reader.Err() == nil
			}
			index++
		}
	}
	return end, 0, true
}

// readAt reads about one block.
func (s *serving) readAt(i int, index uint64) longlog.Run {
	at := s.cursor(i)
	at.Next, at.Follows = index, 0
	return s.source.Read([]longlog.Cursor{at}, 1)[0]
}
