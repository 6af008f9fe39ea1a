package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

func TestARestoreRefusesAnErasureThatRulesOutTheOldOutcomes(t *testing.T) {
	old, now := cluster.DefaultSettings(), cluster.DefaultSettings()
	old.KeepOutcomes = 720 * time.Hour
	require.NoError(t, new(RestoreConfig).checkSettings(old, now))
	now.ChosenErasure = now.EraseWithin()
	require.ErrorContains(t, new(RestoreConfig).checkSettings(old, now), "erase-within")
	require.NoError(t, (&RestoreConfig{ForgetOutcomes: true}).checkSettings(old, now))
}
