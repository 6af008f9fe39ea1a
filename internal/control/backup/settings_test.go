package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

func TestARestoreRefusesAnErasureThatRulesOutTheOldOutcomes(t *testing.T) {
	old, now := cluster.DefaultSettings(), cluster.DefaultSettings()
	old.KeepOutcomes = 720 * time.Hour
	require.NoError(t, new(RestoreConfig).checkSettings(old, now))
	now.ChosenErasure = now.EraseWithin()
	require.ErrorContains(t, new(RestoreConfig).checkSettings(old, now), "erase-within")
	require.NoError(t, (&RestoreConfig{ForgetOutcomes: true}).checkSettings(old, now))
}

func TestARestoreSetsNoErasureThatNobodyChose(t *testing.T) {
	for chosen, want := range map[time.Duration]int{0: 1, 2000 * time.Hour: 2} {
		edits := 0
		r := &restorer{RestoreConfig: RestoreConfig{Say: func(string) {}}}
		r.cluster = nodeThatAnswers(t, func(verb string) any {
			if verb == "config" {
				edits++
			}
			return admin.Whereabouts{Protocol: peer.Protocol, Settings: cluster.DefaultSettings()}
		})
		r.origin.Settings = cluster.DefaultSettings()
		r.origin.Settings.KeepOutcomes, r.origin.Settings.ChosenErasure = 720*time.Hour, chosen
		require.NoError(t, r.restoreOtherSettings(t.Context()))
		require.Equal(t, want, edits)
	}
}
