package archive

import (
	"context"
	"path"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

// badInodes has an old file in each folder that can't be deleted.
type badInodes struct{ bucket.Bucket }

func (b badInodes) List(ctx context.Context, folder string) ([]bucket.Item, error) {
	items, err := b.Bucket.List(ctx, folder)
	return append(items, bucket.Item{Name: Timestamp(1), Fault: syscall.EIO}), err
}

func (b badInodes) Delete(ctx context.Context, name string) error {
	if path.Base(name) == Timestamp(1) {
		return syscall.EIO
	}
	return b.Bucket.Delete(ctx, name)
}

func TestABadInodeKeepsNoOtherObject(t *testing.T) {
	to, err := bucket.Open(t.TempDir())
	require.NoError(t, err)
	s := Series{Bucket: badInodes{to}, Cluster: "c", Name: Following}
	_, err = s.Put(t.Context(), 2, []byte("old"))
	require.NoError(t, err)
	require.ErrorIs(t, s.DropBefore(t.Context(), 3), syscall.EIO)
	left, err := to.List(t.Context(), "")
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestFastClocksAgeNoCut(t *testing.T) {
	s := newScribe(t)
	s.image(0, 4, 5, true)
	s.run(0, 5, 10)
	first := s.cut(9)
	s.needs = s.stamp
	s.run(0, 6, 20)
	s.cut(19)
	s.next.Ahead = 1000
	s.run(0, 7, 1030)
	s.cut(1029)
	needs, err := s.Needs(t.Context(), 100)
	require.NoError(t, err)
	require.Equal(t, first.Needs, needs)
}
