package peer

import (
	"runtime"
	"testing"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// BenchmarkRoundTrip sends a packet of 1 kB each way.
func BenchmarkRoundTrip(b *testing.B) {
	var w network
	one, two := w.start(b, 1), w.start(b, 2)
	for b.Loop() {
		one.Send(2, make([]byte, 1000))
		two.Send(1, <-two.packets)
		<-one.packets
	}
}

// BenchmarkBurst sends 100 packets of 1 kB at a time.
func BenchmarkBurst(b *testing.B) {
	var w network
	one, two := w.start(b, 1), w.start(b, 2)
	for b.Loop() {
		for range 100 {
			one.Send(2, make([]byte, 1000))
		}
		for range 100 {
			<-two.packets
		}
	}
	b.ReportMetric(float64(one.Stats().PacketsSent)/float64(one.Stats().Flushes), "packets/flush")
}

// BenchmarkIdleLink reports the memory of an open link, both ends together.
// Use a count such as -benchtime 1000x.
func BenchmarkIdleLink(b *testing.B) {
	var w network
	hub := w.start(b, 1)
	before := memoryInUse()
	for i := range b.N {
		config := hub.config
		config.Self = cluster.NodeID(2 + i)
		links := New(config)
		defer links.Close()
		links.Send(1, []byte("hello"))
		<-hub.packets
	}
	b.ReportMetric((memoryInUse()-before)/float64(b.N), "B/link")
}

func memoryInUse() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapInuse + stats.StackInuse)
}
