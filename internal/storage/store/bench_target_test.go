//go:build unix

package store

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

var (
	targetFormat     = flag.Int("target.format", int(cluster.NewestFormat), "the format of the checkpoints")
	targetCheckpoint = flag.Float64("target.checkpoint", 0.75, "a checkpoint's weight in segments: 0.75 at 33,000 writes a second")
	targetGrace      = flag.Int("target.grace", 24, "the days that a purge waits: 24 of 30 at the target's size, and 27 below half of it")
	targetWidest     = flag.Int("target.widest", defaultSizes.widestMerge, "how many runs of event files one merge may take")
	targetEarly      = flag.Int("target.early", 0, "erase one parcel in so many early, if this is not 0")
	targetRefill     = flag.Bool("target.refill", false, "replace each shard by its own snapshot just before the measured days")
	targetCached     = flag.Float64("target.cached", 0, "the share of scans whose heads the owner has in memory")
	targetDays       = flag.Int("target.days", 45, "the days that are measured, after 155")
)

const (
	targetWay, targetKept = 5, 120
	targetEvents          = 45
	targetDay             = 86400e6
)

// BenchmarkTarget plays the target's life of a parcel on b.N of them: 45 writes with an event and 15 to counters over
// 5 days, 120 days of rest, and an erasure. Outcomes are kept for 7 days. Sizes are those of the aged load.
// A store of a billion parcels in segments of 128 MB merges as one of 250,000 does in segments of 32 KB.
// It counts the tables' bytes and reads, and no time. journal/event-files.md has results.
//
//	go test ./internal/storage/store -run '^$' -bench 'Target$' -benchtime 31250x -aged.shards 12 -aged.segment 32768
func BenchmarkTarget(b *testing.B) {
	if b.N < 1000 {
		return
	}
	l := &targetLoad{b: b, random: rand.New(rand.NewPCG(1, 2)), perDay: float64(b.N) / (targetWay + targetKept)}
	l.disk.FS, l.costs, l.erased = vfs.NewMem(), map[string]traffic{}, map[int]bool{}
	config := stepwise(Config{FS: &l.disk, Dir: "store", FilterMemory: 4 << 30, sizes: sizesFor(2 * int64(*agedSegment))})
	config.sizes.glance, config.sizes.minSegment = 1<<40, min(*agedSegment>>10, defaultSizes.minSegment)
	config.sizes.widestMerge = *targetWidest
	l.store, _ = mustOpen(b, config)
	defer l.store.Close()
	l.disk.tables = l.store.tables
	for i := range 1500 + 30000 {
		l.clients = append(l.clients, fmt.Appendf(nil, "hub-%d/%012X", i%1000, l.random.Uint64()>>16))
	}
	for day := range 155 + *targetDays {
		if day == 155 {
			if *targetRefill {
				l.refill()
			}
			l.writes, l.costs = 0, map[string]traffic{}
		}
		l.runDay(day)
		if day >= 155 {
			l.sample()
		}
	}
	l.report()
}

type targetLoad struct {
	b       *testing.B
	store   *Store
	disk    tableMeter
	random  *rand.Rand
	perDay  float64
	clients [][]byte
	lengths []uint8
	erased  map[int]bool
	// epochs has that of the start of each day.
	epochs []uint64
	seq    uint64
	write  entry.Write
	data   []byte

	writes, unsaved int
	sizes           []uint64
	// costs are by the kind of work.
	costs map[string]traffic
}

func (l *targetLoad) refill() {
	l.store.sizes.stagePiece = *agedSegment / 32
	for shard := range uint32(*agedShards) {
		require.NoError(l.b, copyShard(l.store, shard, state.Summary{Shard: shard, KeptFrom: l.now() - 7*targetDay}))
	}
	doAllChores(l.b, l.store)
}

func (l *targetLoad) now() uint64 {
	return benchEpoch + uint64(float64(len(l.lengths))/l.perDay*targetDay)
}

func (l *targetLoad) place(parcel int) (shard uint32, key []byte) {
	key = append(l.write.Key[:0], "9do1sj396nf9/parcel/0-"...)
	return uint32(parcel % *agedShards), strconv.AppendUint(key, uint64(uint32(parcel)*0x9e3779b1), 10)
}

func (l *targetLoad) runDay(day int) {
	// A simulated store tells the time by its commits, and takes the purge's grace from FanIn.
	l.epochs, l.store.simulation.FanIn = append(l.epochs, l.store.view.epoch), 1<<30
	if day >= *targetGrace {
		l.store.simulation.FanIn = 2 + int(l.epochs[day]-l.epochs[day-*targetGrace])
	}
	way := int(targetWay * l.perDay)
	for range int(l.perDay) {
		newest := len(l.lengths)
		l.lengths = append(l.lengths, 0)
		for n, parcel := 0, newest; n < targetEvents; n, parcel = n+1, newest-l.random.IntN(min(newest+1, way)) {
			if l.scan(parcel); n%3 == 0 {
				l.count()
			}
		}
		if newest < l.b.N {
			continue
		}
		if l.erase(newest - l.b.N); *targetEarly > 0 && newest%*targetEarly == 0 {
			l.erase(newest - way - l.random.IntN(l.b.N-way))
		}
	}
}

var targetStates = strings.Fields(`labelled picked_up at_origin_depot at_origin_hub in_transit at_destination_hub
	sorted at_delivery_depot out_for_delivery delivered`)

// owns reports whether the store is a shard's owner, which reads a parcel's head before each scan.
func owns(shard uint32) bool { return shard%3 == 0 }

func (l *targetLoad) scan(parcel int) {
	l.lengths[parcel]++
	w, length, state := &l.write, l.lengths[parcel], targetStates[l.lengths[parcel]%10]
	l.identify()
	expiry := w.Seq + targetKept*targetDay
	w.Head = codec.AppendBytes(append(fields.AppendExpiry(w.Head[:0], 0, expiry), "\x02\x05state"...), state)
	w.Head = append(append(w.Head, "\x03\x07history"...), length&127)
	w.Answer = codec.AppendBytes(append(w.Answer[:0], 8, 1, 0x1a, byte(len(state)+2), 0x1a), state)
	w.Answer = binary.AppendUvarint(append(w.Answer, 0x1a, 2, 0x10, length, 0x1a, 9, ' '), expiry)
	w.Answer = binary.LittleEndian.AppendUint64(append(w.Answer, 'q'), l.random.Uint64())
	w.Events = []entry.Event{{Field: []byte("history"), Position: uint64(length), Text: make([]byte, 100)}}
	for at := 0; at+8 <= 100; at += 8 {
		binary.LittleEndian.PutUint64(w.Events[0].Text[at:], l.random.Uint64())
	}
	var shard uint32
	if shard, w.Key = l.place(parcel); owns(shard) && l.random.Float64() >= *targetCached {
		_, err := l.store.Head(shard, string(w.Key))
		require.NoError(l.b, err)
	}
	l.apply(shard)
}

// count writes to a counter. That is hot, so only its completion record matters.
func (l *targetLoad) count() {
	w := &l.write
	l.identify()
	w.Key, w.Head, w.Events, w.Answer = w.Key[:0], w.Head[:0], nil, append(w.Answer[:0], 8, 1, 0x1a, 3, 8, byte(w.Seq), 4)
	l.apply(uint32(l.random.IntN(*agedShards)))
}

func (l *targetLoad) erase(parcel int) {
	shard, key := l.place(parcel)
	l.write, l.erased[parcel] = entry.Write{Key: key}, true
	l.apply(shard)
}

func (l *targetLoad) identify() {
	w := &l.write
	l.seq, l.writes = max(l.seq+1+uint64(l.random.IntN(1000)), l.now()), l.writes+1
	if w.Client = l.clients[l.random.IntN(1500)]; l.random.IntN(100) < 12 {
		w.Client = l.clients[1500+l.random.IntN(30000)]
	}
	w.Seq, w.Fingerprint = l.seq, l.random.Uint64()
}

// apply makes a checkpoint after a fixed number of writes, whatever their sizes, as checkpoints come by the clock.
func (l *targetLoad) apply(shard uint32) {
	l.data = entry.AppendWrite(entry.AppendTimes(l.data[:0], entry.Times{}), &l.write)
	l.store.Apply(shard, l.data)
	const weightOfWrite = 240 // In format 8: 0.75 × (85 of head + 175 of event + 64).
	if l.unsaved += weightOfWrite; float64(l.unsaved) < *targetCheckpoint*float64(*agedSegment) {
		return
	}
	l.unsaved = 0
	c := state.Checkpoint{Formats: cluster.Formats{InUse: cluster.Format(*targetFormat)}}
	for shard := range uint32(*agedShards) {
		c.Summaries = append(c.Summaries, state.Summary{Shard: shard, KeptFrom: l.now() - 7*targetDay})
	}
	l.measure("checkpoints", l.store.BeginCheckpoint(c))
	for {
		chore, err := l.store.takeChore()
		if require.NoError(l.b, err); chore == nil {
			return
		}
		l.measure(kindOf(chore), func() error { return l.store.do(l.b.Context(), chore) })
	}
}

func kindOf(c *chore) string {
	switch {
	case c.marks():
		return "event files: markings"
	case c.level == eventsLevel && (c.purges || c.writesBack):
		return "event files: sweeps"
	case c.level == eventsLevel:
		return "event files: merges"
	case c.level == recordsLevel:
		return "completion records"
	case c.purges:
		return "tree: purges"
	}
	return "tree: merges"
}

func (l *targetLoad) measure(kind string, work func() error) {
	before, sum := l.disk.traffic(), l.costs[kind]
	require.NoError(l.b, work())
	after := l.disk.traffic()
	l.costs[kind] = traffic{sum.times + 1, sum.written + after.written - before.written,
		sum.read + after.read - before.read, sum.reads + after.reads - before.reads, sum.waves + after.waves - before.waves}
}

// sample reads some heads and whole histories, and a snapshot. The reader's kinds begin with "a".
func (l *targetLoad) sample() {
	s := l.store
	l.sizes = append(l.sizes, fileSize(s.view.all()...))
	for age, newest := range map[string]int{"under way": int(targetWay * l.perDay), "of any age": l.b.N} {
		for i := range 149 {
			parcel := len(l.lengths) - 1 - (len(l.sizes)+i*newest/149)%newest
			shard, key := l.place(parcel)
			if l.erased[parcel] {
				continue
			}
			kind := age + ", follower"
			if owns(shard) {
				kind = age + ", owner"
			}
			l.measure("a head "+kind, func() error { _, err := s.Head(shard, string(key)); return err })
			l.measure("a last event "+kind, func() error {
				_, err := reader{s, &l.disk}.Events(shard, string(key), "history", uint64(l.lengths[parcel]), uint64(l.lengths[parcel]))
				return err
			})
			l.measure("a history "+kind, func() error {
				_, err := reader{s, &l.disk}.Events(shard, string(key), "history", 1, uint64(l.lengths[parcel]))
				return err
			})
		}
	}
	l.measure("a snapshot", func() error { _, err := export(s, 0); return err })
}

func (l *targetLoad) report() {
	writes, parcels, written, kept := float64(l.writes), float64(l.b.N), 0.0, 0.0
	for _, kind := range slices.Sorted(maps.Keys(l.costs)) {
		if c := l.costs[kind]; strings.HasPrefix(kind, "a ") {
			fmt.Printf("%-34s %9.2f reads, of %d bytes in all", kind, float64(c.reads)/float64(c.times), c.read/c.times)
			if c.waves > 0 {
				fmt.Printf(", in %.2f waves", float64(c.waves)/float64(c.times))
			}
			fmt.Println()
		} else {
			written += float64(c.written) / writes
			fmt.Printf("%-34s %9.1f bytes written a write, %6.1f read\n", kind, float64(c.written)/writes, float64(c.read)/writes)
		}
	}
	for _, size := range l.sizes {
		kept += float64(size) / float64(len(l.sizes))
	}
	l.b.ReportMetric(written, "B/write")
	l.b.ReportMetric(kept/parcels, "B/parcel")
	l.b.ReportMetric(float64(slices.Max(l.sizes))/parcels, "most-B/parcel")
	l.b.ReportMetric(float64(len(l.store.view.all())), "segments")
	l.b.ReportMetric(float64(len(l.store.view.files.runs())), "runs")
}

type traffic struct{ times, written, read, reads, waves int64 }

// A tableMeter counts the traffic of tables. It leaves the manifest out, which small segments would exaggerate.
type tableMeter struct {
	vfs.FS
	written, read, reads, waves atomic.Int64
	tables                      *table.Set
}

// Read implements table.Reader. The packs of one call are fetched side by side, and so make one wave.
func (m *tableMeter) Read(places []table.Place, visit func(i int, last, pack []byte) error) error {
	m.waves.Add(1)
	return m.tables.Read(places, visit)
}

func (m *tableMeter) traffic() traffic {
	return traffic{written: m.written.Load(), read: m.read.Load(), reads: m.reads.Load(), waves: m.waves.Load()}
}

type meteredTable struct {
	vfs.File
	meter *tableMeter
}

func (m *tableMeter) wrap(path string, file vfs.File) vfs.File {
	if _, ok := table.ParseName(m.PathBase(path)); ok && file != nil {
		return meteredTable{file, m}
	}
	return file
}

func (m *tableMeter) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(path, category)
	return m.wrap(path, file), err
}

func (m *tableMeter) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(path, options...)
	return m.wrap(path, file), err
}

func (m *tableMeter) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.OpenReadWrite(path, category, options...)
	return m.wrap(path, file), err
}

// OpenDir skips the syncs of folders, which in memory take as long as there are files.
func (m *tableMeter) OpenDir(path string) (vfs.File, error) {
	dir, err := m.FS.OpenDir(path)
	return unsyncedDir{dir}, err
}

type unsyncedDir struct{ vfs.File }

func (unsyncedDir) Sync() error { return nil }

func (f meteredTable) Write(p []byte) (int, error) {
	f.meter.written.Add(int64(len(p)))
	return f.File.Write(p)
}

func (f meteredTable) WriteAt(p []byte, offset int64) (int, error) {
	f.meter.written.Add(int64(len(p)))
	return f.File.WriteAt(p, offset)
}

func (f meteredTable) ReadAt(p []byte, offset int64) (int, error) {
	f.meter.read.Add(int64(len(p)))
	f.meter.reads.Add(1)
	return f.File.ReadAt(p, offset)
}
