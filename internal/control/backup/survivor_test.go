package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/shard"
)

// The survivor has applied entry 5, and has a write in each of the entries 6 and 7. The next term began at entry 7.
func TestARecoveryNeitherListsNorKeepsOverwrittenWrites(t *testing.T) {
	writes := []shard.UnsureWrite{{Index: 6, Time: 60}, {Index: 7, Time: 70}}
	last := raftlog.EntryID{Term: 3, Index: 7}
	replicas := []shard.Remains{{Applied: 5, AppliedTime: 50, Last: last, Time: 70, Unsure: writes}}
	witnessed := shard.TermStarts{{Term: 4, Index: 7}}

	var unwitnessed, kept, dropped Loss
	unwitnessed.reviveFrom(replicas, 0, nil, Keep)
	kept.reviveFrom(replicas, 0, witnessed, Keep)
	dropped.reviveFrom(replicas, 0, witnessed, Drop)
	require.Equal(t, Loss{Time: 70, MissingFrom: 50, Unsure: writes, committed: 5, kept: shard.WholeLog}, unwitnessed)
	require.Equal(t, Loss{Time: 60, MissingFrom: 50, Unsure: writes[:1], Overwritten: 1, committed: 5, kept: 6}, kept)
	require.Equal(t, Loss{Time: 50, MissingFrom: 50, Unsure: writes[:1], Overwritten: 1, committed: 5, kept: 5}, dropped)

	// If the witness forgets before the shard is revived, the operator has not been shown the second write.
	require.True(t, consentTo([]Loss{kept}, Keep).covers(kept))
	require.False(t, consentTo([]Loss{kept}, Keep).covers(unwitnessed))
}

// A paused owner has woken at the time 900, and logged entry 7. Its successor had acknowledged other writes since the time 60.
func TestARecoveryNamesTheTimeOfAnEntryThatCommitted(t *testing.T) {
	woken := shard.Remains{
		Applied: 5, AppliedTime: 50, Led: raftlog.EntryID{Term: 3, Index: 6}, Last: raftlog.EntryID{Term: 3, Index: 7}, Time: 900,
		Unsure: []shard.UnsureWrite{{Index: 6, Time: 60}, {Index: 7, Time: 900}},
	}
	for _, inDoubt := range []InDoubt{Keep, Drop} {
		var loss Loss
		loss.reviveFrom([]shard.Remains{woken}, 0, nil, inDoubt)
		require.EqualValues(t, 60, loss.MissingFrom)
	}
}
