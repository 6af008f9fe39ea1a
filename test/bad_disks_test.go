package test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/effort"
	"github.com/parcelwise/waybill/test/known"
)

// requireMended runs the script of an open bug with settings that choose a case which is fixed. These cases need
// a real file system on a loop device, in a mount namespace of their own, and the scripts set that up.
func requireMended(t *testing.T, script string, settings ...string) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	bugShowed, verdict := known.Run(t, "..", script, append(settings, "WAYBILL="+binary)...)
	require.False(t, bugShowed, verdict)
}

func TestNodeMendsAFolderWithABadSector(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"long-log", "long-log/copies", "catalog", "catalog/etcd"} {
		t.Run(filepath.Base(folder), func(t *testing.T) { requireMended(t, "unreadable-data-folder", "WHERE="+folder) })
	}
}

// The file system ext3 has no fallocate, so the node must write its ballast out.
func TestNodeStartsOnAFullDiskWithoutFallocate(t *testing.T) {
	requireMended(t, "root-takes-the-ballast", "FS=ext3", "AS=0")
}
