// speed.mjs PORT DIR. Each trial adds 1 and a 100-byte event to 1,000 keys in turn, so a write's place tells its results.

import { deepStrictEqual } from "node:assert";
import { setTimeout as sleep } from "node:timers/promises";

import { add, append, Client } from "../../clients/typescript/dist/index.js";
import { Outbox } from "../../clients/typescript/dist/outbox.js";
import { delay } from "./delay.mjs";

const [port, dir] = process.argv.slice(2);
const keys = 1000;
const ops = [add("scans", 1), append("history", "x".repeat(100))];
const upTo = (count) => Array.from({ length: count }, (_, n) => n);
const check = (n, outcome) => deepStrictEqual(outcome.results, Array(2).fill(BigInt(Math.floor(n / keys) + 1)), `write ${n}: ${outcome.reason}`);

/** If queued is set, the writes are put offline first, and the time counts from the opening of the file. */
async function trial(name, roundTrip, count, work, queued = false) {
  const [proxy, path, keyOf] = [await delay(Number(port), roundTrip), `${dir}/${name.replace(/\W/g, "")}`, (n) => `${name}/${n % keys}`];
  if (queued) {
    const offline = new Outbox(path, new Client({ name: "bench", nodes: [proxy.url] }));
    const puts = upTo(count).map((n) => offline.putAsync(keyOf(n), ops));
    offline.close(); // It commits them, and sends nothing.
    await Promise.all(puts);
  }
  const [client, began] = [new Client({ name: "bench", nodes: [proxy.url] }), performance.now()];
  const more = await work({ client, path, keyOf, count });
  const seconds = (performance.now() - began) / 1000;
  console.log(`${name.padEnd(34)} ${count} writes in ${seconds.toFixed(2)} s, ${Math.round(count / seconds)} a second, ${proxy.requests()} requests${more ?? ""}`);
  client.close();
  const records = await new Client({ name: "bench", nodes: [`http://127.0.0.1:${port}`] }).getAll(upTo(keys).map(keyOf));
  deepStrictEqual(records.reduce((total, record) => total + record.counters.scans, 0n), BigInt(count));
}

async function flood({ client, keyOf, count }) {
  const checked = [];
  for (let n = 0; n < count; n++) {
    await client.room();
    checked.push(client.writeAsync(keyOf(n), ops).then((outcome) => check(n, outcome)));
  }
  await Promise.all(checked);
}

/** A write's time counts from when it was due. The first second, which opens the connections, is left out. */
async function paced({ client, keyOf, count }) {
  const [rate, began, times] = [250, performance.now(), []];
  for (let n = 0; n < count; n++) {
    const due = began + (1000 * n) / rate;
    if (due > performance.now()) {
      await sleep(due - performance.now());
    }
    times.push(client.writeAsync(keyOf(n), ops).then((outcome) => check(n, outcome)).then(() => performance.now() - due));
  }
  const took = (await Promise.all(times)).slice(rate).sort((a, b) => a - b);
  return [50, 99].map((p) => `, p${p} ${Math.round(took[Math.floor((took.length * p) / 100)])} ms`).join("");
}

/** So many callers put, each once its last is on disk. Without any, the writes are queued already. */
const outboxWith = (callers) => async ({ client, path, keyOf, count }) => {
  const outbox = new Outbox(path, client);
  let next = 0;
  await Promise.all(upTo(callers).map(async () => {
    while (next < count) {
      await outbox.putAsync(keyOf(next++), ops);
    }
  }));
  for (let n = 0; n < count; n++) {
    check(n, await outbox.wait(n + 1));
  }
  outbox.close();
};

await trial("warm-up", 30, 20_000, flood);
await trial("async, 30 ms", 30, 100_000, flood);
await trial("async at 250/s, 30 ms", 30, 2500, paced);
await trial("outbox, 2,000 queued, 150 ms", 150, 2000, outboxWith(0), true);
await trial("outbox, 20,000 queued, 30 ms", 30, 20_000, outboxWith(0), true);
await trial("outbox, 64 callers put, 30 ms", 30, 20_000, outboxWith(64));
await trial("outbox, 1 caller puts, 30 ms", 30, 2000, outboxWith(1));
