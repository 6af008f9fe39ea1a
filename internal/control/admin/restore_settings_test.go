package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

func TestARestoreSetsNoErasureThatNobodyChose(t *testing.T) {
	for chosen, changes := range map[time.Duration]int{0: 1, 2000 * time.Hour: 2} {
		o, m := Origin{Settings: cluster.DefaultSettings()}, cluster.Map{Settings: cluster.DefaultSettings()}
		o.Settings.KeepOutcomes, o.Settings.ChosenErasure = 720*time.Hour, chosen
		require.Len(t, o.configure(&m, func(string) bool { return true }).Notes, changes)
		require.Equal(t, o.Settings, m.Settings)
	}
}
