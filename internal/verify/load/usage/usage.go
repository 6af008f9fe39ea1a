// Package usage samples the CPU time and memory of processes.
package usage

import (
	"context"
	"sync"
	"time"
)

// Sample is a process's use of the machine at one moment.
type Sample struct {
	CPU      time.Duration
	Resident int64
	// Peak is the most that was ever resident, if the source knows it.
	Peak int64
	// Written is the bytes that the process has sent to disks, if the source knows it.
	Written uint64
}

// Source is a process that can be sampled.
type Source struct {
	Name string
	Read func(context.Context) (Sample, error)
}

// Report sums up one process's samples.
type Report struct {
	Name string `json:"name"`
	// Cores is the mean number of cores in use from the first sample to the last.
	Cores     float64 `json:"cores"`
	PeakBytes int64   `json:"peak_rss_bytes"`
	EndBytes  int64   `json:"end_rss_bytes"`
	// Missed counts the samples that could not be taken, as when the process was down.
	Missed int     `json:"missed_samples,omitempty"`
	Series []Point `json:"series,omitempty"`
}

// Point is one sample. Cores covers the time since the one before.
type Point struct {
	Second int     `json:"second"`
	Cores  float64 `json:"cores"`
	Bytes  int64   `json:"rss_bytes"`
}

// sampleTimeout bounds the wait for a node that is paused or cut off.
const sampleTimeout = 2 * time.Second

// Watch follows some processes. It is not safe for concurrent use.
type Watch struct {
	processes []*process
}

type process struct {
	Source
	report      Report
	first, last time.Time
	lastCPU     time.Duration
	used        time.Duration
}

// NewWatch returns a watch with no samples yet.
func NewWatch(sources []Source) *Watch {
	w := &Watch{}
	for _, source := range sources {
		w.processes = append(w.processes, &process{Source: source, report: Report{Name: source.Name}})
	}
	return w
}

// Sample samples every process, at the given second of the run.
func (w *Watch) Sample(ctx context.Context, second int) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	var wg sync.WaitGroup
	for _, p := range w.processes {
		wg.Go(func() {
			if sample, err := p.Read(ctx); err != nil {
				p.report.Missed++
			} else {
				p.add(second, sample, time.Now())
			}
		})
	}
	wg.Wait()
}

func (p *process) add(second int, s Sample, now time.Time) {
	point := Point{Second: second, Bytes: s.Resident}
	if p.first.IsZero() {
		p.first = now
	} else {
		used := s.CPU - p.lastCPU
		if used < 0 {
			used = s.CPU // The process has restarted.
		}
		p.used += used
		point.Cores = used.Seconds() / now.Sub(p.last).Seconds()
		p.report.Cores = p.used.Seconds() / now.Sub(p.first).Seconds()
	}
	p.last, p.lastCPU = now, s.CPU
	p.report.EndBytes = s.Resident
	p.report.PeakBytes = max(p.report.PeakBytes, s.Resident, s.Peak)
	p.report.Series = append(p.report.Series, point)
}

// Reports returns a report for each process.
func (w *Watch) Reports() []Report {
	var reports []Report
	for _, p := range w.processes {
		reports = append(reports, p.report)
	}
	return reports
}
