package meter

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// Waits are kept in microseconds, to three digits.
const (
	longestWait = time.Hour
	digits      = 3
)

// Millis is a time in milliseconds. It may be infinite, which JSON spells "Infinity".
type Millis float64

const infinityJSON = `"Infinity"`

// MarshalJSON implements [json.Marshaler].
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte(infinityJSON), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON implements [json.Unmarshaler].
func (m *Millis) UnmarshalJSON(data []byte) error {
	if string(data) == infinityJSON {
		*m = Millis(math.Inf(1))
		return nil
	}
	return json.Unmarshal(data, (*float64)(m))
}

func (m Millis) String() string {
	if math.IsInf(float64(m), 1) {
		return "never"
	}
	return fmt.Sprintf("%.1f ms", float64(m))
}

// Waits sums up how long some requests waited. One with no final answer counts
// as infinitely slow in every figure.
type Waits struct {
	// Count includes the unanswered.
	Count      int64  `json:"count"`
	Unanswered int64  `json:"unanswered,omitempty"`
	P50        Millis `json:"p50_ms"`
	P99        Millis `json:"p99_ms"`
	P999       Millis `json:"p99_9_ms"`
	Max        Millis `json:"max_ms"`
	// Histogram holds the answered waits in HdrHistogram's text form, for merging.
	Histogram string `json:"histogram,omitempty"`
}

// tally is Waits while it can still grow.
type tally struct {
	answered   *hdr.Histogram
	unanswered int64
}

func newTally() *tally {
	return &tally{answered: hdr.New(1, longestWait.Microseconds(), digits)}
}

func (t *tally) add(wait time.Duration) {
	if wait > longestWait {
		t.unanswered++
		return
	}
	_ = t.answered.RecordValue(max(0, wait.Microseconds())) // It is in range.
}

func (t *tally) merge(w Waits) error {
	t.unanswered += w.Unanswered
	if w.Count == w.Unanswered {
		return nil
	}
	h, err := hdr.Decode([]byte(w.Histogram))
	if err != nil {
		return fmt.Errorf("reading a histogram: %w", err)
	}
	t.answered.Merge(h)
	return nil
}

func (t *tally) waits() Waits {
	w := Waits{
		Count: t.answered.TotalCount() + t.unanswered, Unanswered: t.unanswered,
		P50: t.quantile(0.5), P99: t.quantile(0.99), P999: t.quantile(0.999), Max: t.quantile(1),
	}
	if w.Count > w.Unanswered {
		text, err := t.answered.EncodeV2()
		if err != nil {
			panic(err) // It only writes to memory.
		}
		w.Histogram = string(text)
	}
	return w
}

func (t *tally) quantile(q float64) Millis {
	answered := float64(t.answered.TotalCount())
	switch rank := math.Ceil(q * (answered + float64(t.unanswered))); {
	case rank == 0:
		return 0
	case rank > answered:
		return Millis(math.Inf(1))
	default:
		return Millis(t.answered.ValueAtPercentile(100*rank/answered)) / 1000
	}
}
