package server

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// waits is a histogram of the times that answers took.
type waits struct {
	// counts has a bucket for each of cluster.LatencyBounds, and one for the rest.
	counts  [len(cluster.LatencyBounds) + 1]uint64
	seconds float64
}

func (w *waits) add(wait time.Duration) {
	seconds, bucket := wait.Seconds(), 0
	for bucket < len(cluster.LatencyBounds) && seconds > cluster.LatencyBounds[bucket] {
		bucket++
	}
	w.counts[bucket]++
	w.seconds += seconds
}

// latency has the node's waits of each kind. A prometheus.Histogram would not do, as it takes only one at a time.
type latency struct {
	mu     sync.Mutex
	byKind [kinds]waits
}

var latencyDesc = prometheus.NewDesc("answer_seconds", "Time from taking in a request to having its answer.", []string{"kind"}, nil)

func (l *latency) add(k kind, wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.byKind[k].add(wait)
}

func (l *latency) merge(k kind, more *waits) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := &l.byKind[k]
	for bucket, count := range more.counts {
		w.counts[bucket] += count
	}
	w.seconds += more.seconds
}

// within counts the answers that came within each of cluster.LatencyBounds, and then all of them.
func (l *latency) within(k kind) (counts []uint64, seconds float64) {
	l.mu.Lock()
	w := l.byKind[k]
	l.mu.Unlock()
	for bucket := 1; bucket < len(w.counts); bucket++ {
		w.counts[bucket] += w.counts[bucket-1]
	}
	return w.counts[:], w.seconds
}

// Describe implements [prometheus.Collector].
func (l *latency) Describe(to chan<- *prometheus.Desc) { to <- latencyDesc }

// Collect implements [prometheus.Collector].
func (l *latency) Collect(to chan<- prometheus.Metric) {
	for k, name := range kindNames {
		counts, seconds := l.within(kind(k))
		buckets := map[float64]uint64{}
		for i, bound := range cluster.LatencyBounds {
			buckets[bound] = counts[i]
		}
		to <- prometheus.MustNewConstHistogram(latencyDesc, counts[len(counts)-1], seconds, buckets, name)
	}
}
