package audit

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"strings"
	"time"
)

// The chart's frame, in pixels: waits above, throughput below.
const (
	chartWidth, chartHeight = 1200, 620
	plotLeft, plotRight     = 70, 1180
	waitTop, waitBottom     = 60, 430
	rateTop, rateBottom     = 470, 580

	shortestDrawn, longestDrawn = 500 * time.Microsecond, 30 * time.Second
)

type chart struct {
	bytes.Buffer
	start  time.Time
	length time.Duration
	// Each point sums as many ticks as keeps the points a pixel apart.
	step   time.Duration
	points []waits
}

// Chart draws waits and throughput over time as SVG, with the faults marked.
func (r *Report) Chart() []byte {
	c := &chart{start: r.Start, length: time.Second, step: tick.duration()}
	if indexes := r.Timeline.indexes(); len(indexes) > 0 {
		ticks := indexes[len(indexes)-1] - indexes[0] + 1
		each := 1 + ticks/(plotRight-plotLeft)
		c.length, c.step = time.Duration(ticks)*tick.duration(), time.Duration(each)*tick.duration()
		c.points = make([]waits, (ticks+each-1)/each)
		for _, index := range indexes {
			c.points[(index-indexes[0])/each].merge(r.Timeline.ticks[index])
		}
	}
	c.add(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`, chartWidth, chartHeight)
	c.add(`<rect width="100%%" height="100%%" fill="white"/>`)
	c.add(`<text x="%d" y="30" font-size="16">Wait for a final answer, from when a clean-link write was due</text>`, plotLeft)
	c.drawFaults(r.Impacts)
	c.drawWaits()
	c.drawRate()
	c.drawTimeAxis()
	c.add(`</svg>`)
	return c.Bytes()
}

func (c *chart) add(format string, args ...any) { fmt.Fprintf(c, format+"\n", args...) }

func (c *chart) x(since time.Duration) float64 {
	return plotLeft + (plotRight-plotLeft)*min(1, max(0, since.Seconds()/c.length.Seconds()))
}

func waitY(d time.Duration) float64 {
	share := math.Log(float64(min(max(d, shortestDrawn), longestDrawn))/float64(shortestDrawn)) / math.Log(float64(longestDrawn/shortestDrawn))
	return waitBottom - (waitBottom-waitTop)*share
}

func (c *chart) drawFaults(impacts []Impact) {
	for _, impact := range impacts {
		f := impact.Fault
		left, right := c.x(f.Start.Sub(c.start)), c.x(f.End.Sub(c.start))
		label := html.EscapeString(f.Kind + " " + strings.Join(f.Nodes, ","))
		c.add(`<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="#e69f00" opacity="0.16"><title>%s: longest wait %s</title></rect>`,
			left, waitTop, max(right-left, 1), rateBottom-waitTop, label, Brief(impact.Longest()))
		if len(impacts) <= 60 { // More labels would only cover each other.
			c.add(`<text transform="translate(%.1f %d) rotate(-90)" text-anchor="end" fill="#7a5400">%s</text>`, left-3, waitTop+2, label)
		}
	}
}

func (c *chart) gridLine(y float64, label string) {
	c.add(`<path d="M%d %.1fH%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">%s</text>`, plotLeft, y, plotRight, plotLeft-6, y+4, label)
}

func (c *chart) drawWaits() {
	for d := time.Millisecond; d < longestDrawn; d *= 10 {
		c.gridLine(waitY(d), d.String())
	}
	series := []struct {
		name, color string
		quantile    float64
	}{{"longest", "#d55e00", 1}, {"p99", "#0072b2", 0.99}, {"p50", "#009e73", 0.5}}
	for i, s := range series {
		c.add(`<text x="%d" y="30" fill="%s" font-weight="bold">%s</text>`, plotRight-170+i*70, s.color, s.name)
		c.line(s.color, func(w *waits) (float64, bool) { return waitY(w.quantile(s.quantile)), w.count > 0 })
	}
}

func (c *chart) drawRate() {
	var most int64 = 1
	for i := range c.points {
		most = max(most, c.points[i].answered)
	}
	c.add(`<text x="%d" y="%d">Final answers a second, all clients</text>`, plotLeft, rateTop-10)
	c.gridLine(rateBottom, "0")
	c.gridLine(rateTop, fmt.Sprintf("%.0f", float64(most)/c.step.Seconds()))
	c.line("#555", func(w *waits) (float64, bool) {
		return rateBottom - (rateBottom-rateTop)*float64(w.answered)/float64(most), true
	})
}

func (c *chart) line(color string, y func(*waits) (float64, bool)) {
	var points strings.Builder
	for i := range c.points {
		if y, ok := y(&c.points[i]); ok {
			fmt.Fprintf(&points, "%.1f,%.1f ", c.x(time.Duration(i)*c.step+c.step/2), y)
		}
	}
	c.add(`<polyline points="%s" fill="none" stroke="%s" stroke-width="1.2"/>`, points.String(), color)
}

func (c *chart) drawTimeAxis() {
	every := time.Second
	for i := 0; c.length/every > 14; i++ {
		every = every * []time.Duration{4, 5, 4}[i%3] / 2 // 1, 2, 5, 10, 20, ...
	}
	for t := time.Duration(0); t <= c.length; t += every {
		c.add(`<text x="%.1f" y="%d" text-anchor="middle">%.0fs</text>`, c.x(t), rateBottom+20, t.Seconds())
	}
}
