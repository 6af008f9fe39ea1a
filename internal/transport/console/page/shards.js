// The map, with a square for each shard, and the moves in progress.

const healths = {
  ".": { words: "healthy", colour: "--calm" },
  m: { words: "moving", colour: "--first" },
  d: { words: "short of a replica", colour: "--warn" },
  x: { words: "without an owner", colour: "--bad" },
};

// The operator chooses the view, and may point at a node or a shard.
const map = { view: "owner", node: 0, shard: -1, columns: 1, side: 1 };

const countHealth = (overview, letter) => overview.health.split(letter).length - 1;

// Each view returns a shard's colour, and a legend of words and colours.
const views = {
  owner({ nodes, zones, owners, byID }) {
    const owned = (group) => whole(sum((group.nodes ?? [group]).map((n) => n.owned)));
    const groups = nodes.length > roomyNodes ? zones : nodes;
    const ownerless = themeColour("--bad");
    return {
      colourOf: (shard) => byID.get(owners[shard])?.colour ?? ownerless,
      legend: groups.map((group) => [`${group.name} ${owned(group)}`, group.colour]),
    };
  },
  load({ loads }) {
    const busiest = most([1, ...loads]);
    const [cold, hot] = [themeColour("--line"), themeColour("--third")];
    // The square root keeps ordinary shards apart beside one hot one.
    const heat = (load) => `color-mix(in oklab, ${hot} ${Math.round(100 * Math.sqrt(load / busiest))}%, ${cold})`;
    return {
      colourOf: (shard) => heat(loads[shard]),
      legend: [0, busiest / 4, busiest].map((load) => [`${brief(load)} requests/s`, heat(load)]),
    };
  },
  health(overview) {
    const kinds = Object.entries(healths);
    const colours = Object.fromEntries(kinds.map(([letter, kind]) => [letter, themeColour(kind.colour)]));
    return {
      colourOf: (shard) => colours[overview.health[shard]],
      legend: kinds.map(([letter, kind]) => [`${whole(countHealth(overview, letter))} ${kind.words}`, colours[letter]]),
    };
  },
};

function drawShards(overview) {
  const { owners } = overview;
  const { colourOf, legend } = views[map.view](overview);
  const pen = sizeMap(owners.length);
  const gap = Math.max(1, Math.round(map.side / 8));
  const edge = (place) => Math.round(place * map.side);
  owners.forEach((owner, shard) => {
    const [column, row] = [shard % map.columns, Math.floor(shard / map.columns)];
    pen.globalAlpha = map.node && owner !== map.node ? 0.12 : 1;
    pen.fillStyle = colourOf(shard);
    pen.beginPath();
    pen.roundRect(edge(column), edge(row), edge(column + 1) - edge(column) - gap, edge(row + 1) - edge(row) - gap, gap);
    pen.fill();
  });
  $("shard-count").textContent = `${whole(owners.length - countHealth(overview, "x"))} of ${whole(owners.length)} owned`;
  $("legend").replaceChildren(...legend.map(([words, colour]) => html("span", { "--ink": colour }, words)));
  $("pointed").textContent = describePointed(overview);
}

// sizeMap picks squares that fill the width, and about the same height for any number of shards.
function sizeMap(shards) {
  const [canvas, height, largest] = [$("map"), 170, 40];
  const width = Math.max(canvas.clientWidth, 1);
  map.columns = Math.ceil(width / Math.min(largest, Math.sqrt((width * height) / shards)));
  map.side = width / map.columns;
  canvas.width = width * devicePixelRatio;
  canvas.height = Math.ceil(Math.ceil(shards / map.columns) * map.side) * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  return pen;
}

function shardAt({ offsetX, offsetY }) {
  return Math.floor(offsetY / map.side) * map.columns + Math.floor(offsetX / map.side);
}

function describePointed({ byID, owners, loads, health }) {
  const node = byID.get(map.node);
  if (node) return `${node.name} at ${node.addr} · ${stateOf(node)[0]} · ${factsOf(node)}`;
  if (!(map.shard in owners)) return "Point at a node or a shard";
  const owner = byID.get(owners[map.shard])?.name ?? "nobody";
  return `shard ${map.shard} · owned by ${owner} · ${healths[health[map.shard]].words} · ${brief(loads[map.shard])} requests/s`;
}

function drawMoves({ moves, moving }) {
  $("moving").hidden = moving === 0;
  $("move-count").textContent = `${whole(moving)} in progress` + (moving > moves.length ? `, the first ${moves.length} shown` : "");
  $("moves").replaceChildren(...moves.map((move) => {
    const [way, step] = describeMove(move);
    return html("div", {}, html("b", {}, `shard ${move.shard}`), html("span", {}, way), html("small", { class: "end" }, step));
  }));
}

function describeMove({ owner, replicas, placement, learners = [] }) {
  const leaving = replicas.filter((name) => !placement.includes(name));
  const arriving = placement.filter((name) => !replicas.includes(name) || learners.includes(name));
  if (arriving.length > 0) return [`${leaving.join(", ")} → ${arriving.join(", ")}`, learners.length > 0 ? "copying" : "starting"];
  if (owner !== placement[0]) return [`${owner} → ${placement[0]}`, "handing over"];
  return [placement.join(", "), "finishing"];
}

