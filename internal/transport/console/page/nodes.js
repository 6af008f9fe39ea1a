// The nodes, zone by zone.

// With more nodes than this, cards shrink to chips and the legend names zones.
const roomyNodes = 12;
// Red and amber are kept for trouble.
const zoneHues = [258, 178, 312, 140, 220, 285];

// arrange gives each node a colour, as a shade of its zone's, and returns the zones.
function arrange(nodes) {
  const zones = [...new Set(nodes.map((n) => n.zone))].sort().map((name) => ({
    name: name || "no zone",
    nodes: nodes.filter((n) => n.zone === name),
  }));
  zones.forEach((zone, z) => {
    const hue = zoneHues[z % zoneHues.length];
    zone.colour = `oklch(0.68 0.13 ${hue})`;
    zone.nodes.forEach((node, i) => {
      // Steps of the golden ratio keep any number of shades apart.
      const shade = ((0.5 + i * 0.618) % 1) - 0.5;
      node.colour = `oklch(${0.68 + shade * 0.3} 0.13 ${zones.length > 1 ? hue : zoneHues[i % zoneHues.length]})`;
    });
  });
  return zones;
}

function stateOf(node) {
  if (!node.up) return ["down", "bad"];
  if (node.draining) return [node.empty ? "drained" : "draining", "warn"];
  return node.ready ? ["ready", "good"] : ["not ready", "warn"];
}

function factsOf(node) {
  if (!node.up) return `${counted(node.shards, "shard")} placed here`;
  if (node.reason) return node.reason;
  return `owns ${whole(node.owned)} · ${counted(node.replicas, "replica")} · ${whole(node.load)} requests/s`;
}

function drawNodes({ nodes, zones }) {
  const busiest = most([1, ...nodes.map((n) => n.load)]);
  const up = (some) => `${some.filter((n) => n.up).length} of ${some.length} up`;
  $("node-count").textContent = [up(nodes), ...countTroubles(nodes)].join(" · ");
  $("zones").classList.toggle("crowded", nodes.length > roomyNodes);
  $("zones").style.setProperty("--chip", `${Math.min(most(nodes.map((n) => n.name.length)), 16) + 2}ch`);
  $("zones").replaceChildren(...zones.map((zone) =>
    html("div", {},
      html("h3", {}, zone.nodes.length > 1 ? `${zone.name} · ${up(zone.nodes)}` : zone.name),
      html("div", { class: "members" }, ...zone.nodes.map((node) => nodeCard(node, busiest))))));
}

// A chip has room for a colour only, so the heading says what the colours mean.
function countTroubles(nodes) {
  const states = nodes.map((node) => stateOf(node)[0]).filter((state) => state !== "ready");
  return [...new Set(states)].map((state) => `${states.filter((other) => other === state).length} ${state}`);
}

function nodeCard(node, busiest) {
  const [state, mood] = stateOf(node);
  const attributes = { class: "node", "data-id": node.id, "data-name": node.name, "data-mood": mood, "--ink": node.colour };
  return html("div", attributes,
    html("div", {},
      html("b", {}, node.name),
      html("small", {}, node.addr + (node.catalog ? " · catalog" : "")),
      html("span", { class: `state ${mood}` }, state)),
    html("div", {}, html("small", {}, factsOf(node))),
    html("div", { class: "bar", "--share": node.load / busiest }));
}

