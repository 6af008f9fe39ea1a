package load

import (
	"errors"
	"fmt"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
	"github.com/parcelwise/waybill/internal/verify/load/meter"
	"github.com/parcelwise/waybill/internal/verify/load/usage"
)

// Result is what a run, or one part of it, found.
type Result struct {
	// WritesPerSecond is the goodput: the writes that were acknowledged during the measured seconds.
	WritesPerSecond float64 `json:"writes_per_s"`
	// P99 is that of the standard writes on clean links, or of the hot writes if they ran alone.
	P99 meter.Millis `json:"p99_ms"`
	// CPUPerWrite is the CPU time of all nodes for each acknowledged write, in
	// microseconds. It is 0 if a node could not be sampled, and in a part's result.
	CPUPerWrite float64      `json:"server_cpu_us_per_write"`
	Wrong       ledger.Wrong `json:"wrong"`

	Shape Shape `json:"shape"`
	// Part counts from 1. It is 0 in the result of a whole run.
	Part   int           `json:"part,omitempty"`
	Shards int           `json:"shards"`
	Window time.Duration `json:"window_ns"`
	// Zero is the start of second 0, and Seconds how many were measured from there.
	Zero    time.Time `json:"zero"`
	Seconds int       `json:"seconds"`

	// Figures covers the measured seconds. Series has the warm-up and the last answers too.
	Figures meter.Figures `json:"figures"`
	Counts  Counts        `json:"counts"`
	Retried Retried       `json:"retried"`
	Final   Final         `json:"final_check"`
	Written *Written      `json:"written_per_write,omitempty"`
	Aging   *Aging        `json:"aging,omitempty"`
	Routes  []Route       `json:"routes,omitempty"`

	Nodes      []usage.Report `json:"nodes"`
	Generators []usage.Report `json:"generators"`
	Series     meter.Series   `json:"series"`

	// Totals is a part's account of the counters, which only Merge can check.
	Totals *ledger.Totals `json:"totals,omitempty"`
}

// Counts counts writes by how they ended, those of the warm-up too.
type Counts struct {
	Applied    int64 `json:"applied"`
	NotApplied int64 `json:"not_applied"`
	// Unknown writes were sent, and expired or were still open at the end.
	Unknown int64 `json:"unknown"`
	// NotSent writes found their client's backlog full, or were still in it at the end.
	NotSent int64 `json:"not_sent"`

	Clean Sends `json:"clean_links"`
	Bad   Sends `json:"bad_links"`
	// Churned counts the clients that were replaced.
	Churned int64 `json:"churned,omitempty"`
}

// Sends counts the writes that were sent, and the attempts that they took.
type Sends struct {
	Writes   int64 `json:"writes"`
	Attempts int64 `json:"attempts"`
}

// PerWrite returns the mean attempts a write.
func (s Sends) PerWrite() float64 { return float64(s.Attempts) / float64(max(1, s.Writes)) }

func (c *Counts) link(bad bool) *Sends {
	if bad {
		return &c.Bad
	}
	return &c.Clean
}

func (c *Counts) count(bad bool, attempts int, err error) {
	switch {
	case err == nil:
		c.Applied++
	case errors.Is(err, client.ErrNotSent):
		c.NotSent++
		return
	case errors.Is(err, client.ErrNotApplied), errors.Is(err, client.ErrInvalid):
		c.NotApplied++
	default:
		c.Unknown++
	}
	c.link(bad).Writes++
	c.link(bad).Attempts += int64(attempts)
}

func (c *Counts) add(more Counts) {
	c.Applied += more.Applied
	c.NotApplied += more.NotApplied
	c.Unknown += more.Unknown
	c.NotSent += more.NotSent
	c.Clean.Writes += more.Clean.Writes
	c.Clean.Attempts += more.Clean.Attempts
	c.Bad.Writes += more.Bad.Writes
	c.Bad.Attempts += more.Bad.Attempts
	c.Churned += more.Churned
}

// Err returns an error if an answer was wrong, or if the final check could not be finished.
func (r *Result) Err() error {
	if r.Wrong.Count > 0 {
		return fmt.Errorf("%d wrong answers, the first being %s", r.Wrong.Count, r.Wrong.Examples[0])
	}
	if r.Final.Failure != "" {
		return fmt.Errorf("the final check could not be finished: %s", r.Final.Failure)
	}
	return nil
}

// Passes reports whether the run went to its end with no wrong answer, and with p99 at or under limit.
func (r *Result) Passes(limit time.Duration) bool {
	whole := r.Seconds == int(r.Shape.Duration.Seconds()) && r.Shape.judged(r.Figures).Count > 0
	return whole && r.Err() == nil && r.P99 <= millis(limit)
}

func millis(d time.Duration) meter.Millis { return meter.Millis(d.Seconds() * 1000) }

// judged returns the waits by which a run passes or fails.
func (s Shape) judged(f meter.Figures) meter.Waits {
	if s.Rate == 0 {
		return f.HotWrites
	}
	return f.Writes
}

// finish works out the figures of a part. A run of one part is then whole.
func (r *Result) finish() error {
	if r.Shape.Parts > 1 {
		return r.sumUp()
	}
	whole, err := Merge([]*Result{r})
	if err == nil {
		*r = *whole
	}
	return err
}

func (r *Result) sumUp() (err error) {
	r.Figures, err = r.Series.Sum(0, r.Seconds)
	r.Figures.DropHistograms()
	r.WritesPerSecond = float64(r.Figures.Applied) / float64(max(1, r.Seconds))
	r.P99 = r.Shape.judged(r.Figures).P99
	return err
}
