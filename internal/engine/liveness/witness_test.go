package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

func TestMarksRefuteAnotherNodesDisk(t *testing.T) {
	own := &identity.Identity{Disk: 1}
	require.NoError(t, own.Begin(1, 0))
	table := New(1, own)
	mark := func(disk cluster.DiskID) identity.Mark {
		return identity.Mark{Disk: disk, Boot: identity.Boot{Count: 2, Nonce: 2}}
	}
	table.Restore(Marks{2: {witnessed: sighting{Mark: mark(2)}, former: []sighting{{Mark: mark(3)}}}})
	ran := func(disk cluster.DiskID, nonces ...uint64) *identity.Identity {
		id := &identity.Identity{Disk: disk}
		for _, nonce := range nonces {
			require.NoError(t, id.Begin(nonce, 0))
		}
		return id
	}
	for _, disk := range []cluster.DiskID{2, 3} {
		require.False(t, table.Refutes(ran(disk, 1, 2, 3)))
		require.False(t, table.Refutes(ran(disk)), "1.0.0 does not show its runs")
		require.True(t, table.Refutes(ran(disk, 1)), "an old copy")
		require.True(t, table.Refutes(ran(disk, 1, 9, 3)), "a copy that has run")
	}
	require.False(t, table.Refutes(ran(4, 9)))

	require.False(t, table.Vouches(ran(2, 1, 2)), "the mark of a node that is not watched may be old")
	table.Watch([]cluster.NodeID{2})
	require.True(t, table.Vouches(ran(2, 1, 2, 3)))
	require.True(t, table.Vouches(ran(3, 1, 2)))
	require.False(t, table.Vouches(ran(3, 1, 2, 3)), "a former disk that has started elsewhere")
	require.False(t, table.Vouches(ran(2, 1, 9)), "a copy that has run")
	require.False(t, table.Vouches(ran(4, 9)), "a disk that was never met")
}

func TestMarksOfFormat4CountAsHavingTakenPart(t *testing.T) {
	mark := identity.Mark{Disk: 2, Boot: identity.Boot{Count: 3, Nonce: 4}, Position: 5}
	later := mark
	later.Position++
	marks := Marks{}
	require.NoError(t, marks.Replay(later.Append(append(mark.Append([]byte{2}), 2))))
	require.Equal(t, Marks{2: {witnessed: sighting{Mark: later, trail: identity.Trail{mark}}}}, marks)
}

func TestPeerThatIgnoresUsHasNotAcceptedUs(t *testing.T) {
	id := &identity.Identity{Disk: 1}
	require.NoError(t, id.Begin(1, 0))
	table := New(1, id)
	for node, h := range map[cluster.NodeID]Heartbeat{2: {}, 3: {Witnessed: id.Mark(0), Ack: 1}, 4: {Retired: true}} {
		table.Receive(node, &h, identity.Sound, 2)
		require.Equal(t, node != 2, table.Accepted(node))
	}
}

func TestReplacedDiskAccusesOnlyWhileItSends(t *testing.T) {
	id := &identity.Identity{Disk: 1}
	require.NoError(t, id.Begin(1, 0))
	replaced, present := identity.Mark{Disk: 2}, identity.Mark{Disk: 3}
	for mark, accuser := range map[identity.Mark]cluster.NodeID{replaced: 0, present: 2} {
		table := New(1, id)
		table.Restore(Marks{2: {witnessed: sighting{Mark: present}, former: []sighting{{Mark: replaced}}}})
		table.Receive(2, &Heartbeat{Mark: mark}, identity.Forked, time.Minute)
		table.Advance(time.Minute, Condition{}, Pace{})
		require.EqualValues(t, 2, table.Accuser())
		table.Advance(time.Minute+timeout.Longest, Condition{}, Pace{})
		require.Equal(t, accuser, table.Accuser())
	}
}
