package pace

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitingFollowsTheShortageOfProcessors(t *testing.T) {
	var p Pacer
	settle := func(u use) Pacing {
		for range 500 {
			p.observe(u)
		}
		pacing := p.Pacing()
		const unit = 10 * time.Microsecond
		return Pacing{Delay: pacing.Delay.Round(unit), Round: pacing.Round.Round(unit)}
	}
	round := shortestRound(runtime.GOMAXPROCS(0))
	pressed := Pacing{Delay: maxDelay, Round: (round * 3 / 2).Round(10 * time.Microsecond)}
	if runtime.GOMAXPROCS(0) == 1 {
		pressed = mostOnOneCore
	}
	require.Equal(t, pressed, settle(use{cores: 4, share: 0.95}))
	require.Equal(t, Pacing{Round: round.Round(10 * time.Microsecond)}, settle(use{cores: 1, share: 0.6}))
	require.Zero(t, settle(use{cores: 1, share: 0.2}))
	require.Zero(t, settle(use{cores: 2, share: 0.5}), "that is what it costs not to wait")
	require.Zero(t, settle(use{cores: 0.1, share: 0.95}), "waiting saves nothing on a node that is nearly idle")
	require.Equal(t, pressed, settle(use{cores: 0.2, share: 1}), "a node that is starved is not idle")
	require.Equal(t, pressed, settle(use{cores: 0.1, share: 1}), "nor is one whose waits have made it cheap")
	require.Zero(t, settle(use{cores: 0.05, share: 1}))
}

func TestOneCoreWaitsForRoundsRatherThanForClients(t *testing.T) {
	require.Equal(t, pacingFor(2, 0), pacingFor(1, 0))
	one, two := pacingFor(1, 1), pacingFor(2, 1)
	require.Greater(t, one.Round, two.Round)
	require.Less(t, one.Delay+3*one.Round, two.Delay+3*two.Round)
}
