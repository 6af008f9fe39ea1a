// Looking up a record, its histories, and what became of one write. Nothing here writes.

const pageEvents = 100;
const outcomeMoods = { APPLIED: "good", NOT_APPLIED: "bad" };

// Each look-up gets its own element, so a slow answer can't land among a later one's findings.
async function lookUp(key, client, seq) {
  const findings = html("div", { id: "findings" });
  $("findings").replaceWith(findings);
  if (client || seq) findings.append(await describeOutcome(key, client, seq));

  const answer = await get("/v1/record", { key });
  if (answer.status !== 200) {
    findings.append(html("p", { class: "warn" }, `${answer.status === 404 ? "No record" : "The record could not be read"}: ${reasonOf(answer)}`));
    return;
  }
  const { counters = {}, states = {}, histories = {} } = answer.body;
  const rows = (kind, fields) => Object.entries(fields).map(([name, value]) => row([name, kind], value));
  findings.append(table(["Field", "Kind", "Value"], [
    ...rows("state", states),
    ...rows("counter", counters),
    ...Object.entries(histories).map(([name, length]) => row([name, "history"], `length ${length}`)),
  ]));
  for (const field of Object.keys(histories)) {
    const events = table(["#", "First sent, UTC", "Client", "Seq", `Event in ${visible(field)}`], []);
    findings.append(events);
    await addEvents(events, key, field, "0"); // The first that is kept.
  }
}

async function describeOutcome(key, client, seq) {
  if (!client || !seq) return html("p", { class: "warn" }, "A request id is a client and a seq. Give both.");
  const answer = await get("/v1/outcome", { key, client, seq });
  const { outcome = "UNKNOWN", results = [] } = answer.body;
  if (answer.body.cause === "ID_REUSED") return html("p", { id: "outcome" }, `By a follow-up: ${reasonOf(answer)}`);
  if (outcome === "INVALID" || answer.status === 0) {
    const advice = answer.status === 403 ? ". Only an admin, or a write token in the client's own name, may look up its ids." : "";
    return html("p", { id: "outcome", class: "warn" }, `The id was not looked up: ${reasonOf(answer)}${advice}`);
  }
  const details = results.flatMap(Object.entries).map(([kind, value]) => `${kind} ${visible(String(value))}`);
  return html("p", { id: "outcome" },
    html("span", { class: `pill ${outcomeMoods[outcome] ?? "warn"}` }, outcome), " ",
    details.join(", ") || reasonOf(answer));
}

// addEvents adds a page of a history, and a button for the next. 64-bit numbers stay strings.
async function addEvents(events, key, field, from) {
  const answer = await get("/v1/history", { key, field, from, limit: pageEvents });
  for (const { position, client, seq, event = "" } of answer.body.events ?? []) {
    const sent = new Date(Number(seq) / 1000).toISOString().replace("T", " ").replace("Z", "");
    events.append(row([position, sent, client, seq], event));
  }
  const next = answer.status === 200 ? answer.body.next : from;
  if (!next) return;
  const words = answer.status === 200 ? "More" : `Try again: ${reasonOf(answer)}`;
  const onclick = () => {
    more.remove();
    addEvents(events, key, field, next);
  };
  const more = html("tr", {}, html("td", { colspan: 5 }, html("button", { type: "button", onclick }, words)));
  events.append(more);
}

const table = (headings, rows) =>
  html("table", {}, html("tr", {}, ...headings.map((heading) => html("th", {}, heading))), ...rows);

const row = (cells, text) =>
  html("tr", {}, ...cells.map((cell) => html("td", {}, visible(cell))), html("td", { class: "text" }, visible(text)));

