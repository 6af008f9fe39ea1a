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

func TestAFixedDelayIgnoresTheLoad(t *testing.T) {
	p := Pacer{Fixed: 9 * time.Millisecond}
	p.observe(use{})
	idle := p.Pacing()
	require.Equal(t, p.Fixed, idle.Delay)
	require.Positive(t, idle.Round)
	p.observe(use{cores: 4, share: 1})
	require.Equal(t, idle, p.Pacing())
}

func TestOneCoreWaitsForRoundsRatherThanForClients(t *testing.T) {
	require.Equal(t, pacingFor(2, 0), pacingFor(1, 0))
	one, two := pacingFor(1, 1), pacingFor(2, 1)
	require.Greater(t, one.Round, two.Round)
	require.Less(t, one.Delay+3*one.Round, two.Delay+3*two.Round)
}

// afterABurst plays ten minutes of a load that takes one share in haste and another in thrift.
func afterABurst(inHaste, inThrift float64) (waiting, delayed time.Duration) {
	var p Pacer
	p.observe(use{cores: 4, share: 1})
	for range 10 * time.Minute / period {
		share := inHaste
		if p.Pacing().Round > 0 {
			share, waiting = inThrift, waiting+period
		}
		if p.Pacing().Delay > time.Millisecond {
			delayed += period
		}
		p.observe(use{cores: 4 * share, share: share})
	}
	return waiting, delayed
}

func TestABurstDoesNotLeaveANodeWaitingForGood(t *testing.T) {
	waiting, _ := afterABurst(0.55, 0.3)
	require.Less(t, waiting, 5*time.Second)
}

func TestHasteThatHasNoRoomIsSeldomTried(t *testing.T) {
	waiting, delayed := afterABurst(0.85, 0.35)
	require.Greater(t, waiting, 10*time.Minute-4*time.Second)
	require.Less(t, delayed, 6*time.Second, "only the burst has raised the delay")
	waiting, _ = afterABurst(0.95, 0.5)
	require.Equal(t, 10*time.Minute, waiting)
}

func TestWritesThatWaitForReadsWaitLessForCompany(t *testing.T) {
	warm, cold := Pacer{Cold: func() float64 { return 0 }}, Pacer{Cold: func() float64 { return 1 }}
	for range 100 {
		warm.observe(use{cores: 4, share: 0.95})
		cold.observe(use{cores: 4, share: 0.95})
	}
	require.Positive(t, warm.Pacing().Delay)
	require.Equal(t, Pacing{Delay: warm.Pacing().Delay / 2, Round: warm.Pacing().Round}, cold.Pacing())
}
