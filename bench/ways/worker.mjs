// The worker for TypeScript's library. worker.go has the protocol, and README.md the modes.

import { deepStrictEqual } from "node:assert";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import { add, append, Client } from "../../clients/typescript/dist/index.js";
import { Outbox } from "../../clients/typescript/dist/outbox.js";

const [keys, pacedRate, putters, vanParcels, vanEvents] = [1000, 250, 64, 200, 5];
const upTo = (count) => Array.from({ length: count }, (_, n) => n);
const check = (n, outcome) => deepStrictEqual(outcome.results, Array(2).fill(BigInt(Math.floor(n / keys) + 1)), `write ${n}: ${outcome.reason}`);

async function flood({ client, write, count }) {
  const checked = [];
  for (let n = 0; n < count; n++) {
    await client.room();
    checked.push(client.writeAsync(...write(n)).then((outcome) => check(n, outcome)));
  }
  await Promise.all(checked);
}

async function paced({ client, write, count }) {
  const [began, waits] = [performance.now(), []];
  for (let n = 0; n < count; n++) {
    const due = began + (1000 * n) / pacedRate;
    if (due > performance.now()) {
      await sleep(due - performance.now());
    }
    waits.push(client.writeAsync(...write(n)).then((outcome) => check(n, outcome)).then(() => performance.now() - due));
  }
  return Promise.all(waits);
}

async function van({ client, write, count, event }) {
  const waits = [];
  for (let n = 0; n < count; n++) {
    const began = performance.now();
    const records = await client.getAll(upTo(vanParcels).map((i) => write(i)[0]), { last: vanEvents });
    waits.push(performance.now() - began);
    records.forEach((record) => deepStrictEqual(record.events.history.events.map((e) => e.event), Array(vanEvents).fill(event)));
  }
  return waits;
}

/** So many callers put, each once its last is on disk. */
const outboxWith = (callers) => async ({ client, name, write, count }) => {
  const outbox = new Outbox(name, client);
  let next = 0;
  await Promise.all(upTo(callers).map(async () => {
    while (next < count) {
      await outbox.putAsync(...write(next++));
    }
  }));
  for (let n = 0; n < count; n++) {
    check(n, await outbox.wait(n + 1));
  }
  outbox.close();
};

const modes = { flood, paced, van, puts: outboxWith(putters), backlog: outboxWith(0) };
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
for await (const order of lines) {
  const [mode, address, name, count, event] = order.split(" ");
  const write = (n) => [`${name}/${n % keys}`, [add("n", 1), append("history", event)]];
  if (mode === "backlog") {
    const offline = new Outbox(name, new Client({ name: "bench", nodes: ["http://127.0.0.1:1"] }));
    await Promise.all(upTo(Number(count)).map((n) => offline.putAsync(...write(n))));
    offline.close();
  }
  console.log();
  await lines.next();
  const client = new Client({ name: "bench", nodes: [`http://${address}`] });
  const waits = (await modes[mode]({ client, name, write, event, count: Number(count) })) ?? [];
  client.close();
  console.log(waits.map((wait) => Math.round(1000 * wait)).join(" "));
}
