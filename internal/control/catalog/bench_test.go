package catalog

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkFoundAndSpread founds a cluster with 2,000 shards in one process,
// and then times one edit until every node has it on disk.
func BenchmarkFoundAndSpread(b *testing.B) {
	for _, size := range []int{3, 120, 1000} {
		b.Run(fmt.Sprint(size, " nodes"), func(b *testing.B) {
			nodes := newFounders(b, size)
			began := time.Now()
			start(nodes...)
			founding := time.Since(began)
			spread := func() {
				revision := nodes[0].touch()
				for _, n := range nodes {
					for s, newer := n.Watch(); s.Revision < revision; s, newer = n.Watch() {
						<-newer
					}
				}
			}
			spread()
			for b.Loop() {
				spread()
			}
			b.ReportMetric(founding.Seconds(), "s-to-found")
			b.ReportMetric(float64(len(nodes[0].State().encoded)), "map-bytes")
		})
	}
}
