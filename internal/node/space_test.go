package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fullExt4 has only those blocks left which not even root can use.
type fullExt4 struct{ vfs.FS }

func (fullExt4) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, UsedBytes: 1<<30 - 16<<20}, nil
}

func TestTheFileSystemsOwnReserveIsNoRoom(t *testing.T) {
	require.Zero(t, measureRoom(fullExt4{}, "", 0).Free)
}
