package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	backup "github.com/parcelwise/waybill/internal/control/backup/feed"
)

// leapsAfter returns those that a backup finds in the logs, if it has followed them since before a time.
func (s script) leapsAfter(began uint64) backup.Leaps { return s.findLeaps(began, s.owner) }

// leapsInTheLogsAfter takes no owner's word, like a backup that reads the logs only after the next failover.
func (s script) leapsInTheLogsAfter(began uint64) backup.Leaps {
	return s.findLeaps(began, func(uint32) *machine { return nil })
}

func (s script) findLeaps(began uint64, ownerOf func(shard uint32) *machine) (leaps backup.Leaps) {
	for shard, l := range s.ledgers {
		var cursor backup.Cursor
		var steadyAfter uint64
		if owner := ownerOf(uint32(shard)); owner != nil {
			steadyAfter = owner.process.core.SteadyAfter(uint32(shard))
		}
		for _, index := range slices.Sorted(maps.Keys(l.entries)) {
			times := &l.entries[index].times
			if with := cursor.Pass(times, len(s.machines), steadyAfter, leaps); times.Time > began {
				leaps = with
			}
		}
	}
	return leaps
}

// In a swapByALeap, a client's first write is logged in a leap, and its second with an earlier time.
type swapByALeap struct {
	leap     time.Duration
	restarts bool
}

func (story swapByALeap) tell(t *testing.T) {
	shape := calmShape(10)
	shape.shards, shape.window = 2, 5*time.Minute
	var swaps uint64
	tellOn(t, shape, func(s script) {
		s.place(0, 1, 2, 3)
		s.place(1, 3, 4, 5)
		s.runFor(time.Second)
		s.rest()
		first, began := s.stamped(s.machine(1)), uint64(s.trueTime())
		s.machine(1).leap(story.leap, false)
		s.machine(2).leap(story.leap, false)
		told := s.response(s.submitWrite(s.machine(1), first)).Now
		if story.restarts {
			told = s.machine(3).process.clusterTime()
		}

		c := s.newClient()
		c.offset = int64(told) - s.now.Microseconds()
		second := c.draft(s.keys[1])
		second.request.Lineage = ""
		s.response(s.submitWrite(s.machine(3), second))
		from, to := second.recorded.entry.times.Time, first.recorded.entry.times.Time
		if from > to {
			return // The leap has reached the second shard too, so the order holds.
		}
		swaps++
		if leap, inside := s.leapsAfter(began).Around(from); !inside || leap.Before < to {
			s.violate(WholeCuts, "a cut can have %v without %v, whose answer it followed", second, first)
		}
	})
	require.Greater(t, swaps, timings*3/4)
}

func TestNoCutFallsBetweenWritesThatALeapHasSwapped(t *testing.T) {
	t.Run("the id has no lineage", swapByALeap{leap: 2600 * time.Millisecond}.tell)
	t.Run("the program restarts", swapByALeap{leap: 1800 * time.Millisecond, restarts: true}.tell)
}

func TestAFailoverPassesForNoLeap(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, follower, _ := s.cast()
		began := s.apply(owner).recorded.entry.times.Time
		owner.process.pause(3 * time.Second)
		s.keepsTimeUnderWrites(follower, 15*time.Second)
		owner.restart(killed, 3*time.Second)
		s.keepsTimeUnderWrites(follower, 15*time.Second)
		s.Empty(s.leapsInTheLogsAfter(began))
	})
}

func TestTheHeirOfAStarvedOwnerPassesForNoLeap(t *testing.T) {
	tell(t, 10, func(s script) {
		s.place(0, 1, 2, 3)
		s.runFor(20 * time.Second)
		owner, heir := s.machine(1), s.machine(2)
		began := s.apply(owner).recorded.entry.times.Time
		// Its packets leave late, as they do from a machine whose network has no processor.
		delay := func(d time.Duration) {
			for _, m := range s.machines {
				s.network[owner.id][m.id].late = d
			}
		}
		delay(700 * time.Millisecond)
		for moveAt := s.now + 3*time.Second; s.owner(0) != heir && s.owner(0) != s.machine(3); s.runFor(50 * time.Millisecond) {
			if s.submitWrite(owner, s.stamped(owner)); s.now >= moveAt {
				s.place(0, 2, 3, 1)
			}
		}
		s.apply(heir)
		s.Empty(s.leapsAfter(began))
		delay(0)
	})
}
