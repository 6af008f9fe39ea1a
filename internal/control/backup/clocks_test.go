package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARestoreWaitsForATimeThatWasAheadOfItsClocks(t *testing.T) {
	now := time.UnixMicro(1_800_000_000_000_000)
	for _, test := range []struct{ cut, ahead, want time.Duration }{
		{-time.Minute, 0, 0},
		{9 * time.Minute, 10 * time.Minute, 10 * time.Minute},
		{-time.Minute, 10 * time.Minute, 10 * time.Minute},
		{23 * time.Hour, 24 * time.Hour, 24 * time.Hour},
		{-time.Minute, 24 * time.Hour, maxOldAhead},
	} {
		r := restorer{lastCut: uint64(now.Add(test.cut).UnixMicro()), wasAhead: test.ahead}
		require.Equal(t, test.want, r.oldTime(now).Sub(now))
	}
}
