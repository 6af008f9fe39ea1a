package usage

import (
	"bufio"
	"context"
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
		status, err := proc.NewStatus()
		return Sample{CPU: seconds(stat.CPUTime()), Resident: int64(status.VmRSS), Peak: int64(status.VmHWM)}, err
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

// Metrics samples a node from its page of Prometheus metrics. The token may be empty.
func Metrics(name string, client *http.Client, url, token string) Source {
	return Source{Name: name, Read: func(ctx context.Context) (Sample, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return Sample{}, err
		}
		if token != "" {
			request.Header.Set("Authorization", "Bearer "+token)
		}
		response, err := client.Do(request)
		if err != nil {
			return Sample{}, err
		}
		defer response.Body.Close()
		return parseMetrics(bufio.NewScanner(response.Body))
	}}
}

const (
	cpuMetric    = "process_cpu_seconds_total"
	memoryMetric = "process_resident_memory_bytes"
)

func parseMetrics(lines *bufio.Scanner) (Sample, error) {
	values := map[string]float64{}
	for lines.Scan() {
		name, text, _ := strings.Cut(strings.TrimPrefix(lines.Text(), "waybill_"), " ")
		if name != cpuMetric && name != memoryMetric {
			continue
		}
		value, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return Sample{}, err
		}
		values[name] = value
	}
	if len(values) != 2 {
		return Sample{}, fmt.Errorf("the page lacks %s or %s", cpuMetric, memoryMetric)
	}
	return Sample{CPU: seconds(values[cpuMetric]), Resident: int64(values[memoryMetric])}, lines.Err()
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
