package diagnosis

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Disk is the file system of a node's directory, whatever else is on it.
type Disk struct {
	Node string `json:"node"`
	// Size leaves out what is kept for root.
	Size uint64 `json:"size_bytes"`
	Free uint64 `json:"free_bytes"`
	// FullIn is how long what is free lasts, at the pace of the last Over. It is 0 if that is over a year.
	// Over is 0 while the node is too young to tell.
	FullIn float64 `json:"full_in_seconds,omitempty"`
	Over   float64 `json:"over_seconds,omitempty"`
	// Urgent means that the disk is nine tenths full, or will be full within a day.
	Urgent bool `json:"urgent"`
}

// Used returns the share that is not free.
func (d Disk) Used() float64 { return 1 - float64(d.Free)/float64(d.Size) }

func sortDisks(disks []Disk) {
	slices.SortStableFunc(disks, func(a, b Disk) int {
		return cmp.Or(trueFirst(a.Urgent, b.Urgent), cmp.Compare(cmp.Or(a.FullIn, math.Inf(1)), cmp.Or(b.FullIn, math.Inf(1))), cmp.Compare(b.Used(), a.Used()))
	})
}

const (
	// TrendInterval is how often a Trend should be given a reading.
	TrendInterval = 5 * time.Second
	// Merges take room and give it back, so a forecast goes by longSpan. But if
	// shortSpan shows the disk filling within sudden, there is no time to wait for that.
	leastSpan, shortSpan, longSpan = time.Minute, 5 * time.Minute, 6 * time.Hour
	sudden                         = time.Hour
	day                            = 24 * time.Hour
)

// Trend remembers how much room a disk has had.
type Trend struct {
	size     uint64
	readings []reading
}

type reading struct {
	at   time.Duration
	free uint64
}

// Note takes a reading, at a time on the monotonic clock.
func (t *Trend) Note(at time.Duration, size, free uint64) {
	t.size, t.readings = size, append(t.readings, reading{at, free})
	t.readings = t.last(longSpan)
}

func (t *Trend) last(span time.Duration) []reading {
	from := t.readings[len(t.readings)-1].at - span
	return t.readings[slices.IndexFunc(t.readings, func(r reading) bool { return r.at >= from }):]
}

// Disk returns the latest reading, of which there must be one, and the forecast.
func (t *Trend) Disk() Disk {
	d := t.forecast(longSpan)
	if lately := t.forecast(shortSpan); lately.FullIn > 0 && lately.FullIn < sudden.Seconds() {
		d = lately
	}
	d.Urgent = d.Used() >= 0.9 || d.FullIn > 0 && d.FullIn < day.Seconds()
	return d
}

// forecast compares the medians of a span's first and last thirds, which a passing dip does not move.
func (t *Trend) forecast(span time.Duration) Disk {
	readings := t.last(span)
	latest, third := readings[len(readings)-1], max(len(readings)/3, 1)
	d := Disk{Size: t.size, Free: latest.free}
	if span = latest.at - readings[0].at; span < leastSpan {
		return d
	}
	d.Over = span.Seconds()
	if early, late := middle(readings[:third]), middle(readings[len(readings)-third:]); late.free < early.free {
		rate := float64(early.free-late.free) / (late.at - early.at).Seconds()
		if left := float64(d.Free) / rate; left < 365*day.Seconds() {
			d.FullIn = max(left, 1)
		}
	}
	return d
}

func middle(readings []reading) reading {
	byRoom := slices.SortedFunc(slices.Values(readings), func(a, b reading) int { return cmp.Compare(a.free, b.free) })
	return reading{at: readings[len(readings)/2].at, free: byRoom[len(byRoom)/2].free}
}
