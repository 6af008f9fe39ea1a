package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parcelwise/waybill/internal/storage/state"
)

// TestAgreesWithMemory runs random calls on a store and on the model, with
// crashes between any two operations on the disk, also during tidying.
func TestAgreesWithMemory(t *testing.T) { agreeWithMemory(t, false, false, nil) }

func TestAgreesWithMemoryWhileRecordsExpire(t *testing.T) { agreeWithMemory(t, true, false, nil) }

func TestAgreesWithMemoryWhileHistoriesAreTrimmed(t *testing.T) { agreeWithMemory(t, true, true, nil) }

func TestAgreesWithMemoryWhileItIsConverted(t *testing.T) {
	agreeWithMemory(t, true, true, readOldSample(t))
}

// agreeWithMemory runs in format 8, and again with an upgrade to format 9, at the start or after some checkpoints.
func agreeWithMemory(t *testing.T, expiring, dropping bool, old oldSample) {
	t.Parallel()
	t.Run("format 8", func(t *testing.T) { agreeFrom(t, rapid.Just(-1), expiring, dropping, old) })
	t.Run("format 9", func(t *testing.T) { agreeFrom(t, rapid.SampledFrom([]int{0, 0, 2, 10}), expiring, dropping, old) })
}

func agreeFrom(t *testing.T, untilUpgrade *rapid.Generator[int], expiring, dropping bool, old oldSample) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := &machine{writer: newWriter(rapid.Uint64().Draw(t, "seed")), model: state.NewMemory()}
		m.expiring, m.dropping = expiring, dropping
		m.stepwise = rapid.Bool().Draw(t, "stepwise")
		m.untilUpgrade = untilUpgrade.Draw(t, "checkpoints before the upgrade")
		m.roomyHeads = m.untilUpgrade >= 0 && rapid.Bool().Draw(t, "roomy heads")
		disk := newMemDisk()
		if old != nil {
			disk, m.model, m.now = old.disk(t), old.model(t), afterOldSample
		}
		m.start(t, disk)
		defer func() { m.close(t) }()
		t.Repeat(map[string]func(*rapid.T){
			"apply":            m.apply,
			"apply more":       m.apply,
			"read":             m.read,
			"begin checkpoint": m.beginCheckpoint,
			"end checkpoint":   m.endCheckpoint,
			"many checkpoints": m.manyCheckpoints,
			"tidy":             m.tidy,
			"export":           m.export,
			"stage":            m.stage,
			"discard":          m.discard,
			"replace":          m.replace,
			"plan crash":       m.planCrash,
			"crash":            m.crash,
		})
		for shard := range uint32(testShards) {
			require.NoError(t, m.compare(m.store, m.model, shard, m.keptFrom[shard]))
		}
	})
}

type machine struct {
	*writer
	// stepwise keeps the store from tidying unasked, so that calls meet it at every stage of that.
	stepwise bool
	// roomyHeads lets heads carry and inherit many pointers, which tiny packs have no room for.
	roomyHeads bool
	// untilUpgrade counts the checkpoints that are still to be written in format 8. It is negative if all are.
	untilUpgrade int
	disk         *crashingDisk
	store        *Store
	model        *state.Memory
	keptFrom     [testShards]uint64
	// durable has the one or two states that a restart from the next crash may find.
	durable []*state.Memory

	finish   []func() error
	exported *transfer[state.Snapshot]
	staged   *transfer[state.Staged]
}

// A transfer is a shard on its way, in the store and in the model.
type transfer[T any] struct {
	store, model T
	keptFrom     uint64
}

// crashingDisk takes the image that a crash would leave, just before a planned operation.
type crashingDisk struct {
	*memDisk
	mu        sync.Mutex
	countdown int
	config    vfs.CrashCloneCfg
	image     *memDisk
}

func (d *crashingDisk) beforeOp(op errorfs.Op) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && d.image == nil {
		if d.countdown--; d.countdown == 0 {
			d.image = d.CrashClone(d.config)
		}
	}
	return nil
}

func (m *machine) start(t *rapid.T, disk *memDisk) (checkpoint state.Checkpoint) {
	m.disk = &crashingDisk{memDisk: disk}
	config := testConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(m.disk.beforeOp)))
	if m.roomyHeads {
		config.sizes = new(tinySizes)
		config.sizes.pack, config.sizes.widePack = 600, 900
	}
	if m.stepwise {
		config = stepwise(config)
	}
	m.store, checkpoint = mustOpen(t, config)
	m.keptFrom = keptFroms(checkpoint)
	m.noteDurable()
	return checkpoint
}

func (m *machine) noteDurable() {
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	durable, _ := m.model.Crash()
	switch {
	case m.disk.image == nil:
		m.durable = []*state.Memory{durable}
	case len(m.durable) == 1:
		// The crash may have come before or after the commit of the call that has just ended.
		m.durable = append(m.durable, durable)
	}
}

func (m *machine) close(t *rapid.T) {
	if m.exported != nil {
		require.NoError(t, m.exported.store.Close())
	}
	m.finish, m.exported, m.staged = nil, nil, nil
	if s := m.store; s != nil {
		m.store = nil
		require.NoError(t, s.failure.check())
		require.NoError(t, s.Close())
	}
}

func drawShard(t *rapid.T) uint32 { return rapid.Uint32Range(0, testShards-1).Draw(t, "shard") }

func (m *machine) apply(t *rapid.T) {
	m.decide(t, drawShard(t), rapid.IntRange(0, 12).Draw(t, "writes"))
}

// decide makes writes. In all shards but the last it first reads the heads, as an owner does.
func (m *machine) decide(t *rapid.T, shard uint32, writes int) {
	for i := 0; shard < testShards-1 && i < len(testKeys); i++ {
		_, err := m.store.Head(shard, testKeys[i])
		require.NoError(t, err)
	}
	m.write(m.store, m.model, shard, writes)
}

func (m *machine) read(t *rapid.T) {
	shard := drawShard(t)
	require.NoError(t, m.compare(m.store, m.model, shard, m.keptFrom[shard]))
}

func (m *machine) tidy(t *rapid.T) {
	for range rapid.IntRange(1, 12).Draw(t, "chores") {
		_, err := m.store.Tidy()
		require.NoError(t, err)
	}
}

func (m *machine) summary(shard uint32) state.Summary {
	m.now++
	return state.Summary{Shard: shard, KeptFrom: m.keptFrom[shard], Data: fmt.Append(nil, m.now)}
}

func (m *machine) beginCheckpoint(t *rapid.T) {
	m.endCheckpoint(t)
	m.now++
	if m.untilUpgrade == 0 {
		m.formats = format9
	}
	m.untilUpgrade--
	checkpoint := state.Checkpoint{ReplayFrom: m.now, Formats: m.formats}
	for shard := range uint32(testShards) {
		if m.random.IntN(8) == 0 {
			m.keptFrom[shard] = max(m.keptFrom[shard], m.random.Uint64N(m.now/2))
		}
		if m.random.IntN(4) > 0 || m.keptFrom[shard] > 0 {
			checkpoint.Summaries = append(checkpoint.Summaries, m.summary(shard))
		}
	}
	m.finish = []func() error{m.store.BeginCheckpoint(checkpoint), m.model.BeginCheckpoint(checkpoint)}
}

func (m *machine) endCheckpoint(t *rapid.T) {
	if m.finish != nil {
		require.NoError(t, m.finish[0]())
		require.NoError(t, m.finish[1]())
		m.finish = nil
		m.noteDurable()
	}
}

// manyCheckpoints makes enough segments for merges.
func (m *machine) manyCheckpoints(t *rapid.T) {
	for range rapid.IntRange(1, fanIn).Draw(t, "checkpoints") {
		m.decide(t, m.random.Uint32N(testShards), 2)
		m.beginCheckpoint(t)
	}
}

func (m *machine) export(t *rapid.T) {
	if shard := drawShard(t); m.exported == nil {
		m.exported = &transfer[state.Snapshot]{m.store.Export(shard), m.model.Export(shard), m.keptFrom[shard]}
	}
}

func (m *machine) stage(t *rapid.T) {
	m.export(t)
	m.discard(t)
	move := func(snapshot state.Snapshot, to state.Store) state.Staged {
		var stream bytes.Buffer
		n, err := snapshot.WriteTo(&stream)
		require.NoError(t, err)
		require.EqualValues(t, stream.Len(), n)
		require.NoError(t, snapshot.Close())
		stream.WriteString("what follows")
		staged, err := to.Stage(0, &stream)
		require.NoError(t, err)
		require.Equal(t, "what follows", stream.String())
		return staged
	}
	from := m.exported
	m.exported = nil
	m.staged = &transfer[state.Staged]{move(from.store, m.store), move(from.model, m.model), from.keptFrom}
}

func (m *machine) discard(*rapid.T) {
	if m.staged != nil {
		m.staged.store.Discard()
		m.staged = nil
	}
}

// replace gives a shard what is staged, if anything, and may empty another.
func (m *machine) replace(t *rapid.T) {
	if m.staged == nil && rapid.Bool().Draw(t, "with data") {
		m.stage(t)
	}
	m.endCheckpoint(t)
	shard, data := drawShard(t), m.staged
	if m.staged = nil; data == nil {
		data = &transfer[state.Staged]{}
	}
	m.keptFrom[shard] = data.keptFrom
	summary := m.summary(shard)
	var others []state.Replacement
	if other := drawShard(t); other != shard && m.random.IntN(4) == 0 {
		others = append(others, state.Replacement{Summary: m.summary(other)})
	}
	require.NoError(t, m.store.Replace(append(others, state.Replacement{Summary: summary, Data: data.store})))
	require.NoError(t, m.model.Replace(append(others, state.Replacement{Summary: summary, Data: data.model})))
	m.noteDurable()
}

func (m *machine) planCrash(t *rapid.T) {
	countdown := rapid.IntRange(1, 200).Draw(t, "operations")
	unsynced := rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "unsynced percent")
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	m.disk.countdown = countdown
	m.disk.config = vfs.CrashCloneCfg{UnsyncedDataPercent: unsynced, RNG: rand.New(rand.NewPCG(m.random.Uint64(), 0))}
}

// crash restarts from the planned crash if it has come, and otherwise from one now.
func (m *machine) crash(t *rapid.T) {
	m.disk.mu.Lock()
	if m.disk.image == nil {
		m.disk.image = m.disk.CrashClone(m.disk.config)
	}
	m.disk.mu.Unlock()
	m.close(t)

	candidates := m.durable
	checkpoint := m.start(t, m.disk.image)
	for _, candidate := range candidates {
		var want state.Checkpoint
		if m.model, want = candidate.Crash(); reflect.DeepEqual(want, checkpoint) {
			break
		}
	}
	m.noteDurable()
	require.NoError(t, m.compareAll(m.store, checkpoint, m.model))
}
