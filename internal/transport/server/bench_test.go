package server

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

// The benchmarks run the server in this process and its clients in another, so
// that the CPU time of this one is the server's. Each is one run of fixed length:
//
//	go test -c ./internal/transport/server
//	CLIENT_CPUS=2-5 taskset -c 0-1 ./server.test -test.run=NONE -test.bench=. -test.benchtime=1x

// BenchmarkStream measures what a request costs when the backend costs next to nothing.
func BenchmarkStream(b *testing.B) {
	for _, rate := range []int{20_000, 50_000, 100_000} {
		for _, via := range transports {
			b.Run(fmt.Sprintf("%d/%s", rate, via.name), func(b *testing.B) {
				measure(b, via, &rounds{}, rate)
			})
		}
	}
}

// rounds is a backend that replies in a burst every millisecond, as a node does.
type rounds struct {
	mu    sync.Mutex
	queue []*call.Call
}

func (r *rounds) submit(c *call.Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.queue = append(r.queue, c)
}

func (r *rounds) run(stop <-chan struct{}) {
	ticker := time.NewTicker(time.Millisecond)
	defer ticker.Stop()
	results := []*api.Result{{Result: &api.Result_State{State: "in_transit"}}, {Result: &api.Result_Position{Position: 7}}}
	answer := &api.Answer{Outcome: api.Outcome_APPLIED, Results: results}
	var calls []*call.Call
	for {
		select {
		case <-ticker.C:
		case <-stop:
			return
		}
		r.mu.Lock()
		calls, r.queue = r.queue, calls[:0]
		r.mu.Unlock()
		for _, c := range calls {
			reply(c, answer.Response())
		}
	}
}

func measure(b *testing.B, via transport, backend *rounds, rate int) {
	// A node's heap is large, which makes collections rarer than they would be here.
	ballast := make([]byte, 256<<20)
	defer runtime.KeepAlive(ballast)
	stop := make(chan struct{})
	defer close(stop)
	go backend.run(stop)
	r := startRig(b, via, backend.submit)

	memoryBefore := liveMemory()
	await := startClients(b, clientPlan{Address: r.address, Via: via.name, Rate: rate})
	await("connected")
	b.ReportMetric(float64(liveMemory()-memoryBefore)/(hubs+scanners)/1024, "KiB/conn")
	await("warm")
	cpuBefore := cpuTime(b)
	report := await("{")
	cpu := cpuTime(b) - cpuBefore

	var figures map[string]float64
	require.NoError(b, json.Unmarshal([]byte(report), &figures))
	for unit, value := range figures {
		b.ReportMetric(value, unit)
	}
	b.ReportMetric(float64(cpu.Microseconds())/(figures["served/s"]*measureTime.Seconds()), "µs/served")
	b.ReportMetric(0, "ns/op")
}

// startClients returns a function that waits for the clients' next line, and returns it.
func startClients(b *testing.B, plan clientPlan) (await func(prefix string) string) {
	argv := []string{os.Args[0]}
	if cpus := os.Getenv("CLIENT_CPUS"); cpus != "" {
		argv = append([]string{"taskset", "-c", cpus}, argv...)
	}
	encoded, err := json.Marshal(plan)
	require.NoError(b, err)
	cmd := exec.CommandContext(b.Context(), argv[0], argv[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), clientPlanVariable+"="+string(encoded)), os.Stderr
	output, err := cmd.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, cmd.Start())
	b.Cleanup(func() { _ = cmd.Wait() })

	lines := bufio.NewScanner(output)
	return func(prefix string) string {
		require.True(b, lines.Scan(), "the clients ended early")
		require.Contains(b, lines.Text(), prefix)
		return lines.Text()
	}
}

func liveMemory() int64 {
	runtime.GC()
	runtime.GC() // The second empties the pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
