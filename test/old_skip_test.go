package test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

// The sample's clocks were all right, so the skip is put into its manifest.
func TestARestoreAndAnExportKeepWhatAClusterOfFormat4HadPutOff(t *testing.T) {
	const putOff = 100 * time.Hour
	dir, _ := unpackSample(t, 4, backedUp)
	dir = filepath.Join(dir, "backup")
	m := editManifest(t, dir, func(m *archive.Manifest) { m.Lag.Skip.Length = putOff.Microseconds() })

	line, err := exec.Command(binary, "export", "--from", dir, "--prefix", sampleKept).Output()
	require.NoError(t, err)
	var exported reply
	require.NoError(t, json.Unmarshal(line, &exported))
	require.InDelta(t, keptFor+putOff, time.Duration(exported.ExpiresAt-m.Cut)*time.Microsecond, float64(10*time.Minute))

	c := start(t, sampleShape)
	begin(t, nil, "restore", "--from", dir, c.addr()).succeeds()
	n1 := c.Node("n1")
	left := time.Duration(c.record(n1, sampleKept).ExpiresAt-c.now(n1)) * time.Microsecond
	require.InDelta(t, keptFor+putOff, left, float64(10*time.Minute))
	require.NotEmpty(t, c.record(n1, sampleDue).Counters, "it had only seconds left by its own deadline")
}

// editManifest is for a backup with one cut.
func editManifest(t *testing.T, dir string, edit func(*archive.Manifest)) *archive.Manifest {
	from, err := bucket.Open(dir)
	require.NoError(t, err)
	all, err := archive.AllSeries(t.Context(), from, func(line string) { t.Log(line) })
	require.NoError(t, err)
	series := all[0]
	m, err := series.Latest(t.Context())
	require.NoError(t, err)
	cuts, err := series.Cuts(t.Context())
	require.NoError(t, err)
	for _, folder := range []string{"cuts", "saved"} {
		require.NoError(t, os.Remove(filepath.Join(dir, series.String(), folder, cuts[0].Name)))
	}
	edit(m)
	_, err = series.Commit(t.Context(), *m, cuts[0].Needs)
	require.NoError(t, err)
	return m
}
