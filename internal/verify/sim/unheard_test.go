package sim

import (
	"testing"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// The owner hears both followers, so only they can tell that the shard would not outlast it.
func TestCutBetweenFollowersShowsInASurvey(t *testing.T) {
	tell(t, 3, func(s script) {
		_, b, c := s.cast()
		s.Empty(s.survey().Cuts())
		s.sever(b, c)
		s.runFor(timeout.Longest)
		s.True(s.survey().Settled(0))
		s.Equal([][2]cluster.NodeID{{min(b.id, c.id), max(b.id, c.id)}}, s.survey().Cuts())
		s.heal()
		s.runFor(timeout.Contact)
		s.Empty(s.survey().Cuts())
	})
}
