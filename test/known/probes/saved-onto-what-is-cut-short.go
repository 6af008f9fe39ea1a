//go:build ignore

package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownDamageAfterTheLastReading(t *testing.T) {
	s, worker := listedSeries(t)
	file := filepath.Join(s.dir, s.String(), "data", s.parts[0])
	was, err := os.Stat(file)
	require.NoError(t, err)
	require.NoError(t, worker.check(t.Context(), reading.reads))
	s.flipBit("data/" + s.parts[0])
	require.NoError(t, os.Chtimes(file, was.ModTime(), was.ModTime()))
	require.NoError(t, worker.check(t.Context(), os.Getenv("CONTROL") != ""))
	require.True(t, worker.unchecked || worker.damaged != nil, "cuts on a damaged image count as saved")
}
