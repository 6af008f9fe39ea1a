package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// These are the stories of journal/news-of-owners.md.

// tellNews plays a story on more nodes than have each other as partners. Each has forwarded a write, and so holds a hint.
func tellNews(t *testing.T, story func(script)) {
	shape := calmShape(maxNodes)
	shape.format = newestFormat
	tellOn(t, shape, func(s script) {
		for _, m := range s.machines {
			s.apply(m)
		}
		story(s)
	})
}

// allSoonKnow waits for an owner, and requires that the nodes then hear of it though no call comes.
func (s script) allSoonKnow(owner func() bool) {
	s.until("the shard has its new owner", owner)
	s.runFor(3 * timeout.Heartbeat)
	for _, m := range s.machines {
		if m.process != nil {
			s.Equal(s.owner(0).id, m.process.core.Hint(0).Node, "at %v", m)
		}
	}
}

func TestIdleNodesHearWhereAShardHasMoved(t *testing.T) {
	tellNews(t, func(s script) {
		targets := s.others()[:3]
		s.place(0, targets[0].id, targets[1].id, targets[2].id)
		s.allSoonKnow(func() bool { return s.owner(0) == targets[0] })
	})
}

func TestIdleNodesHearOfAFailoverAndOfTheReturn(t *testing.T) {
	tellNews(t, func(s script) {
		owner, first, second := s.cast()
		owner.stop(killed)
		s.allSoonKnow(func() bool { return slices.Contains([]*machine{first, second}, s.owner(0)) })
		owner.start()
		s.allSoonKnow(func() bool { return s.owner(0) == owner })
	})
}

func TestNodeThatWasCutOffHearsTheNewsLater(t *testing.T) {
	tellNews(t, func(s script) {
		const cutTime = 10 * time.Second
		_, first, second := s.cast()
		bystander, spare := s.others()[0], s.others()[1]
		for _, m := range s.machines {
			s.cut(m, bystander, cutTime)
			s.cut(bystander, m, cutTime)
		}
		s.runFor(2 * timeout.Contact)
		s.place(0, first.id, second.id, spare.id)
		for _, m := range s.machines {
			m.refreshLayout()
		}
		s.runFor(cutTime)
		s.allSoonKnow(func() bool { return s.owner(0) == first })
	})
}
