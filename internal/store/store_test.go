package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/entry"
	"github.com/parcelwise/waybill/internal/state"
)

func TestShardSurvivesMoveAndCrash(t *testing.T) {
	write := entry.Write{
		Client: []byte("scanner"), Seq: 7, Completion: entry.Completion{Fingerprint: 1, Answer: []byte("done")},
		Key: []byte("parcel"), Head: []byte("head"),
		Events: []entry.Event{{Field: []byte("history"), Position: 1, Text: []byte("signed")}},
	}
	data := entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &write)
	source, _, err := Open(Config{FS: vfs.NewMem(), Dir: "store"})
	require.NoError(t, err)
	defer source.Close()
	source.Apply(3, data)
	var stream bytes.Buffer
	snapshot := source.Export(3)
	_, err = snapshot.WriteTo(&stream)
	require.NoError(t, err)
	require.NoError(t, snapshot.Close())

	disk := vfs.NewCrashableMem()
	target, checkpoint, err := Open(Config{FS: disk, Dir: "store"})
	require.NoError(t, err)
	require.Zero(t, checkpoint)
	defer target.Close()
	target.Apply(1, data)
	summaries := []state.Summary{{Shard: 1, Data: []byte("one")}, {Shard: 3, KeptFrom: 2, Data: []byte("three")}}
	require.NoError(t, target.BeginCheckpoint(state.Checkpoint{ReplayFrom: 9})())
	staged, err := target.Stage(3, &stream)
	require.NoError(t, err)
	require.NoError(t, target.Replace([]state.Replacement{{Summary: summaries[0]}, {Summary: summaries[1], Data: staged}}))

	after, checkpoint, err := Open(Config{FS: disk.CrashClone(vfs.CrashCloneCfg{}), Dir: "store"})
	require.NoError(t, err)
	defer after.Close()
	require.Equal(t, state.Checkpoint{ReplayFrom: 9, Summaries: summaries}, checkpoint)
	head, err := after.Head(1, "parcel")
	require.NoError(t, err)
	require.Nil(t, head)
	head, err = after.Head(3, "parcel")
	require.NoError(t, err)
	require.Equal(t, write.Head, head)
	events, err := after.Events(3, "parcel", "history", 1, 1)
	require.NoError(t, err)
	require.Equal(t, "signed", events[0].Event)
	for seq, want := range map[uint64]state.Found{6: {Latest: 7}, 7: {Record: &write.Completion}, 8: {Latest: 7}} {
		found, err := after.Find(3, state.Query{Client: "scanner", Seq: seq})
		require.NoError(t, err)
		require.Equal(t, want, found)
	}
}
