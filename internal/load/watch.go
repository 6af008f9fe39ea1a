package load

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/parcelwise/waybill/internal/load/meter"
	"github.com/parcelwise/waybill/internal/load/usage"
)

const (
	collectGap = 100 * time.Millisecond
	// reportLag gives a second's writes time to end before its line is printed.
	reportLag = 2 * collectGap
	// scrapeSeconds spaces the reads of /metrics, which cost the nodes some work.
	scrapeSeconds = 5
)

// watch feeds the meter and reports progress. It returns the number of seconds
// that were measured: all of them, unless it gave up.
func (r *run) watch(ctx context.Context) int {
	seconds, hopeless := int(r.Duration.Seconds()), 0
	for second := -int(r.Warmup.Seconds()); second < seconds; second++ {
		start := time.Duration(second) * time.Second
		for r.now() < start+time.Second+reportLag {
			if !r.sleepUntil(ctx, r.now()+collectGap) {
				return max(0, second)
			}
			r.meter.Collect(r.now())
		}
		figures := r.meter.Second(start)
		r.sayProgress(figures)
		select {
		case <-r.Stop:
			return max(0, second+1)
		default:
		}

		// Half of such a second's writes are too slow, so 2% of such seconds decide p99.
		if second >= 0 && r.GiveUpOver > 0 && r.judged(figures.Figures).P50 > millis(r.GiveUpOver) {
			if hopeless++; hopeless > 1+seconds/50 {
				r.say("giving up: p99 can no longer be %v or less", r.GiveUpOver)
				return second + 1
			}
		}
	}
	return seconds
}

func millis(d time.Duration) meter.Millis { return meter.Millis(d.Seconds() * 1000) }

func (r *run) sayProgress(s meter.Second) {
	when := fmt.Sprintf("%d s", s.Second+1)
	if s.Second < 0 {
		when = "warm-up"
	}
	waits := r.judged(s.Figures)
	r.say("%7s %8d writes/s   p50 %9v   p99 %9v   max %9v   waiting %6d   wrong %d",
		when, s.Applied, waits.P50, waits.P99, waits.Max, r.waiting(), r.findings.Wrong().Count)
}

func (r *run) waiting() (count int) {
	for s := range r.seats() {
		count += s.waiting()
	}
	return count
}

// drain waits for the last answers.
func (r *run) drain(ctx context.Context) {
	deadline := r.now() + r.Drain
	for tick := 1; r.now() < deadline; tick++ {
		waiting := r.waiting() + int(r.retries.open.Load())
		if waiting == 0 || !r.sleepUntil(ctx, r.now()+collectGap) {
			return
		}
		r.meter.Collect(r.now())
		if tick%10 == 0 {
			r.say("waiting for the last %d answers", waiting)
		}
	}
}

// sampleUsage samples this process, and the nodes if this is the first part,
// from second 0 to the end of the arrivals.
func (r *run) sampleUsage(ctx, arriving context.Context) (generator, nodes []usage.Report) {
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
		alive = r.sleepUntil(arriving, time.Duration(second)*time.Second) && second < seconds
		self.Sample(ctx, second)
		cluster.Sample(ctx, second)
	}
	return self.Reports(), cluster.Reports()
}

func (r *run) metricsSources(web *http.Client) (sources []usage.Source) {
	scheme := "http://"
	if r.TLS != nil {
		scheme = "https://"
	}
	for _, node := range r.cluster.nodes {
		sources = append(sources, usage.Metrics(node.Name, web, scheme+node.Address+"/metrics", r.Token))
	}
	return sources
}
