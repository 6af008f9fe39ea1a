package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetainedLogIsBoundedByBytesAndByEntries(t *testing.T) {
	const retainedBytes = 1000
	c := &Core{config: Config{RetainedEntries: 50}}
	end := uint64(0)
	// checkpoint follows 100 bytes of log, and returns how many bytes are kept.
	checkpoint := func(entries uint64) uint64 {
		jobs := &c.storeJobs
		end, jobs.entriesApplied = end+100, jobs.entriesApplied+entries
		jobs.milestones = append(jobs.milestones, milestone{end, jobs.entriesApplied})
		return end - c.retainFrom(end-min(end, retainedBytes))
	}
	for n := range uint64(30) {
		require.Equal(t, min(100*(n+1), retainedBytes), checkpoint(1))
	}
	require.LessOrEqual(t, len(c.storeJobs.milestones), 11)
	for range 5 {
		checkpoint(20)
	}
	require.EqualValues(t, 200, checkpoint(20))
	require.EqualValues(t, 300, checkpoint(1), "what was dropped stays dropped")
}
