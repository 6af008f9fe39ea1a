//go:build unix

package store

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

var (
	agedSegment = flag.Int("aged.segment", defaultSizes.segment, "the weight of a segment; below 1 MiB the files are kept in memory")
	agedShards  = flag.Int("aged.shards", benchShards, "the number of shards")
	agedScans   = flag.Int("aged.scans", 10, "the events that a parcel gets, or 0 for one bare write")
	agedLives   = flag.Float64("aged.lives", 1, "how often all parcels are replaced before measuring, and again while measuring")
)

// BenchmarkAged keeps b.N parcels in a store. The oldest is erased as each new one arrives, and scans go to the newest quarter.
// A small segment stands in for a large store, as the merges depend only on how many segments that has.
//
//	go test ./internal/storage/store -run '^$' -bench Aged -benchtime 1000000x -aged.segment 500000
func BenchmarkAged(b *testing.B) {
	if b.N < 1000 {
		return
	}
	disk := &countingFS{FS: vfs.Default}
	if *agedSegment < 1<<20 {
		disk.FS = vfs.NewMem()
	}
	config := stepwise(Config{FS: disk, Dir: b.TempDir(), FilterMemory: 4 << 30, sizes: sizesFor(2 * int64(*agedSegment))})
	config.Simulation.FanIn, config.sizes.glance, config.sizes.minSegment = 1<<30, 1<<40, *agedSegment>>10
	s, _ := mustOpen(b, config)
	load := &agedLoad{b: b, store: s, random: rand.New(rand.NewPCG(1, 2))}
	turnover := int(*agedLives * float64(b.N))
	load.run(b.N + turnover)

	load.writes, load.cpu, load.heaviest = 0, 0, 0
	written := disk.written.Load()
	load.run(turnover)
	all, writes := s.view.all(), float64(load.writes)
	b.ReportMetric(float64(load.cpu)/writes, "cpu-ns/write")
	b.ReportMetric(float64(disk.written.Load()-written)/writes, "written-B/write")
	b.ReportMetric(float64(fileSize(all...))/float64(b.N), "disk-B/key")
	b.ReportMetric(float64(s.tables.Memory().Needed)/float64(b.N), "memory-B/key")
	b.ReportMetric(float64(len(all)), "segments")
	b.ReportMetric(float64(totalWeight(all) / *agedSegment), "store/segment")
	b.ReportMetric(float64(load.heaviest)/float64(*agedSegment), "largest-merge/segment")
	b.ReportMetric(0, "ns/op")

	require.NoError(b, s.Close())
	began := time.Now()
	load.store, _ = mustOpen(b, config)
	defer load.store.Close()
	b.ReportMetric(time.Since(began).Seconds()*1e3, "open-ms")
	load.read()
}

type agedLoad struct {
	b      *testing.B
	store  *Store
	random *rand.Rand
	// lengths has the length of each parcel's history.
	lengths []uint8
	write   entry.Write
	data    []byte

	writes, unsaved, heaviest int
	// cpu is that of checkpoints and merges.
	cpu time.Duration
}

// place gives short keys, so that hundreds of millions fit on a small disk.
func (l *agedLoad) place(parcel int) (shard uint32, key []byte) {
	scattered := uint32(parcel) * 0x9e3779b1
	scattered = (scattered ^ scattered>>15) * 0x85ebca6b
	return uint32(parcel % *agedShards), binary.BigEndian.AppendUint32(append(l.write.Key[:0], 'p'), scattered)
}

func (l *agedLoad) run(parcels int) {
	head, events := []byte(nil), []entry.Event{{Field: []byte("history"), Text: make([]byte, 96)}}
	for range parcels {
		l.lengths = append(l.lengths, 0)
		newest := len(l.lengths) - 1
		if head = fields.AppendExpiry(head[:0], 0, benchEpoch+uint64(newest)); *agedScans == 0 {
			l.apply(newest, head, nil)
		}
		for n, parcel := 0, newest; n < *agedScans; n, parcel = n+1, newest-l.random.IntN(min(newest+1, l.b.N/4)) {
			l.lengths[parcel]++
			events[0].Position = uint64(l.lengths[parcel])
			for at := 0; at < len(events[0].Text); at += 8 {
				binary.LittleEndian.PutUint64(events[0].Text[at:], l.random.Uint64())
			}
			l.apply(parcel, head, events)
		}
		if newest >= l.b.N {
			l.apply(newest-l.b.N, nil, nil)
			l.writes--
		}
	}
}

func (l *agedLoad) apply(parcel int, head []byte, events []entry.Event) {
	shard, key := l.place(parcel)
	l.write.Key, l.write.Head, l.write.Events = key, head, events
	l.data = entry.AppendWrite(entry.AppendTimes(l.data[:0], entry.Times{}), &l.write)
	l.store.Apply(shard, l.data)
	if l.writes, l.unsaved = l.writes+1, l.unsaved+len(l.data)+itemWeight; l.unsaved < *agedSegment {
		return
	}
	began := cpuTime()
	require.NoError(l.b, l.store.BeginCheckpoint(state.Checkpoint{})())
	l.unsaved, l.heaviest = 0, max(l.heaviest, doAllChores(l.b, l.store))
	l.cpu += cpuTime() - began
}

// read checks some parcels, and counts the segments that have each. A history reads a pack in every one.
func (l *agedLoad) read() {
	const samples = 20_000
	having, over := 0, 0
	for range samples {
		parcel := len(l.lengths) - l.b.N + l.random.IntN(l.b.N*9/10)
		shard, key := l.place(parcel)
		head, err := l.store.Head(shard, string(key))
		require.NoError(l.b, err)
		require.NotNil(l.b, head)
		v := l.store.view
		at := point{v.shards[shard].slot, key}
		for _, in := range v.within(span{at, at.next()}) {
			require.NoError(l.b, in.main.Load())
			over++
		}
		having += len(v.mayHave(nil, at))
	}
	l.b.ReportMetric(float64(having)/samples, "segments/history")
	l.b.ReportMetric(float64(over)/samples, "filters/key")
}
