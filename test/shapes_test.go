package test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/load/usage"
)

// These benchmarks are for shapes of load that `waybill bench` does not make.

const shapeShards = 64

// A pipeline is one hub server, with as many writes in flight as it may have, and its cluster.
type pipeline struct {
	*testing.B
	cluster *devcluster.Cluster
	client  *client.Client
}

func newPipeline(b *testing.B) pipeline {
	c, err := devcluster.Start(b.Context(), devcluster.Config{Dir: b.TempDir(), Shards: shapeShards, Binary: binary})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, c.Close()) })
	p := pipeline{B: b, cluster: c}
	p.dial()
	return p
}

func (p *pipeline) dial() {
	hub, err := client.Dial(p.Context(), client.Config{Name: "hub", Addrs: p.cluster.Addresses(), Direct: true})
	require.NoError(p, err)
	p.Cleanup(func() { hub.Close() })
	p.client = hub
}

// write makes count writes, to one key after another, and demands that all apply.
func (p pipeline) write(keys []string, count int, ops ...client.Op) {
	var open sync.WaitGroup
	queued := make(chan struct{}, 1024)
	done := func(_ client.Receipt, err error) {
		assert.NoError(p, err)
		<-queued
		open.Done()
	}
	for i := range count {
		queued <- struct{}{}
		open.Add(1)
		require.NoError(p, p.client.WriteAsync(context.Background(), keys[i%len(keys)], ops, done))
	}
	open.Wait()
}

func (p pipeline) nodesCPU() (sum time.Duration) {
	for _, n := range p.cluster.Nodes() {
		sample, err := usage.Process(n.Name, n.PID).Read(p.Context())
		require.NoError(p, err)
		sum += sample.CPU
	}
	return sum
}

// measureAdds reports the rate and the cost of b.N adds, and checks a total.
func (p pipeline) measureAdds(keys []string) {
	before := p.nodesCPU()
	p.ResetTimer()
	p.write(keys, p.N, client.Add("n", 1))
	p.StopTimer()
	p.ReportMetric(float64((p.nodesCPU()-before).Microseconds())/float64(p.N), "node-µs/write")
	p.ReportMetric(float64(p.N)/p.Elapsed().Seconds(), "writes/s")
	record, err := p.client.Get(p.Context(), keys[0])
	require.NoError(p, err)
	require.EqualValues(p, (p.N+len(keys)-1)/len(keys), record.Counters["n"])
}

func keysWhere(count int, wanted func(shard uint32) bool) (keys []string) {
	for i := 0; len(keys) < count; i++ {
		if key := fmt.Sprint("key-", i); wanted(uint32(api.ShardOf(key, shapeShards))) {
			keys = append(keys, key)
		}
	}
	return keys
}

// BenchmarkAdd adds 1 to records with one field, and to the largest, of 25 KB. The counter is the last field.
func BenchmarkAdd(b *testing.B) {
	var fill []client.Op
	for field := range api.MaxFields - 1 {
		fill = append(fill, client.Move(fmt.Sprintf("%064d", field), "", strings.Repeat("s", api.MaxStateSize)))
	}
	for _, records := range []int{1, 2000} {
		for _, size := range []string{"small", "large"} {
			b.Run(fmt.Sprintf("%d-%s", records, size), func(b *testing.B) {
				p, keys := newPipeline(b), keysWhere(records, func(uint32) bool { return true })
				if size == "large" {
					p.write(keys, records, fill[:api.MaxOps]...)
					p.write(keys, records, fill[api.MaxOps:]...)
				}
				p.write(keys, records, client.Add("n", 0))
				p.measureAdds(keys)
			})
		}
	}
}

// BenchmarkUncachedKeysOfOneShard writes once to each of many records that are only on disk.
func BenchmarkUncachedKeysOfOneShard(b *testing.B) {
	p, keys := newPipeline(b), keysWhere(b.N, func(shard uint32) bool { return shard == 0 })
	p.write(keys, len(keys), client.Add("n", 0))
	time.Sleep(12 * time.Second) // for a checkpoint
	for _, n := range p.cluster.Nodes() {
		n.Kill()
	}
	for _, n := range p.cluster.Nodes() {
		require.NoError(b, n.Restart())
	}
	require.NoError(b, p.cluster.WaitReady(b.Context()))
	p.dial()
	p.measureAdds(keys)
}
