package longlog

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/model/entry"
)

func newCompactRig(t *testing.T, shards int) *rig {
	r := newRig(t, shards)
	r.compacts = true
	r.restart(false)
	return r
}

// fillWithWrites writes a volume in which each shard has so many writes that set a state.
func (r *rig) fillWithWrites(count int, state string) {
	r.Advance(time.Minute, keep)
	for shard := range uint32(len(r.stored)) {
		for range count {
			index := uint64(len(r.applied[shard]) + 2)
			w := entry.Write{Client: fmt.Append(nil, "a-scanner-of-the-depot-", index%3), Seq: index, Key: fmt.Append(nil, "parcel/", index)}
			w.Head = append([]byte{2, 1, 's', byte(len(state))}, state...)
			stored := entry.AppendWrite(entry.AppendTimes([]byte{0}, entry.Times{Time: index, Horizon: index, KeptFrom: index}), &w)
			r.applied[shard] = append(r.applied[shard], Entry{index, 1, stored})
			r.Append(shard, 1, pb.EntryNormal, stored[1:])
		}
	}
	r.NoError(r.checkpoint(func() {}))
}

func (r *rig) contentsOf(path string) []byte {
	file, err := r.files.Open(path)
	r.NoError(err)
	defer file.Close()
	data, err := io.ReadAll(file)
	r.NoError(err)
	return data
}

func TestVolumesOfBothCodingsLieSideBySideAndExportTheSameBytes(t *testing.T) {
	r, plain := newRig(t, 2), newRig(t, 2)
	for volume := range 4 {
		if volume == 2 {
			r.UseCompactCoding()
		}
		// A shard has several blocks.
		r.fillWithWrites(2000, "in_transit")
		plain.fillWithWrites(2000, "in_transit")
	}
	r.restart(false)
	plain.restart(false)
	r.Empty(r.missing(1, 2, 1))
	r.Empty(r.missing(0, 5000, math.MaxInt))
	r.True(bytes.Equal(plain.export(1).Bytes(), r.export(1).Bytes()))
	r.Less(len(r.contentsOf("/log/0-3.vol")), 2*2000*len(r.applied[0][0].Stored)/3)
}

func TestADamagedDictionaryIsAGapInEveryShardAndIsMended(t *testing.T) {
	r, sound := newCompactRig(t, 3), newRig(t, 3)
	for range 4 {
		r.fillWithWrites(5, "in_transit")
		sound.fillWithWrites(5, "in_transit")
	}
	r.flip("/log/0-2.vol", int64(bytes.LastIndex(r.contentsOf("/log/0-2.vol"), []byte("in_transit"))))
	r.Equal([]uint64{7, 8, 9, 10, 11}, r.missing(1, 2, 100))
	r.Positive(r.Stats().Damaged)
	gaps := r.TakeGaps()
	r.ElementsMatch([]Stretch{{0, 0, 7, 11}, {1, 0, 7, 11}, {2, 0, 7, 11}}, gaps)
	for _, gap := range gaps {
		var piece bytes.Buffer
		r.NoError(sound.Export(&piece, gap, math.MaxInt))
		mended, err := r.Mend(gap, &piece)
		r.NoError(err)
		r.True(mended)
	}
	r.restart(false)
	for shard := range uint32(3) {
		r.Empty(r.missing(shard, 2, 100))
	}
}

func TestNoFlippedBitOfACompactVolumeGoesUnnoticed(t *testing.T) {
	r := newCompactRig(t, 2)
	for range 3 {
		r.fillWithWrites(4, "in_transit")
	}
	const path = "/log/0-2.vol"
	for offset := range int64(len(r.contentsOf(path))) {
		r.flip(path, offset)
		r.restart(false)
		first, second := r.missing(0, 2, 1), r.missing(1, 2, math.MaxInt)
		r.Equal(4, max(len(first), len(second)), "at %d", offset)
		r.flip(path, offset)
	}
}

func TestANameLeavesWithTheLastVolumeWhoseEntriesHaveIt(t *testing.T) {
	r := newCompactRig(t, 2)
	holders := func() (paths []string) {
		files, _ := r.sizes()
		for path := range files {
			if bytes.Contains(r.contentsOf(path), []byte("signed by a neighbour")) {
				paths = append(paths, path)
			}
		}
		return paths
	}
	r.fillWithWrites(20, "signed by a neighbour")
	r.Advance(keep/2, keep)
	r.fillWithWrites(20, "in_transit")
	r.Equal([]string{"/log/0-1.vol"}, holders())
	r.Advance(keep/2+time.Minute, keep)
	r.NoError(r.Trim())
	r.Empty(holders())
	r.Empty(r.missing(0, 22, 1))
}
