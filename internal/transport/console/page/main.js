// Polling, and the operator's gestures.

// latest is the last overview that arrived.
let latest;
// catalogTrouble is what the last status found wrong with the catalog, if anything.
let catalogTrouble = "";

// poll runs one step at a time, and none while nobody looks.
async function poll(step, milliseconds) {
  try {
    if (!document.hidden && $("sign-in").hidden) await step();
  } finally {
    setTimeout(poll, milliseconds, step, milliseconds);
  }
}

async function refresh() {
  const answer = await get("/v1/admin/overview");
  $("sign-in").hidden = answer.status !== 401;
  $("dispute").hidden = answer.status === 401;
  $("notice").hidden = answer.status === 200 || answer.status === 401;
  $("cluster").hidden = answer.status !== 200 && (!latest || answer.status === 401);
  $("cluster").classList.toggle("stale", answer.status !== 200);
  if (answer.status !== 200) return explain(answer);

  const before = latest?.health ?? "";
  latest = answer.body;
  // Every hand-over leaves a shard without an owner for a moment. Twice in a row is an outage.
  latest.outage = [...latest.health].some((letter, shard) => letter === "x" && before[shard] === "x");
  latest.zones = arrange(latest.nodes);
  latest.byID = new Map(latest.nodes.map((node) => [node.id, node]));
  addSample(latest);
  draw();
}

function explain(answer) {
  if (answer.status === 401) {
    $("refusal").textContent = sessionStorage.getItem("token") ? reasonOf(answer) : "";
    pronounce("Signed out", "quiet");
  } else if (answer.status === 403) {
    $("notice").textContent = "Only a token with the role admin sees the nodes and shards.";
    pronounce("Look-ups only", "quiet");
  } else {
    const others = (latest?.nodes ?? []).filter((node) => node.up && node.addr !== location.host).slice(0, 6);
    const links = others.map((node) => html("a", { href: `${location.protocol}//${node.addr}/` }, node.name));
    $("notice").replaceChildren(`No news: ${reasonOf(answer)}. Any other node shows the same console.`, ...links);
    pronounce("No contact", "bad");
  }
}

// The status asks the catalog, which may be down and slow to say so, so it has its own pace.
async function refreshStatus() {
  const { status, body } = await get("/v1/admin/status");
  if (status !== 200) return;
  const { up, starting, voters, down = [], lacking = 0, balancer = "being elected" } = body.catalog;
  $("settings").textContent =
    `${counted(body.replicas, "replica")} · window ${goDuration(body.window)} · outcomes kept ${goDuration(body.keep_outcomes)}`;
  if (starting || down.length === 0) catalogTrouble = lacking > 0 ? "The catalog is short of a seat" : "";
  else catalogTrouble = up ? `catalog member down on ${down.join(", ")}` : "The catalog is down";
  $("catalog").classList.toggle("warn", catalogTrouble !== "");
  if (up) $("catalog").textContent = [`catalog on ${voters.join(", ")}`, catalogTrouble, `balancer ${balancer}`].filter(Boolean).join(" · ");
  else if (starting) $("catalog").textContent = "catalog starting";
  else $("catalog").textContent = "The catalog is down. Joins and new moves wait.";
}

// judge names the worst thing that is so.
function judge(overview) {
  const [ownerless, degraded] = [countHealth(overview, "x"), countHealth(overview, "d")];
  const down = overview.nodes.filter((node) => !node.up).length;
  const behind = overview.nodes.filter((node) => !node.ready).length;
  if (overview.outage) return [`${counted(ownerless, "shard")} without an owner`, "bad"];
  if (ownerless > 0) return [`${counted(ownerless, "shard")} between owners`, "warn"];
  if (down > 0) return [`${counted(down, "node")} down · every shard has an owner`, "warn"];
  if (degraded > 0) return [`${counted(degraded, "shard")} short of a replica`, "warn"];
  if (behind > 0) return [`${counted(behind, "node")} not ready`, "warn"];
  const { refused, lag_seconds: lag } = overview.follow_ups;
  if (refused > 0) return [`${counted(refused, "follow-up")} refused`, "warn"];
  if (lag > 10) return [`Follow-ups are ${Math.round(lag)} s behind`, "warn"];
  if (catalogTrouble) return [catalogTrouble, "warn"];
  return [overview.moving > 0 ? `Healthy · ${counted(overview.moving, "shard")} moving` : "Healthy", "good"];
}

function pronounce(words, mood) {
  if ($("verdict").textContent === words) return;
  $("verdict").textContent = words;
  $("verdict").className = `pill ${mood}`;
  document.title = `${words} – Waybill`;
}

function draw() {
  pronounce(...judge(latest));
  drawTraffic();
  drawNodes(latest);
  drawShards(latest);
  drawMoves(latest);
  drawFollowUps(latest.follow_ups);
}

function drawFollowUps({ queued, refused }) {
  $("follow-ups").textContent = queued + refused > 0 ? `follow-ups: ${queued} queued, ${refused} refused` : "";
  $("follow-ups").classList.toggle("warn", refused > 0);
}

function changeMap(change) {
  if (Object.entries(change).every(([name, value]) => map[name] === value)) return;
  Object.assign(map, change);
  drawShards(latest);
}

$("zones").onmousemove = (event) => changeMap({ node: Number(event.target.closest(".node")?.dataset.id ?? 0) });
$("zones").onmouseleave = () => changeMap({ node: 0 });
$("map").onmousemove = (event) => changeMap({ shard: shardAt(event) });
$("map").onmouseleave = () => changeMap({ shard: -1 });
for (const button of $("views").children) {
  button.onclick = () => {
    for (const other of $("views").children) other.ariaPressed = other === button;
    changeMap({ view: button.value });
  };
}

$("dispute").onsubmit = (event) => {
  event.preventDefault();
  lookUp($("key").value, $("client").value, $("seq").value);
};
$("sign-in").onsubmit = (event) => {
  event.preventDefault();
  // A header can't hold what a paste may bring along.
  sessionStorage.setItem("token", $("token").value.replace(/[^!-~]/g, ""));
  location.reload();
};
$("sign-out").hidden = !sessionStorage.getItem("token");
$("sign-out").onclick = () => {
  sessionStorage.removeItem("token");
  location.reload();
};

poll(refresh, 1000);
poll(refreshStatus, 5000);
