package report

import (
	"cmp"
	"fmt"
	"image/color"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
)

// Waits outside this range, in milliseconds, are drawn at its edge.
const floor, ceiling = 1, 1000

// colors stay apart for colour-blind readers too.
var colors = []color.RGBA{{0, 114, 178, 255}, {86, 180, 233, 255}, {0, 158, 115, 255}, {230, 159, 0, 255}, {204, 121, 167, 255}}

// Plot draws each system's p99 against its throughput, as SVG.
func Plot(trials []Trial, systems []string, path string) error {
	p := plot.New()
	p.Title.Text = "Deduplicated writes on three durable replicas"
	p.X.Label.Text, p.Y.Label.Text = "thousands of acknowledged writes a second", "p99 wait, ms"
	p.Legend.Padding = 3
	p.Y.Scale = plot.LogScale{}
	p.Y.Tick.Marker = plot.ConstantTicks{
		{Value: floor, Label: "1"}, {Value: 5, Label: "5"}, {Value: 10, Label: "10"}, {Value: 20, Label: "20"},
		{Value: Limit, Label: "50"}, {Value: 100, Label: "100"}, {Value: 300, Label: "300"}, {Value: ceiling, Label: "1000+"},
	}
	limit := plotter.NewFunction(func(float64) float64 { return Limit })
	limit.Dashes = []vg.Length{4, 4}
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{230}, color.Gray{230}
	p.Add(grid, limit)

	for i, system := range systems {
		points := curve(trials, system)
		if len(points) == 0 {
			continue
		}
		line, marks, err := plotter.NewLinePoints(points)
		if err != nil {
			return err
		}
		line.Color, line.Width = colors[i%len(colors)], 1.5
		marks.Color, marks.Shape, marks.Radius = line.Color, plotutil.Shape(i), 3
		p.Add(line, marks)
		best, _ := Best(trials, system)
		p.Legend.Add(fmt.Sprintf("%s: %.1fk at p99 ≤ %d ms", system, best.Applied/1000, Limit), line, marks)
	}
	p.X.Min, p.X.Max, p.Y.Min, p.Y.Max = 0, max(1, p.X.Max*1.05), floor, ceiling
	return p.Save(640, 380, path)
}

// curve goes by the offered rate, so it bends back where overload lowers the throughput.
func curve(trials []Trial, system string) (points plotter.XYs) {
	byRate := func(a, b Trial) int { return cmp.Compare(a.Offered, b.Offered) }
	for _, t := range slices.SortedFunc(slices.Values(trials), byRate) {
		if t.System == system && t.Applied > 0 && (t.Verdict == Passed || t.Verdict == Slow) {
			points = append(points, plotter.XY{X: t.Applied / 1000, Y: min(max(t.P99, floor), ceiling)})
		}
	}
	return points
}
