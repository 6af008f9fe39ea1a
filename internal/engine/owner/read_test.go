package owner_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReadThatAwaitsConfirmationCountsForItsOwnRecord(t *testing.T) {
	const reads = 100
	r := newRig(t)
	r.settled(r.write(start, 0))
	for range reads {
		r.read()
	}
	inProgress, _ := r.owner.Progress()
	require.Equal(t, reads, inProgress.Work)
	require.Less(t, inProgress.Bytes, reads*3<<10)

	r.settle()
	inProgress, _ = r.owner.Progress()
	require.Zero(t, inProgress)
}
