package node

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/durable"
)

func TestCopiesKeepLittleInTheDisksQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files, size = 40, 256 << 10
		var written atomic.Int64
		taken := make(chan struct{})
		d := newDisk(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch op.Kind {
			case errorfs.OpFileWrite:
				written.Add(size)
			case errorfs.OpFileSyncTo:
				<-taken
			}
			return nil
		})), "")
		write := func(name string, category vfs.DiskWriteCategory) {
			file, err := d.Create(name, category)
			assert.NoError(t, err)
			_, err = file.Write(make([]byte, size))
			assert.NoError(t, err)
			assert.NoError(t, file.Close())
		}
		var copies sync.WaitGroup
		for i := range files {
			copies.Go(func() { write(fmt.Sprint(i), durable.Copies) })
		}
		synctest.Wait()
		require.EqualValues(t, copyWindow, written.Load())
		write("checkpoint", vfs.WriteCategoryUnspecified)

		close(taken)
		copies.Wait()
		require.EqualValues(t, (files+1)*size, written.Load())
	})
}

// Linux tells of a failed write once, so the sync itself succeeds.
func TestACopyThatTheDiskDidNotTakeIsNotSynced(t *testing.T) {
	d := newDisk(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncTo {
			return syscall.EIO
		}
		return nil
	})), "")
	file, err := d.Create("copy", durable.Copies)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, 2*copyWindow))
	require.NoError(t, err)
	require.ErrorIs(t, file.SyncData(), syscall.EIO)
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	require.ErrorIs(t, file.Close(), syscall.EIO)
}
