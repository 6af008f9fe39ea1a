// Turning the nodes' running counts into the cluster's rates and latency.

const chartSeconds = 120;
const samples = [];
let lastTraffic = {};

function addSample({ traffic, latency_bounds: bounds }) {
  const sample = { time: performance.now() / 1000, writes: 0, reads: 0, duplicates: 0, unknown: 0 };
  const within = new Array(bounds.length + 1).fill(0);
  let compared = false;
  for (const [id, now] of Object.entries(traffic)) {
    const before = lastTraffic[id];
    // A node that was silent or has restarted counts again from its next reading.
    if (!before || now.uptime <= before.uptime || now.writes < before.writes) continue;
    compared = true;
    for (const count of ["writes", "reads", "duplicates", "unknown"]) {
      sample[count] += (now[count] - before[count]) / (now.uptime - before.uptime);
    }
    now.latency.forEach((count, i) => (within[i] += count - before.latency[i]));
  }
  lastTraffic = traffic;
  if (!compared) return;
  samples.push({ ...sample, p50: quantile(0.5, within, bounds), p99: quantile(0.99, within, bounds) });
  while (samples[0].time < sample.time - chartSeconds) samples.shift();
}

// quantile interpolates inside a bucket, as Prometheus does, and so never exceeds the last bound.
function quantile(share, within, bounds) {
  const rank = share * within.at(-1);
  if (rank <= 0) return NaN;
  const i = within.findIndex((count) => count >= rank);
  if (i === bounds.length) return bounds.at(-1);
  const [low, below] = i === 0 ? [0, 0] : [bounds[i - 1], within[i - 1]];
  return low + ((bounds[i] - low) * (rank - below)) / (within[i] - below);
}

function drawTraffic() {
  const latest = samples.at(-1);
  if (!latest) return;
  const rates = { writes: "first", reads: "second", duplicates: "third", unknown: "fourth" };
  const waits = { p99: "third", p50: "first" };
  for (const name in rates) $(name).textContent = whole(latest[name]);
  $("unknown").classList.toggle("none", latest.unknown === 0);
  for (const name in waits) $(name).textContent = duration(latest[name]);
  drawChart($("rate-chart"), rates, 10, brief);
  drawChart($("latency-chart"), waits, 0.002, duration);
}

