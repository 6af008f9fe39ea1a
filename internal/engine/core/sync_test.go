package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A write with parts is a chain of commits. Without the gap, each entry just misses a sync, and so waits for two.
func TestSyncsThatCountAsRoomLeaveAGapForWhatTheyLetTheNodeSay(t *testing.T) {
	s := syncs{wanted: true, endedAt: time.Minute, took: 2 * 450 * time.Millisecond}
	at, _ := s.beginsAt()
	require.Equal(t, s.endedAt+syncGap, at)

	s.took = 10 * time.Millisecond
	at, _ = s.beginsAt()
	require.Zero(t, at, "a quick disk rests for nothing")
}
