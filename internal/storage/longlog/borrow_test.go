package longlog

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/compact"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

func scanOf(index uint64, text []byte) []byte {
	w := entry.Write{Client: fmt.Append(nil, "a-scanner-of-the-depot-", index/2%2000), Seq: index, Key: fmt.Append(nil, "parcel/", index)}
	w.Head, w.Events = []byte("\x02\x01s\x0ain_transit"), []entry.Event{{Field: []byte("history"), Position: 1, Text: text}}
	return entry.AppendWrite(entry.AppendTimes([]byte{0}, entry.Times{Time: index, Horizon: index, KeptFrom: index}), &w)
}

// fillWithLoans writes a volume in which each shard has so many coded scans, with a dictionary for each of two lanes.
// It plays a store that lends all texts but every tenth, from a file that has them in another order, and then deletes that file.
func (r *rig) fillWithLoans(count, textSize int) {
	r.Advance(time.Minute, keep)
	var encoders [2]compact.Encoder
	encoders[0].Reset()
	encoders[1].Reset()
	var file []byte
	loans := make([]state.Loan, len(r.stored))
	for shard := range uint32(len(loans)) {
		loan, encoder := &loans[shard], &encoders[shard%2]
		for i := range count {
			index, text := uint64(len(r.applied[shard])+2), make([]byte, textSize)
			_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8), byte(shard)}).Read(text) // It never fails.
			stored := scanOf(index, text)
			r.applied[shard] = append(r.applied[shard], Entry{index, 1, stored})
			if r.AppendCoded(shard, 1, encoder.Encode(nil, stored), encoder.Dictionary()); i%10 != 9 {
				loan.Texts = append(loan.Texts, state.Text{Bytes: text})
			}
		}
		for i := range slices.Backward(loan.Texts) {
			loan.Texts[i].Offset, file = int64(len(file)), append(file, loan.Texts[i].Bytes...)
		}
		loan.Shard, loan.Path, loan.Size = shard, "/events", int64(len(file))
		r.Empty(r.missing(shard, uint64(len(r.applied[shard])+2-count), 1000), "from the tape")
	}
	events, err := r.files.Create("/events", vfs.WriteCategoryUnspecified)
	r.NoError(err)
	_, err = events.Write(file)
	r.NoError(errors.Join(err, events.Sync(), events.Close()))
	r.NoError(r.checkpoint(func() {
		for _, loan := range slices.Backward(loans) {
			r.Borrow(loan)
		}
	}))
	r.NoError(r.files.Remove("/events"))
}

func (r *rig) paths() []string {
	files, _ := r.sizes()
	return slices.Sorted(maps.Keys(files))
}

func TestBorrowedTextsAreReadBackAndCopiedButNotWritten(t *testing.T) {
	r, other := newCompactRig(t, 3), newCompactRig(t, 3)
	for range 2 {
		r.fillWithLoans(1000, 100) // A shard has several blocks.
	}
	r.restart(false)
	for shard := range uint32(3) {
		r.Empty(r.missing(shard, 2, 1))
		r.Empty(r.missing(shard, 777, math.MaxInt))
	}
	files, sum := r.sizes()
	r.Less(files["/log/0-2.vol"], int64(3*1000*50))
	r.EqualValues(sum-files["/log/manifest"], r.Stats().Bytes)
	other.NoError(other.copyFrom(r, 1))
	other.restart(false)
	other.Empty(other.missing(1, 2, 1))
}

func TestTextsLeaveWithTheirVolume(t *testing.T) {
	r := newCompactRig(t, 1)
	for range 3 {
		r.fillWithLoans(1000, 100)
	}
	r.Advance(keep-2*time.Minute, keep)
	r.NoError(r.Trim())
	r.Equal([]string{"/log/0-2.texts", "/log/0-2.vol", "/log/0-3.texts", "/log/0-3.vol", "/log/manifest"}, r.paths())
	r.Equal([]string{"/log/0-3.texts", "/log/0-3.vol", "/log/manifest"}, slices.Sorted(maps.Keys(r.giveWayByAByte())))
	r.NoError(r.files.Remove("/log/manifest"))
	r.Empty(r.giveWayByAByte())
}

func TestAFileThatSparesLittleIsNotKept(t *testing.T) {
	r := newCompactRig(t, 1)
	for _, each := range []struct{ count, textSize int }{{10, 100}, {5000, 100}, {5000, 4}, {5000, 100}, {5000, 100}} {
		r.fillWithLoans(each.count, each.textSize)
	}
	kept := slices.DeleteFunc(r.paths(), func(path string) bool { return !strings.HasSuffix(path, ".texts") })
	r.Equal([]string{"/log/0-2.texts", "/log/0-5.texts"}, kept, "the fourth goes by the loans of the third")
	r.restart(false)
	r.Empty(r.missing(0, 2, 1))
}

func TestTextsAreCopiedWhereThereAreNoHardLinks(t *testing.T) {
	r := newCompactRig(t, 1)
	r.config.BorrowAlways = true
	r.fault = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink {
			return syscall.EPERM
		}
		return nil
	}
	r.fillWithLoans(10, 100)
	r.restart(false)
	r.Contains(r.paths(), "/log/0-1.texts")
	r.Empty(r.missing(0, 2, 1))
}

func TestDamageToBorrowedTextsIsAGapAndIsMended(t *testing.T) {
	const path = "/log/0-2.texts"
	for name, harm := range map[string]func(r *rig) (shardsHurt int){
		"flipped": func(r *rig) int { r.flip(path, 5); return 1 },
		"deleted": func(r *rig) int { r.NoError(r.files.Remove(path)); return 3 },
		"emptied": func(r *rig) int {
			file, err := r.files.Create(path, vfs.WriteCategoryUnspecified)
			r.NoError(errors.Join(err, file.Close()))
			return 3
		},
	} {
		r, sound := newCompactRig(t, 3), newCompactRig(t, 3)
		r.config.BorrowAlways = true
		for range 4 {
			r.fillWithLoans(3, 100)
			sound.fillWithLoans(3, 100)
		}
		hurt := harm(r)
		r.Equal([]uint64{5, 6, 7}, r.missing(0, 2, 100), name)
		gaps := r.TakeGaps()
		r.Len(gaps, hurt, name)
		for _, gap := range gaps {
			var piece bytes.Buffer
			r.NoError(sound.Export(&piece, gap, math.MaxInt))
			_, err := r.Mend(gap, &piece)
			r.NoError(err)
		}
		for shard := range uint32(3) {
			r.Empty(r.missing(shard, 2, 100), name)
		}
	}
}

func TestAnErrorInTextsThatPassesIsNoGap(t *testing.T) {
	for errno, kind := range map[syscall.Errno]errorfs.OpKind{syscall.EMFILE: errorfs.OpOpen, syscall.EIO: errorfs.OpFileReadAt} {
		r := newCompactRig(t, 1)
		r.config.BorrowAlways = true
		r.fillWithLoans(3, 100)
		r.restart(false)
		r.fault = func(op errorfs.Op) error {
			if op.Kind == kind && strings.HasSuffix(op.Path, ".texts") {
				return errno
			}
			return nil
		}
		r.Equal(Elsewhere, r.Read([]Cursor{{Next: 2}}, 100)[0].Status)
		r.Empty(r.TakeGaps())
	}
}

func TestReadersRunBesideADictionaryThatGrows(t *testing.T) {
	const last = 5000
	l, err := Open(Config{FS: vfs.NewMem(), Dir: "/log", MaxBytes: math.MaxUint64}, 1, []Replica{{Applied: Mark{Index: 1}}})
	require.NoError(t, err)
	var reader, job sync.WaitGroup
	reader.Go(func() {
		for at := (Cursor{Next: 2}); at.Next <= last && !t.Failed(); {
			run := l.Read([]Cursor{at}, 100)[0]
			if run.Status != Found {
				t.Errorf("%+v gives %+v", at, run)
			}
			for _, e := range run.Entries {
				if !bytes.Equal(e.Stored, scanOf(at.Next, nil)) {
					t.Errorf("entry %d is %q", at.Next, e.Stored)
				}
				at.Next, at.Follows = at.Next+1, e.Checksum()
			}
		}
	})
	var encoder compact.Encoder
	encoder.Reset()
	for index := uint64(2); index <= last; index++ {
		if l.AppendCoded(0, 1, encoder.Encode(nil, scanOf(index, nil)), encoder.Dictionary()); index%500 == 0 {
			job.Wait()
			require.NoError(t, err)
			encoder.Reset()
			finish := l.BeginCheckpoint()
			job.Go(func() { err = finish(func(float64) {}) })
		}
	}
	job.Wait()
	reader.Wait()
}
