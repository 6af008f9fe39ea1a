package member

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

func TestJoinerWithATermButNoEntryIsGivenUp(t *testing.T) {
	spec := Spec{Dir: t.TempDir(), MarkFile: filepath.Join(t.TempDir(), "mark")}
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(spec.Dir), nil)
	require.NoError(t, err)
	require.NoError(t, log.Save(&raftpb.HardState{Term: new(uint64(2))}, nil))
	require.NoError(t, log.Close())
	require.NoError(t, os.MkdirAll(datadir.ToSnapDir(spec.Dir), 0o700))
	db, err := bolt.Open(datadir.ToBackendFileName(spec.Dir), 0o600, nil)
	require.NoError(t, err)
	require.NoError(t, db.Close())

	require.ErrorAs(t, checkFiles(spec), new(damage))

	spec.Founding = true
	require.NoError(t, checkFiles(spec), "a founder's vote may be needed")
}

// etcd maps its database with MAP_POPULATE, and a tmpfs gives blocks to the hole at its end.
func TestAStartLeavesNoHoleInTheDatabase(t *testing.T) {
	spec := Spec{Dir: t.TempDir(), MarkFile: filepath.Join(t.TempDir(), "mark"), Founding: true}
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(spec.Dir), nil)
	require.NoError(t, err)
	require.NoError(t, log.Save(&raftpb.HardState{Term: new(uint64(2))}, nil))
	require.NoError(t, log.Close())
	require.NoError(t, os.MkdirAll(datadir.ToSnapDir(spec.Dir), 0o700))
	path := datadir.ToBackendFileName(spec.Dir)
	for starts, name := range []string{"first", "second", "third"} {
		db, err := bolt.Open(path, 0o600, &bolt.Options{InitialMmapSize: 1 << 30})
		require.NoError(t, err)
		require.NoError(t, db.Update(func(tx *bolt.Tx) error {
			_, err := tx.CreateBucket([]byte(name))
			found := 0
			require.NoError(t, tx.ForEach(func([]byte, *bolt.Bucket) error { found++; return nil }))
			require.Equal(t, starts+1, found)
			return err
		}))
		require.NoError(t, db.Close())
		require.NoError(t, checkFiles(spec))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Less(t, info.Size(), int64(1<<20))
	}
}
