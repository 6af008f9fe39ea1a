// A line chart of the samples.

// lines maps fields of a sample to their classes. The scale reaches at least to floor.
function drawChart(chart, lines, floor, label) {
  const { width, height } = chart.getBoundingClientRect();
  const [left, top, bottom] = [50, 8, height - 18];
  const now = samples.at(-1).time;
  // A page that was just opened fills its width sooner.
  const span = Math.min(chartSeconds, 30 * Math.ceil((now - samples[0].time + 1) / 30));
  const ceiling = roundUp(most([floor, ...Object.keys(lines).flatMap((name) => samples.map((s) => s[name]))]));
  const x = (time) => width - ((now - time) / span) * (width - left);
  const y = (value) => bottom - (value / ceiling) * (bottom - top);

  chart.replaceChildren(
    svg("text", { x: left, y: height - 2 }, `${span} s ago`),
    svg("text", { x: width, y: height - 2, "text-anchor": "end" }, "now"),
  );
  for (const value of [0, ceiling / 2, ceiling]) {
    chart.append(
      svg("line", { x1: left, x2: width, y1: y(value), y2: y(value) }),
      svg("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, label(value)),
    );
  }
  for (const [name, ink] of Object.entries(lines)) {
    if (!samples.some((s) => s[name] > 0)) continue;
    for (const run of unbrokenRuns(name)) {
      const curve = "M" + run.map((s) => `${x(s.time)},${y(s[name])}`).join("L");
      chart.append(
        svg("path", { class: `area ${ink}`, d: `${curve}V${bottom}H${x(run[0].time)}Z` }),
        svg("path", { class: `curve ${ink}`, d: curve }),
      );
    }
  }
}

// No line is drawn across a time that was not measured.
function unbrokenRuns(name) {
  const longestGap = 5;
  const runs = [];
  let previous;
  for (const sample of samples.filter((s) => !Number.isNaN(s[name]))) {
    if (!previous || sample.time - previous.time > longestGap) runs.push([]);
    runs.at(-1).push(sample);
    previous = sample;
  }
  return runs;
}

function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 2, 3, 4, 6, 8, 10].find((step) => step * unit >= value);
}

