package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/call"
)

func TestAPongListsWhatIsStillOwed(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		calls := make(chan *call.Call, 3)
		r := startRig(t, via, func(c *call.Call) { calls <- c })
		p := r.dial(write(1, "a"), write(2, "b"), write(3, "c"), ping(4))
		require.ElementsMatch(t, []uint64{1, 2, 3}, p.receive().GetPong().GetOpen())

		apply(<-calls)
		require.EqualValues(t, 1, p.receive().Tag)
		r.await("the pong to leave out what was answered", func() bool {
			p.send(ping(5))
			open := p.receive().GetPong().GetOpen()
			require.Subset(t, open, []uint64{2, 3})
			return len(open) == 2
		})
		apply(<-calls)
		apply(<-calls)
	})
}
