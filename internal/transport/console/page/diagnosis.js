// What makes the load, where writes wait, and how full the disks are.
/* global $, counted, duration, get, html, poll, visible, whole */

const shownSources = 5;

async function refreshDiagnosis() {
  const { status, body } = await get("/v1/admin/diagnosis");
  for (const panel of document.querySelectorAll(".diagnosis")) panel.classList.toggle("stale", status !== 200);
  if (status !== 200) return;
  $("silent").textContent = body.silent ? `without ${body.silent.join(", ")}` : "";
  drawSources(body);
  drawPlaces(body);
  drawDisks(body.disks);
}

function drawRows(id, headings, rows, otherwise) {
  const heading = html("tr", {}, ...headings.map((words) => html("th", {}, words)));
  $(id).replaceChildren(rows.length > 0 ? html("table", {}, heading, ...rows) : html("p", { class: "quiet" }, otherwise));
}

const plainCell = (...content) => html("td", {}, ...content);
const nameCell = (name, ...more) => html("td", { class: "name" }, html("bdi", {}, visible(name)), ...more);
const percent = (share) => (share < 0.01 ? "<1%" : `${Math.round(100 * share)}%`);
const shareCell = (share) => plainCell(html("span", { class: "gauge", "--share": Math.min(share, 1) }), percent(share));

function drawSources({ keys, clients, rate }) {
  const load = (source) => [plainCell(whole(source.rate)), shareCell(source.rate / rate)];
  const clientOf = ({ clients: [first] = [], rate: all }) =>
    first ? nameCell(first.name, html("small", {}, ` ${percent(first.rate / all)}`)) : plainCell("–");
  drawRows("busy-keys", ["Key", "Its busiest client", "A second", "Of all"],
    keys.slice(0, shownSources).map((key) => html("tr", {}, nameCell(key.name), clientOf(key), ...load(key))), "No key stands out.");
  drawRows("busy-clients", ["Client", "A second", "Of all"],
    clients.slice(0, shownSources).map((client) => html("tr", {}, nameCell(client.name), ...load(client))), "No client stands out.");
}

const placeName = ({ kind, nodes }) => (kind === "link" ? `link between ${nodes.join(" and ")}` : `${kind} on ${nodes[0]}`);
const verdictOn = (place) => ["slow", "distant"].find((word) => place[word]) ?? "";

function drawPlaces({ places, more_slow: more = 0 }) {
  const slow = places.filter((place) => place.slow).length + more;
  const otherwise = places.some((place) => place.distant) ? "only for the distance between zones" : "nowhere for long";
  $("cause").textContent = slow > 0 ? `slow: ${placeName(places[0])}${slow > 1 ? `, and ${slow - 1} more` : ""}` : otherwise;
  $("cause").className = `end ${slow > 0 ? "warn" : "good"}`;
  drawRows("places", ["Slowest places", "Median", "p99", ""], places.map((place) =>
    html("tr", { class: place.slow ? "warn" : "" }, nameCell(placeName(place)),
      plainCell(duration(place.median_seconds)), plainCell(duration(place.p99_seconds)), plainCell(verdictOn(place)))), "No node has answered.");
}

function longSpan(seconds) {
  const [unit, length] = [["day", 86400], ["hour", 3600], ["minute", 60]].find(([, each]) => seconds >= 2 * each) ?? ["second", 1];
  return counted(Math.floor(seconds / length), unit);
}

function forecastOf({ full_in_seconds: left, over_seconds: over }) {
  if (!over) return ["no forecast yet"];
  return left ? [`in ${longSpan(left)}`, html("small", {}, ` by the last ${longSpan(over)}`)] : ["not filling"];
}

function bytes(n) {
  const [unit, size] = [["TB", 1e12], ["GB", 1e9]].find(([, each]) => n >= each) ?? ["MB", 1e6];
  return `${+(n / size).toFixed(1)} ${unit}`;
}

function drawDisks(disks) {
  drawRows("disks", ["Node", "Used", "Free", "Full"], disks.map((disk) =>
    html("tr", { class: disk.urgent ? "warn" : "" }, nameCell(disk.node), shareCell(1 - disk.free_bytes / disk.size_bytes),
      plainCell(`${bytes(disk.free_bytes)} of ${bytes(disk.size_bytes)}`), plainCell(...forecastOf(disk)))), "No node has answered.");
}

poll(refreshDiagnosis, 4000);

