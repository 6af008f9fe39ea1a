package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// awaitSnapshot brings a follower back that has missed the log, and returns the snapshot that it is sent. That gets nowhere while held.
func (s script) awaitSnapshot(held func(*stream) bool) (first *stream) {
	owner, follower, _ := s.cast()
	follower.stop(killed)
	for range 4 {
		s.apply(owner)
		s.runFor(11 * time.Second)
	}
	owner.holdsStream = func(next *stream) bool {
		if first == nil {
			first = next
		}
		return next == first && held(next)
	}
	follower.start()
	s.until("a snapshot is on its way", func() bool { return first != nil })
	return first
}

// TCP sleeps long after a cut has healed, and the stream would keep its place.
func TestSnapshotDoesNotOutlastACut(t *testing.T) {
	tellOn(t, keepingNoLog(), func(s script) {
		owner, follower, _ := s.cast()
		stream := s.awaitSnapshot(func(*stream) bool { return true })
		s.isolate(follower, timeout.Longest)
		s.runFor(timeout.Longest)
		s.True(stream.finished)
		s.Less(s.timeToCatchUp(follower), 5*time.Second)
		owner.holdsStream = nil
	})
}

func TestSnapshotOutlastsAHiccup(t *testing.T) {
	tellOn(t, keepingNoLog(), func(s script) {
		owner, follower, _ := s.cast()
		stream := s.awaitSnapshot(func(*stream) bool { return true })
		follower.process.pause(2 * time.Second)
		s.runFor(5 * time.Second)
		follower.stall(5 * time.Second)
		s.runFor(5 * time.Second)
		s.False(stream.finished)
		owner.holdsStream = nil
	})
}

func TestOwnerEndsItsCopyBeforeItYields(t *testing.T) {
	tellOn(t, keepingNoLog(), func(s script) {
		owner, follower, heir := s.cast()
		held, copiedTwice := true, false
		s.awaitSnapshot(func(*stream) bool { return held })
		heir.holdsStream = func(*stream) bool {
			copiedTwice = true
			return false
		}
		s.place(0, heir.id, owner.id, follower.id)
		s.runFor(10 * time.Second)
		held = false
		s.awaitThat("the shard has changed owners after one copy", func() bool { return s.owner(0) == heir && !copiedTwice })
		s.runFor(5 * time.Second)
		owner.holdsStream, heir.holdsStream = nil, nil
	})
}

// Each try takes longer than the time from one absence to the next.
func TestSnapshotOutlastsAbsencesThatRecur(t *testing.T) {
	tellOn(t, keepingNoLog(), func(s script) {
		owner, follower, _ := s.cast()
		last := s.awaitSnapshot(func(*stream) bool { return true })
		tries := map[*stream]bool{last: true}
		owner.holdsStream = func(next *stream) bool {
			if !tries[next] {
				tries[next], last = true, next
			}
			return true
		}
		beAway := func() {
			follower.process.pause(6 * time.Second)
			s.runFor(12 * time.Second)
		}
		beAway()
		beAway()
		third := last
		beAway()
		s.False(third.finished)
		owner.holdsStream = nil
		s.Less(s.timeToCatchUp(follower), 5*time.Second)
	})
}

func TestSnapshotIsHurriedOnceAMajorityNeedsIt(t *testing.T) {
	tellOn(t, keepingNoLog(), func(s script) {
		owner, _, other := s.cast()
		stream := s.awaitSnapshot(func(waiting *stream) bool { return !waiting.urgent })
		s.runFor(time.Second)
		s.False(stream.urgent)
		other.stop(killed)
		s.apply(owner)
		s.True(stream.urgent)
		owner.holdsStream = nil
		other.start()
	})
}
