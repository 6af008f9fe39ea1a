package load

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/load/meter"
	"github.com/parcelwise/waybill/internal/verify/load/usage"
)

const (
	collectGap = 100 * time.Millisecond
	// scrapeSeconds spaces the reads of /metrics, which cost the nodes some work.
	scrapeSeconds = 5
)

// watch feeds the meter and reports progress. It returns the number of seconds
// that were measured: all of them, unless it gave up.
func (r *run) watch(ctx context.Context) int {
	group, rate := meter.Writes, r.Rate
	if r.Rate == 0 {
		group, rate = meter.HotWrites, r.Hot.Rate
	}
	r.meter.Follow(group, r.GiveUpOver)
	// With twice the slow writes that p99 allows, no luck in the arrivals can save it.
	hopeless := 100 + int64(0.02*rate*r.Duration.Seconds())

	seconds := int(r.Duration.Seconds())
	for second := -int(r.Warmup.Seconds()); second < seconds; second++ {
		start := time.Duration(second) * time.Second
		for end := start + time.Second; r.now() < end; r.collect() {
			if !r.sleepUntil(ctx, min(end, r.now()+collectGap)) {
				return max(0, second)
			}
		}
		live := r.meter.Live()
		r.sayProgress(second, r.meter.Applied(start), live.Waits)
		select {
		case <-r.Stop:
			return max(0, second+1)
		default:
		}
		if r.Enough != nil && second >= 0 && r.Enough(second+1, r.counts(), r.retries.answered()) {
			return second + 1
		}
		if r.GiveUpOver > 0 && live.Slow > hopeless {
			r.say("giving up: p99 can no longer be %v or less", r.GiveUpOver)
			return max(0, second+1)
		}
	}
	return seconds
}

func (r *run) sayProgress(second int, applied int64, waits meter.Waits) {
	when := fmt.Sprintf("%d s", second+1)
	if second < 0 {
		when = "warm-up"
	}
	figures := fmt.Sprintf("p50 %9v   p99 %9v   max %9v", waits.P50, waits.P99, waits.Max)
	if waits.Count == 0 {
		figures = "no answers"
	}
	r.say("%7s %8d writes/s   %-45s   waiting %6d   wrong %d", when, applied, figures, r.waiting(), r.findings.Wrong().Count)
}

func (r *run) waiting() (count int) {
	for s := range r.seats() {
		count += s.waiting()
	}
	return count
}

// drain waits for the last answers, and for a generator that is behind.
func (r *run) drain(ctx context.Context) {
	deadline := r.now() + r.Drain
	for tick := 1; r.now() < deadline; tick++ {
		paced := r.pacers.Load() == 0
		waiting := r.waiting() + int(r.retries.open.Load())
		if paced && waiting == 0 || !r.sleepUntil(ctx, r.now()+collectGap) {
			return
		}
		r.collect()
		if tick%10 == 0 {
			r.say("waiting for the last %d answers", waiting)
		}
	}
}

// sampleUsage samples this process, and the nodes if this is the first part,
// from second 0 to the end of the arrivals.
func (r *run) sampleUsage(ctx, measuring context.Context) (generator, nodes []usage.Report) {
	self := usage.NewWatch([]usage.Source{usage.Self(fmt.Sprintf("part %d", r.Part+1))})
	sources, step := r.Nodes, 1
	if sources == nil && r.Part == 0 {
		web := &http.Client{Transport: &http.Transport{TLSClientConfig: r.TLS}}
		defer web.CloseIdleConnections()
		sources, step = r.metricsSources(web), scrapeSeconds
	}
	cluster := usage.NewWatch(sources)
	seconds := int(r.Duration.Seconds())
	for second, alive := 0, true; alive; second = min(second+step, seconds) {
		alive = r.sleepUntil(measuring, time.Duration(second)*time.Second) && second < seconds
		second = max(0, min(second, int(r.now().Seconds())))
		self.Sample(ctx, second)
		cluster.Sample(ctx, second)
	}
	return self.Reports(), cluster.Reports()
}

func (r *run) metricsSources(web *http.Client) (sources []usage.Source) {
	for _, node := range r.cluster.nodes {
		sources = append(sources, usage.Metrics(node.Name, web, r.metricsURL(node), r.Token))
	}
	return sources
}

func (r *run) metricsURL(node *api.NodeAddress) string {
	if r.TLS != nil {
		return "https://" + node.Address + "/metrics"
	}
	return "http://" + node.Address + "/metrics"
}
