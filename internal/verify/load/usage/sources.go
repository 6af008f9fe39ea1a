package usage

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Process samples a process on this machine from /proc. Its id may change as it restarts.
func Process(name string, pid func() int) Source {
	return Source{Name: name, Read: func(context.Context) (Sample, error) {
		proc, err := procfs.NewProc(pid())
		if err != nil {
			return Sample{}, err
		}
		stat, err := proc.Stat()
		if err != nil {
			return Sample{}, err
		}
		io, _ := proc.IO() // Some kernels keep no such count.
		status, err := proc.NewStatus()
		return Sample{CPU: seconds(stat.CPUTime()), Resident: int64(status.VmRSS), Peak: int64(status.VmHWM), Written: io.WriteBytes}, err
	}}
}

// Self samples this process. Without /proc it knows only the CPU time.
func Self(name string) Source {
	if runtime.GOOS == "linux" {
		return Process(name, syscall.Getpid)
	}
	return Source{Name: name, Read: func(context.Context) (Sample, error) {
		var use syscall.Rusage
		err := syscall.Getrusage(syscall.RUSAGE_SELF, &use)
		return Sample{CPU: time.Duration(use.Utime.Nano() + use.Stime.Nano())}, err
	}}
}

const (
	cpuMetric    = "process_cpu_seconds_total"
	memoryMetric = "process_resident_memory_bytes"
)

// Metrics samples a node from its page of Prometheus metrics. The token may be empty.
func Metrics(name string, client *http.Client, url, token string) Source {
	return Source{Name: name, Read: func(ctx context.Context) (Sample, error) {
		values, err := Scrape(ctx, client, url, token)
		_, hasCPU := values[cpuMetric]
		if _, hasMemory := values[memoryMetric]; err == nil && !(hasCPU && hasMemory) {
			err = fmt.Errorf("the page lacks %s or %s", cpuMetric, memoryMetric)
		}
		return Sample{CPU: seconds(values[cpuMetric]), Resident: int64(values[memoryMetric])}, err
	}}
}

// Scrape returns a node's metrics, by their names less "waybill_". The token may be empty.
func Scrape(ctx context.Context, client *http.Client, url, token string) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	values, lines := map[string]float64{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(strings.TrimPrefix(lines.Text(), "waybill_"), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[name] = value
		}
	}
	return values, lines.Err()
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
