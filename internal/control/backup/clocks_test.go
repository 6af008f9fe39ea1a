package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
)

func TestARestoreAsksHowFarTheTimeWasAheadUnlessTheBackupTells(t *testing.T) {
	const asks, day = -1, 24 * time.Hour
	now := time.UnixMicro(1_800_000_000_000_000)
	for _, test := range []struct{ cut, ahead, want time.Duration }{
		{-time.Minute, 0, 0},
		{9 * time.Minute, 10 * time.Minute, 10 * time.Minute},
		{-time.Minute, 10 * time.Minute, 10 * time.Minute},
		{23 * time.Hour, day, day},
		{-time.Minute, day, asks},
		{2 * time.Hour, 2 * time.Hour, 2 * time.Hour},
		{time.Hour, 3 * time.Hour, asks},
		{time.Minute, 0, asks},
		{time.Hour, time.Minute, asks},
	} {
		r := restorer{lastCut: uint64(now.Add(test.cut).UnixMicro()), wasAhead: test.ahead}
		if err := r.settleAhead(now, now.Add(test.cut)); test.want == asks {
			require.ErrorContains(t, err, "--was-ahead")
		} else {
			require.NoError(t, err)
			require.Equal(t, test.want, r.wasAhead)
		}

		r.WasAhead = new(2 * day)
		require.NoError(t, r.settleAhead(now, now))
		require.Equal(t, 2*day, r.wasAhead)
	}
}

func TestARestoreToBeforeFastClocksDoesNotWaitForWeeks(t *testing.T) {
	const month = 720 * time.Hour
	now := time.UnixMicro(1_800_000_000_000_000)
	r := restorer{lastCut: uint64(now.Add(month).UnixMicro()), wasAhead: month}
	require.ErrorContains(t, r.settleAhead(now, now.Add(-time.Hour)), "give --was-ahead 0s")
	r.WasAhead = new(time.Duration)
	require.NoError(t, r.settleAhead(now, now.Add(-time.Hour)))
	require.Zero(t, r.wasAhead)
}

// Clients may come all the same, as when a proxy answers at the address of a lost cluster.
func TestARestoreBesideTheOldClusterWaitsForItsTimeToo(t *testing.T) {
	now := time.UnixMicro(1_800_000_000_000_000)
	r := restorer{RestoreConfig: RestoreConfig{Replaces: false}, lastCut: uint64(now.UnixMicro()), wasAhead: time.Minute}
	require.NoError(t, r.settleAhead(now, now))
	require.Equal(t, time.Minute, r.wasAhead)
	require.ErrorContains(t, r.settleAhead(now.Add(-time.Hour), now), "the clocks have gone back")
}

func TestTheDestinationsClockShowsThatAllOthersWentBack(t *testing.T) {
	now := time.UnixMicro(1_800_000_000_000_000)
	cut := now.Add(-time.Minute)
	r := restorer{lastCut: uint64(cut.UnixMicro()), cutAge: time.Minute + time.Second}
	require.NoError(t, r.settleAhead(now, cut))
	r.cutAge = time.Minute + 15*time.Second
	require.ErrorContains(t, r.settleAhead(now, cut), "gone back by 15s")
}

func TestABackupNotesThatAllNodesAreAheadOfItsOwnClock(t *testing.T) {
	now := time.UnixMicro(1_800_000_000_000_000)
	view := &admin.Whereabouts{Now: uint64(now.UnixMicro())}
	require.Zero(t, aheadOfClocks(view, now.Add(-time.Second)))
	require.EqualValues(t, 60e6, aheadOfClocks(view, now.Add(-time.Minute)))
	view.Ahead = 90e6
	require.EqualValues(t, 90e6, aheadOfClocks(view, now.Add(-time.Minute)))
}
