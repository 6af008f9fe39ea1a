package longlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

const keep = 48 * time.Hour

var errPower = errors.New("the power is off")

// rig is a log, with a model of it and of the store beside it.
type rig struct {
	*require.Assertions
	*Log
	files    *vfs.MemFS
	maxBytes uint64
	usage    func() (vfs.DiskUsage, error)
	// fuse counts the changes left before all fail, unless it is negative. Reads counts all else.
	fuse, reads int
	// compacts makes the log use the compact coding from its next restart on.
	compacts bool
	// fault, if set, may fail any operation.
	fault func(errorfs.Op) error

	// applied has each shard's entries from the index 2 on, and stored its durable state.
	applied [][]Entry
	stored  []Replica
}

func newRig(t testing.TB, shards int) *rig {
	r := &rig{Assertions: require.New(t), files: vfs.NewCrashableMem(), maxBytes: math.MaxUint64, applied: make([][]Entry, shards)}
	for shard := range uint32(shards) {
		r.stored = append(r.stored, Replica{Shard: shard, Applied: Mark{Index: 1, Term: 1}})
	}
	r.restart(false)
	return r
}

func (r *rig) meet(op errorfs.Op) error {
	switch {
	case op.Kind == errorfs.OpFileClose:
	case r.fault != nil:
		return r.fault(op)
	case op.Kind.ReadOrWrite() == errorfs.OpIsRead:
		r.reads++
	case r.fuse == 0:
		return errPower
	default:
		r.fuse--
	}
	return nil
}

func (r *rig) restart(keepUnsynced bool) {
	how := vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(0, 0))}
	if keepUnsynced {
		how.UnsyncedDataPercent = 100
	}
	r.files, r.fuse = r.files.CrashClone(how), -1
	for shard, replica := range r.stored {
		r.applied[shard] = r.applied[shard][:replica.Applied.Index-1]
	}
	var err error
	config := Config{FS: errorfs.Wrap(r.files, errorfs.InjectorFunc(r.meet)), Dir: "/log", MaxBytes: r.maxBytes, Usage: r.usage}
	config.Compress = func() bool { return true }
	r.Log, err = Open(config, len(r.stored), r.stored)
	r.NoError(err)
	r.Advance(0, keep)
	if r.compacts {
		r.UseCompactCoding()
	}
}

func (r *rig) apply(shard uint32, term uint64, size int) {
	index := uint64(len(r.applied[shard]) + 2)
	// The entries of odd shards can be compressed.
	filler := make([]byte, size)
	if shard%2 == 0 {
		_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(filler) // It never fails.
	}
	stored := append(fmt.Appendf([]byte{0}, "<%d.%d.%d>", shard, index, term), filler...)
	r.applied[shard] = append(r.applied[shard], Entry{index, term, stored})
	r.Append(shard, term, pb.EntryNormal, stored[1:])
}

func (r *rig) replica(shard uint32) Replica {
	replica := r.stored[shard]
	if entries := r.applied[shard]; len(entries) > 0 {
		replica.Applied = Mark{Index: entries[len(entries)-1].Index, Term: entries[len(entries)-1].Term}
	}
	return replica
}

// checkpoint calls meanwhile between its beginning and its end.
func (r *rig) checkpoint(meanwhile func()) error {
	finish := r.BeginCheckpoint()
	var stored []Replica
	for shard := range r.stored {
		stored = append(stored, r.replica(uint32(shard)))
	}
	meanwhile()
	err := errors.Join(finish(func(float64) {}), r.meet(errorfs.Op{Kind: errorfs.OpFileSync}))
	if err == nil {
		r.stored = stored
	}
	return err
}

// fill writes volumes a minute apart, each with an entry of every shard.
func (r *rig) fill(volumes, size int) {
	for range volumes {
		r.Advance(time.Minute, keep)
		for shard := range r.stored {
			r.apply(uint32(shard), 1, size)
		}
		r.NoError(r.checkpoint(func() {}))
	}
}

func (r *rig) export(shard uint32) *bytes.Buffer {
	var stream bytes.Buffer
	r.NoError(r.Export(&stream, r.replica(shard).Whole(), math.MaxInt))
	return &stream
}

func (r *rig) copyFrom(other *rig, shard uint32) error {
	of := other.replica(shard)
	staged, err := r.Stage(other.export(shard), of.Whole())
	if err != nil {
		return err
	}
	return r.replace(Replacement{of, staged}, append([]Entry(nil), other.applied[shard]...))
}

func (r *rig) replace(with Replacement, entries []Entry) error {
	return r.Replace([]Replacement{with}, func() error {
		err := r.meet(errorfs.Op{Kind: errorfs.OpFileSync})
		if err == nil {
			r.stored[with.Shard], r.applied[with.Shard] = with.Replica, entries
		}
		return err
	})
}

// missing reads a shard from an index on, checks all that it gets, and returns the indexes that it is told are gone.
func (r *rig) missing(shard uint32, from uint64, maxSize int) (gone []uint64) {
	at, last := Cursor{Shard: shard, Generation: r.stored[shard].Generation, Next: from}, r.replica(shard).Applied.Index
	for at.Next <= last {
		run := r.Read([]Cursor{at}, maxSize)[0]
		r.Equal(last, run.Last)
		if run.Status == Gone {
			r.Greater(run.First, at.Next)
			for at.Follows = 0; at.Next < run.First; at.Next++ {
				gone = append(gone, at.Next)
			}
			continue
		}
		r.Equal(Found, run.Status)
		r.NotEmpty(run.Entries)
		if at.Next > 2 {
			r.Equal(r.applied[shard][at.Next-3].Term, run.Before.Term)
		}
		for _, e := range run.Entries {
			want := r.applied[shard][at.Next-2]
			r.True(e.Index == want.Index && e.Term == want.Term && bytes.Equal(e.Stored, want.Stored), "entry %d of shard %d", at.Next, shard)
			at.Next, at.Follows = at.Next+1, e.Checksum()
		}
	}
	return gone
}

// sizes returns those of all files, by path.
func (r *rig) sizes() (files map[string]int64, sum int64) {
	files = map[string]int64{}
	for _, dir := range []string{"/log/", "/log/copies/"} {
		names, _ := r.files.List(dir)
		for _, name := range names {
			if info, _ := r.files.Stat(dir + name); !info.IsDir() {
				files[dir+name], sum = info.Size(), sum+info.Size()
			}
		}
	}
	return files, sum
}

func (r *rig) flip(path string, offset int64) {
	file, err := r.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	r.NoError(err)
	b := []byte{0}
	_, _ = file.ReadAt(b, offset)
	b[0] ^= 0x10
	_, err = file.WriteAt(b, offset)
	r.NoError(errors.Join(err, file.Sync(), file.Close()))
}
