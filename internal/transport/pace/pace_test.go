package pace

import (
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
		return Pacing{Round: pacing.Round.Round(unit), Linger: pacing.Linger.Round(unit), Gather: pacing.Gather.Round(unit)}
	}
	require.Equal(t, pressed, settle(use{cores: 4, share: 0.95}))
	require.Equal(t, relaxed, settle(use{cores: 1, share: 0.2}))
	require.Zero(t, settle(use{cores: 0.1, share: 0.95}), "waiting saves nothing on a node that is nearly idle")

	require.Equal(t, pressed, settle(use{cores: 4, share: 0.95, kernel: 0.3}))
	require.Equal(t, pressedInKernel, settle(use{cores: 0.2, share: 0.75, kernel: 0.7}))
	require.Zero(t, settle(use{cores: 0.2, share: 0.1, kernel: 0.7}), "a machine with room to spare need not wait")
	require.Equal(t, pressed, settle(use{cores: 0.2, share: 1, kernel: 0.3}), "a node that is starved is not idle")
}
