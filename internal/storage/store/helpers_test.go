package store

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

const (
	testDir    = "store"
	testShards = 3
)

// tinySizes make a few writes fill several packs, tables and pieces.
var tinySizes = sizes{
	pack: 100, widePack: 150, segment: 1 << 10, minSegment: 500, lately: 1 << 10, stagePiece: 2 << 10,
	frame: 500, glance: 1 << 10, decoded: 3, spread: 3, fanIn: 4, runFanIn: 4, patches: 1 << 20,
}

// manyEvents fill several tiny packs.
const manyEvents = 32

// Some names are prefixes of others, and some differ only in length.
var (
	testKeys    = []string{"a", "a\x00", "ab", "b", "parcel/1", "parcel/10", strings.Repeat("k", 512)}
	testFields  = []string{"h", "history", "notes"}
	testClients = []string{"c", "c\x00", "d", "hub-1", "hub-10", "scanner-17"}
)

func TestMain(m *testing.M) {
	if err := flag.Set("rapid.checks", strconv.Itoa(100/thinning)); err != nil {
		panic(err)
	}
	m.Run()
}

type testingT interface {
	require.TestingT
	Helper()
}

// memDisk keeps Link and CrashClone apart. Pebble's MemFS.Link takes a read
// lock twice, and deadlocks with a CrashClone that comes in between.
type memDisk struct {
	*vfs.MemFS
	linking sync.Mutex
}

func newMemDisk() *memDisk { return &memDisk{MemFS: vfs.NewCrashableMem()} }

func (d *memDisk) Link(oldName, newName string) error {
	d.linking.Lock()
	defer d.linking.Unlock()
	return d.MemFS.Link(oldName, newName)
}

func (d *memDisk) CrashClone(config vfs.CrashCloneCfg) *memDisk {
	d.linking.Lock()
	defer d.linking.Unlock()
	return &memDisk{MemFS: d.MemFS.CrashClone(config)}
}

func testConfig(disk vfs.FS) Config {
	return Config{FS: disk, Dir: testDir, Logger: slog.New(slog.DiscardHandler), sizes: &tinySizes}
}

// stepwise leaves all background work to the test.
func stepwise(config Config) Config {
	config.Simulation = &Simulation{FanIn: fanIn, Interleave: func() error { return nil }}
	return config
}

func mustOpen(t testingT, config Config) (*Store, state.Checkpoint) {
	t.Helper()
	s, checkpoint, err := Open(config)
	require.NoError(t, err)
	return s, checkpoint
}

// tidyFully stops the background work, and does all the tidying that is due.
func tidyFully(t testingT, s *Store) {
	t.Helper()
	s.stop()
	s.background.Wait()
	for more := true; more; {
		var err error
		more, err = s.tidy(context.Background())
		require.NoError(t, err)
	}
}

// purgeFully also purges all that is tainted, however lately.
func purgeFully(t testingT, s *Store) {
	t.Helper()
	s.PurgeWithin(0, 0)
	tidyFully(t, s)
}

func export(s state.Store, shard uint32) ([]byte, error) {
	snapshot := s.Export(shard)
	defer snapshot.Close()
	var stream bytes.Buffer
	_, err := snapshot.WriteTo(&stream)
	return stream.Bytes(), err
}

// copyShard replaces one shard with a snapshot of another.
func copyShard(s state.Store, from uint32, to state.Summary) error {
	stream, err := export(s, from)
	if err != nil {
		return err
	}
	staged, err := s.Stage(to.Shard, bytes.NewReader(stream))
	if err != nil {
		return err
	}
	return s.Replace([]state.Replacement{{Summary: to, Data: staged}})
}

// writer makes entries that follow on from what a model holds.
type writer struct {
	random *rand.Rand
	// now is above every seq so far.
	now uint64
	// expiring adds deadlines and erasures.
	expiring bool
	// dropping adds trims and deletions.
	dropping bool
	// formats are those of the checkpoints.
	formats cluster.Formats
}

var format9 = cluster.Formats{Required: cluster.Format9, InUse: cluster.Format9}

func newWriter(seed uint64) *writer { return &writer{random: rand.New(rand.NewPCG(seed, 0)), now: 100} }

func pick[T any](w *writer, list []T) T { return list[w.random.IntN(len(list))] }

// The model's head of a record lists the lengths of its histories.
func lengths(model state.Reader, shard uint32, key string) []uint64 {
	lengths := make([]uint64, len(testFields))
	head, _ := model.Head(shard, key)
	_, _ = fmt.Sscan(fields.Read(head).States["lengths"], &lengths[0], &lengths[1], &lengths[2])
	return lengths
}

// write applies one entry of count writes to s, and the same writes to the model.
func (w *writer) write(s, model state.Store, shard uint32, count int) {
	data := entry.AppendTimes(nil, entry.Times{})
	for range count {
		write := w.next(model, shard)
		model.Apply(shard, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), write))
		data = entry.AppendWrite(data, write)
	}
	s.Apply(shard, data)
	clear(data)
}

func (w *writer) next(model state.Reader, shard uint32) *entry.Write {
	if w.expiring && w.random.IntN(6) == 0 {
		return &entry.Write{Key: []byte(pick(w, testKeys))}
	}
	w.now += 1 + w.random.Uint64N(3)
	write := &entry.Write{Client: []byte(pick(w, testClients)), Seq: w.now}
	if client := string(write.Client); client == "d" || client == "scanner-17" {
		// These clients' clocks run at half speed, so their records come ever later.
		found, _ := model.Find(shard, state.Query{Client: client, Seq: w.now})
		write.Seq = max(w.now/2, found.Latest) + 1
		w.now = max(w.now, write.Seq)
	}
	write.Fingerprint, write.Answer = w.random.Uint64(), fmt.Appendf(nil, "answer %d", w.now)
	if w.random.IntN(8) == 0 {
		return write
	}
	key := pick(w, testKeys)
	lengths := lengths(model, shard, key)
	counts := []int{0, 1, 1, 1, 3, 40}
	if w.expiring {
		// Histories must get long within a short life.
		counts = append(counts, 4*manyEvents)
	}
	for range pick(w, counts) {
		field := w.random.IntN(len(testFields))
		if w.dropping && w.random.IntN(30) == 0 {
			write.Events = w.drop(write.Events, testFields[field], &lengths[field])
			continue
		}
		lengths[field]++
		text := bytes.Repeat(fmt.Appendf(nil, "%d.", w.random.Uint32()), pick(w, []int{0, 1, 1, 5}))
		write.Events = append(write.Events, entry.Event{Field: []byte(testFields[field]), Position: lengths[field], Text: text})
	}
	write.Key, write.Head = []byte(key), w.nextHead(model, shard, key, fmt.Sprintln(lengths[0], lengths[1], lengths[2]))
	return write
}

// drop adds a trim or a deletion to a write's events.
func (w *writer) drop(events []entry.Event, field string, length *uint64) []entry.Event {
	if w.random.IntN(4) > 0 && *length > 0 {
		return append(events, entry.Drop([]byte(field), 2+w.random.Uint64N(*length)))
	}
	*length = 0
	events = slices.DeleteFunc(events, func(e entry.Event) bool { return string(e.Field) == field })
	return append(events, entry.Drop([]byte(field), entry.All))
}

// nextHead returns a whole head or a patch. Either changes one of several counters too, so that old patches matter.
func (w *writer) nextHead(model state.Reader, shard uint32, key, lengths string) []byte {
	head, _ := model.Head(shard, key)
	ops := []*api.Op{
		{Op: &api.Op_Move{Move: &api.Move{Field: "lengths", From: fields.Read(head).States["lengths"], To: lengths}}},
		{Op: &api.Op_Add{Add: &api.Add{Field: fmt.Sprint(w.random.IntN(6)), Amount: int64(w.now)}}},
	}
	// A deadline is a time to live after the time that the evaluator is given.
	deadline := pick(w, []uint64{0, 50, w.now})
	if w.expiring && w.random.IntN(5) >= 2 {
		ops = append(ops, &api.Op{Op: &api.Op_Expire{Expire: &api.Expire{TtlSeconds: uint32(min(deadline, 1))}}})
	}
	effect, _ := new(fields.Evaluator).Evaluate(head, operation.Pack(nil, ops...), &entry.Times{Time: deadline - 1e6}, 0)
	if len(head) > 0 && w.random.IntN(8) > 0 {
		return effect.Patch
	}
	return fields.Under(effect.Patch, head)
}
