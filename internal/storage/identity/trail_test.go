package identity_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/identity"
)

// A copy's run gave its word, and was idle by its own account. The peer that went on by that word then met the copy's next run.
func TestRunThatAPeerReliedOnStillCountsAfterTheNext(t *testing.T) {
	gaveItsWord, next := run{8, 100, false, false}, run{9, 120, false, false}
	first := disk(t, gaveItsWord)
	relied := append(first.Trail(), first.Mark(0))
	seen, original := seenAt(disk(t, gaveItsWord, next), 130), disk(t)
	require.Equal(t, identity.Unsure, original.Judge(seen))
	seen.Trail = seen.Trail.WithPartsIn(relied)
	require.Equal(t, identity.Forked, original.Judge(seen))
}
