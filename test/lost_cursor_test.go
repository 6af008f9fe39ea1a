package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/sink"
)

func TestAShareThatHasLostItsCursorIsRefused(t *testing.T) {
	t.Parallel()
	for name, startDestination := range destinations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDestination(t)
			// Each is new, beside changes of its prefix or of its shard.
			for _, prefix := range []string{"ab/", "a_/"} {
				for shard := range uint32(2) {
					page := pageOf(prefix+"k", "next")
					page.Changes[0].Shard = shard + 2
					require.NoError(t, d.mustOpen(t, prefix, shard, 2).Put(t.Context(), page))
				}
			}
			d.removeCursor(sink.NewShare("a_/", 2, 2))
			for _, share := range []sink.Share{sink.NewShare("a_/", 2, 2), sink.NewShare("a_/k", 2, 4), sink.NewShare("a_", 2, 2)} {
				_, err := d.open(t, share.Prefix, share.Part, share.Parts)
				require.ErrorIs(t, err, sink.ErrUnfit)
				require.ErrorContains(t, err, "could come twice")
			}
			require.Equal(t, "next", d.mustOpen(t, "a_/", 1, 2).Cursor())
			require.Empty(t, d.mustOpen(t, "c/", 1, 1).Cursor())
		})
	}
}
