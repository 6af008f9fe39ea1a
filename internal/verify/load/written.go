package load

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/internal/verify/load/usage"
)

// scrapePatience bounds the wait for nodes that are paused or cut off.
const scrapePatience = 3 * time.Second

// Written is the bytes that one replica wrote to its disk for each acknowledged write, in the second half of
// the measured seconds. The first half is left out, as a new node also fills the files of its shared log with zeros.
type Written struct {
	// Kinds are the nodes' own counts, and All is their sum. Nodes of 1.3.0 have none.
	Kinds map[string]float64 `json:"kinds,omitempty"`
	All   float64            `json:"all"`
	// Kernel is the kernel's count. It is 0 unless the nodes are the benchmark's own, and on a disk.
	Kernel float64 `json:"kernel"`
}

// A writtenSample has the counts of all nodes at the start of a second.
type writtenSample struct {
	second  int
	metrics map[string]float64
	kernel  uint64
}

// sumOfMetrics adds up the metrics of all nodes.
func (r *run) sumOfMetrics(ctx context.Context) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapePatience)
	defer cancel()
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: r.TLS}}
	defer web.CloseIdleConnections()
	sum := map[string]float64{}
	for _, node := range r.cluster.nodes {
		values, err := usage.Scrape(ctx, web, r.metricsURL(node), r.Token)
		if err != nil {
			return nil, fmt.Errorf("the metrics of %s: %w", node.Name, err)
		}
		for name, value := range values {
			sum[name] += value
		}
	}
	return sum, nil
}

// sampleWritten takes a sample halfway through the arrivals and one at their end. It stops at the first that fails.
func (r *run) sampleWritten(measuring context.Context) (samples []writtenSample) {
	seconds := int(r.Duration.Seconds())
	if !r.CountWritten || r.Parts > 1 || seconds < 2 || !r.sleepUntil(measuring, time.Duration(seconds/2)*time.Second) {
		return nil
	}
	// The last sample is wanted although the measuring has just ended.
	ctx := context.WithoutCancel(measuring)
	for _, second := range []int{seconds / 2, seconds} {
		if r.sleepUntil(measuring, time.Duration(second)*time.Second); int(r.now().Seconds()) != second {
			break
		}
		sample, err := writtenSample{second: second}, error(nil)
		for _, node := range r.Nodes {
			use, _ := node.Read(ctx) // The metrics of a node that is down fail too.
			sample.kernel += use.Written
		}
		if sample.metrics, err = r.sumOfMetrics(ctx); err != nil {
			break
		}
		samples = append(samples, sample)
	}
	return samples
}

// writtenBetween returns nil if a sample is missing, or if a count fell because a node was restarted.
func (r *Result) writtenBetween(samples []writtenSample) *Written {
	if len(samples) < 2 {
		return nil
	}
	first, last := samples[0], samples[1]
	figures, err := r.Series.Sum(first.second, last.second)
	copies := float64(figures.Applied) * last.metrics["replicas"] / float64(r.Shards)
	if err != nil || copies == 0 || last.kernel < first.kernel {
		return nil
	}
	w := &Written{Kinds: map[string]float64{}, Kernel: float64(last.kernel-first.kernel) / copies}
	for name, value := range last.metrics {
		if kind, ok := strings.CutPrefix(strings.TrimSuffix(name, "_bytes_total"), "written_"); ok {
			if w.Kinds[kind] = (value - first.metrics[name]) / copies; w.Kinds[kind] < 0 {
				return nil
			}
			w.All += w.Kinds[kind]
		}
	}
	return w
}

func (r *Result) writeWritten(out io.Writer) {
	w := r.Written
	if w == nil {
		return
	}
	fmt.Fprintf(out, "Written   bytes a write on one replica, in the second half: %.0f by the nodes' count, and %.0f by the kernel's\n", w.All, w.Kernel)
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(w.Kinds)) {
		kinds = append(kinds, fmt.Sprintf("%s %.0f", strings.ReplaceAll(kind, "_", " "), w.Kinds[kind]))
	}
	if len(kinds) > 0 {
		fmt.Fprintf(out, "          %s\n", strings.Join(kinds, ", "))
	}
}
