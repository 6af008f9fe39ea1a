//go:build unix

package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

const (
	benchShards     = 2000
	benchRate       = 250_000
	benchCheckpoint = 96 << 20
	benchEpoch      = 1_800_000_000_000_000
)

// BenchmarkStandardLoad applies the standard load at up to 250,000 writes a
// second, and then reads. It reports the process's CPU and the bytes written
// over the second half of the writes, less the CPU that making them takes.
//
//	go test ./internal/storage/store -run '^$' -bench StandardLoad -benchtime 30000000x -timeout 1h
func BenchmarkStandardLoad(b *testing.B) {
	if b.N < 1000 {
		return
	}
	disk := &countingFS{FS: vfs.Default}
	s, _, err := Open(Config{FS: disk, Dir: b.TempDir(), CacheSize: 256 << 20})
	require.NoError(b, err)
	defer s.Close()

	start := cpuTime()
	for dry := newStandardLoad(b.N); dry.count < b.N/2; {
		dry.next()
	}
	making := cpuTime() - start

	load := newStandardLoad(b.N)
	load.run(b, s, b.N/2)
	start, written, began := cpuTime(), disk.written.Load(), time.Now()
	peak := watchCores()
	load.run(b, s, b.N)
	b.ReportMetric(peak(), "p99-cores")
	half, stats := float64(b.N/2), s.Stats()
	b.ReportMetric(float64((cpuTime()-start-making).Microseconds())/half, "cpu-µs/write")
	b.ReportMetric(float64(disk.written.Load()-written)/half, "written-B/write")
	b.ReportMetric(half/time.Since(began).Seconds(), "writes/s")
	b.ReportMetric(float64(stats.HeadBytes+stats.EventBytes+stats.RecordBytes)/float64(b.N), "kept-B/write")
	b.ReportMetric(float64(stats.CompactionDebt>>20), "debt-MiB")
	b.ReportMetric(0, "ns/op")
	load.read(b, s)
}

// watchCores samples the process's use of cores every 50 ms, until it is asked for the 99th percentile.
func watchCores() (p99 func() float64) {
	stop, result := make(chan struct{}), make(chan float64)
	go func() {
		var cores []float64
		for {
			at, used := time.Now(), cpuTime()
			select {
			case <-time.After(50 * time.Millisecond):
				cores = append(cores, (cpuTime()-used).Seconds()/time.Since(at).Seconds())
			case <-stop:
				cores = append(cores, 0)
				slices.Sort(cores)
				result <- cores[len(cores)*99/100]
				return
			}
		}
	}()
	return func() float64 {
		close(stop)
		return <-result
	}
}

// standardLoad makes entries of one write each. A parcel's writes are spread over the run.
type standardLoad struct {
	random  *rand.Rand
	count   int
	spread  int
	clients [][]byte
	// lengths has the length of each parcel's history.
	lengths []uint32
	// samples are every thousandth write.
	samples []benchSample

	write entry.Write
	data  []byte
}

type benchSample struct {
	shard uint32
	query state.Query
}

func newStandardLoad(writes int) *standardLoad {
	l := &standardLoad{random: rand.New(rand.NewPCG(1, 2)), spread: writes / 40, lengths: []uint32{0}}
	for i := range 900 {
		l.clients = append(l.clients, fmt.Appendf(nil, "hub-%d", i))
	}
	for i := range 5100 {
		l.clients = append(l.clients, fmt.Appendf(nil, "scanner-%d", i))
	}
	l.write.Events = []entry.Event{{Field: []byte("history"), Text: make([]byte, 100)}}
	return l
}

func parcelKey(buf []byte, parcel int) []byte {
	return fmt.Appendf(buf, "parcel/1Z%012x", uint64(parcel)*0x9e3779b97f4a7c15>>16)
}

func (l *standardLoad) next() (shard uint32, data []byte) {
	w := &l.write
	w.Client = l.clients[l.random.IntN(900)]
	if l.random.IntN(100) < 12 {
		w.Client = l.clients[900+l.random.IntN(5100)]
	}
	w.Seq, w.Fingerprint = benchEpoch+uint64(l.count)*1e6/benchRate, l.random.Uint64()
	if kind := l.random.IntN(100); kind < 25 {
		l.add()
	} else {
		l.scan(kind < 31)
	}
	shard = api.ShardOf(string(w.Key), benchShards)
	if l.count%1000 == 0 {
		l.samples = append(l.samples, benchSample{shard, state.Query{Client: string(w.Client), Seq: w.Seq, Since: w.Seq}})
	}
	l.count++
	l.data = entry.AppendWrite(entry.AppendTimes(l.data[:0], entry.Times{Time: w.Seq, Horizon: w.Seq - 960e6}), w)
	return shard, l.data
}

// add picks a counter by Zipf's law, with an exponent of 1.
func (l *standardLoad) add() {
	w := &l.write
	w.Key = fmt.Appendf(w.Key[:0], "counter/%d", int(math.Pow(100_000, l.random.Float64())))
	w.Answer = fmt.Appendf(w.Answer[:0], "\x01%05x", l.random.IntN(1<<20))
	w.Head = append(append(w.Head[:0], "\x01\x04bags"...), w.Answer...)
	w.Events = w.Events[:0]
}

func (l *standardLoad) scan(newParcel bool) {
	parcel := len(l.lengths) - 1 - l.random.IntN(min(len(l.lengths), l.spread))
	if newParcel {
		parcel, l.lengths = len(l.lengths), append(l.lengths, 0)
	}
	l.lengths[parcel]++
	w, length := &l.write, l.lengths[parcel]
	w.Key = parcelKey(w.Key[:0], parcel)
	w.Answer = append(append(w.Answer[:0], "\x01\x02\x0ain_transit\x03"...), byte(length))
	w.Head = append(append(w.Head[:0], "\x03\x03cod\x01\xa0\x1f\x07history\x05state"...), w.Answer...)
	w.Events = w.Events[:1]
	w.Events[0].Position = uint64(length)
	for i, bits := 0, uint64(0); i < len(w.Events[0].Text); i, bits = i+1, bits>>6 {
		if i%10 == 0 {
			bits = l.random.Uint64()
		}
		w.Events[0].Text[i] = '0' + byte(bits&63)
	}
}

// run applies writes up to the given count, with checkpoints as a node makes them.
func (l *standardLoad) run(b *testing.B, s *Store, count int) {
	checkpoint := state.Checkpoint{}
	for shard := range uint32(benchShards) {
		checkpoint.Summaries = append(checkpoint.Summaries, state.Summary{Shard: shard, Data: make([]byte, 64)})
	}
	finished := make(chan error, 1)
	finished <- nil
	for began, first := time.Now(), l.count; l.count < count; {
		s.Apply(l.next())
		if l.count%1000 == 0 {
			time.Sleep(time.Duration(l.count-first)*time.Second/benchRate - time.Since(began))
		}
		if s.Buffered() > benchCheckpoint || l.count == count {
			require.NoError(b, <-finished)
			finish := s.BeginCheckpoint(checkpoint)
			go func() { finished <- finish() }()
		}
	}
	require.NoError(b, <-finished)
}

// read reports the median time of each kind of read.
func (l *standardLoad) read(b *testing.B, s *Store) {
	measure := func(name string, read func() (ok bool, err error)) {
		times := make([]time.Duration, 5000)
		for i := range times {
			start := time.Now()
			ok, err := read()
			times[i] = time.Since(start)
			require.NoError(b, err)
			require.True(b, ok, name)
		}
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1e6, name+"-µs")
	}
	parcel := func(offset int) (shard uint32, key string, length uint64) {
		i := 1 + l.random.IntN(len(l.lengths)-1)
		key = string(parcelKey(nil, offset+i))
		return api.ShardOf(key, benchShards), key, uint64(l.lengths[i])
	}
	oldWrite := func() benchSample { return l.samples[l.random.IntN(len(l.samples)/10+1)] }

	measure("head-absent", func() (bool, error) {
		shard, key, _ := parcel(len(l.lengths))
		head, err := s.Head(shard, key)
		return head == nil, err
	})
	measure("head", func() (bool, error) {
		shard, key, _ := parcel(0)
		head, err := s.Head(shard, key)
		return head != nil, err
	})
	measure("history", func() (bool, error) {
		shard, key, length := parcel(0)
		page, err := s.Events(shard, key, "history", 1, length)
		return len(page) == int(length), err
	})
	measure("find", func() (bool, error) {
		write := oldWrite()
		found, err := s.Find(write.shard, write.query)
		return found.Record != nil, err
	})
	measure("find-absent", func() (bool, error) {
		write := oldWrite()
		write.query.Client += "/new"
		found, err := s.Find(write.shard, write.query)
		return found == state.Found{}, err
	})
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type countingFS struct {
	vfs.FS
	written atomic.Int64
}

type countingFile struct {
	vfs.File
	fs *countingFS
}

func (fs *countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return countingFile{file, fs}, nil
}

func (f countingFile) Write(p []byte) (int, error) {
	f.fs.written.Add(int64(len(p)))
	return f.File.Write(p)
}
