// Lets the conformance suite drive the TypeScript library.

import { readFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { createInterface } from "node:readline";

import * as waybill from "@parcelwise/waybill";
import { Outbox } from "@parcelwise/waybill/outbox";

let client, outbox, timeout;
const started = [];

const number = (value) => (typeof value === "string" ? BigInt(value) : value);

function opOf({ add, append, move, set, trim, expire, delete: remove }) {
  if (add) return waybill.add(add.field, number(add.amount), { min: number(add.min), max: number(add.max) });
  if (append) return waybill.append(append.field, append.event);
  if (set) return waybill.setState(set.field, set.to);
  if (trim) return waybill.trim(trim.field, number(trim.before));
  if (expire) return waybill.expire(expire.ttl_seconds);
  if (remove) return waybill.deleteField(remove.field);
  return waybill.move(move.field, move.from, move.to);
}

const inTime = ({ timeout_ms }) => ({ signal: AbortSignal.timeout(timeout_ms ?? timeout) });
const recordsOf = (list = []) => list.map(({ key, ops }) => ({ key, ops: ops.map(opOf) }));
const othersOf = (command) => ({ followUps: recordsOf(command.then), parts: recordsOf(command.with) });

const verbs = {
  open({ name, nodes, ca, token, token_file, cluster, timeout_ms, outbox: path, second_outbox }) {
    const renewToken = () => readFile(token_file, "utf8");
    client = new waybill.Client({ name, nodes, tls: ca ? { ca: readFileSync(ca) } : undefined, token, renewToken, cluster });
    outbox = path === undefined ? path : new Outbox(path, client);
    if (second_outbox) {
      new Outbox(second_outbox, client);
    }
    timeout = timeout_ms;
  },
  write: ({ key, ops, ...rest }) => client.write(key, ops.map(opOf), { ...inTime(rest), ...othersOf(rest) }),
  async write_async({ key, ops, ...rest }) {
    await client.room(key, othersOf(rest));
    return { number: started.push(client.writeAsync(key, ops.map(opOf), othersOf(rest))) };
  },
  wait_async: ({ number }) => started[number - 1],
  retry: ({ id, ops, ...rest }) => client.retry(id, ops.map(opOf), { ...inTime(rest), ...othersOf(rest) }),
  new_id: async ({ key, ...rest }) => ({ id: await client.newID(key, inTime(rest)) }),
  cancel: ({ id, ...rest }) => client.cancel(id, inTime(rest)),
  outcome: ({ id, ...rest }) => client.outcome(id, inTime(rest)),
  get: ({ key, max_stale_ms: maxStaleMillis }) => client.get(key, { maxStaleMillis }),
  async records({ keys, field, limit, max_stale_ms: maxStaleMillis }) {
    return { records: (await client.getAll(keys, { last: limit, maxStaleMillis })).map((record) => ({ ...record, events: record?.events[field]?.events })) };
  },
  async list({ key, cursor, limit }) {
    const records = [];
    for await (const record of client.list(key, { after: cursor, pageSize: limit })) {
      records.push(record);
    }
    return { records };
  },
  history: ({ key, field, from, limit, max_stale_ms: maxStaleMillis }) => client.history(key, field, { from: BigInt(from), limit, maxStaleMillis }),
  history_newest_first({ key, field, from, limit, max_stale_ms: maxStaleMillis }) {
    return client.history(key, field, { from: BigInt(from), limit, newestFirst: true, maxStaleMillis });
  },
  newest: ({ key, field, limit, max_stale_ms: maxStaleMillis }) => client.newest(key, field, limit, { maxStaleMillis }),
  follow: async ({ key, field, cursor }) => (await client.follow(key, field, { cursor }).next()).value,
  async changes({ cursor, start, key, part, parts, follow, acceptLoss }) {
    const changes = [];
    for await (const page of client.changes({ cursor, from: start.includes(":") ? new Date(start) : start, prefix: key, part, parts, follow, acceptLoss })) {
      changes.push(...page.changes.map((c) => ({ ...c, event: c.ops[1]?.append.event, counters: Object.keys(c.record?.counters ?? {}).length })));
      cursor = page.cursor;
      if (follow && changes.length > 0) break;
    }
    return { changes, cursor };
  },
  async put({ key, ops, note, ticket, ...rest }) {
    return { number: await outbox[ticket ? "putAsync" : "put"](key, ops.map(opOf), { note, ...othersOf(rest) }) };
  },
  last: () => ({ number: outbox.last() }),
  wait: ({ number }) => outbox.wait(number),
  forget: ({ number }) => outbox.forget(number),
  status: () => ({ trouble: String((outbox ?? client).trouble ?? "") }),
  read_file: ({ file }) => void readFileSync(file),
  close: () => (outbox ?? client).close(),
};

async function replyTo(command) {
  try {
    const reply = verbs[command.do](command);
    // A caller may use its objects for something else as soon as it has made the call.
    Object.assign(command.id ?? {}, { seq: "1", key: "another" });
    return (await reply) ?? {};
  } catch (error) {
    return error instanceof waybill.Refused ? { cause: error.cause } : { error: String(error), doubt: error.constructor.name === "InDoubt" };
  }
}

const begun = new Map();
const asText = (name, value) => (name !== "doubt" && ["bigint", "boolean"].includes(typeof value) ? String(value) : value);
for await (const line of createInterface({ input: process.stdin })) {
  const command = JSON.parse(line);
  let reply = {};
  if (command.do === "join") {
    reply = await begun.get(command.ticket);
  } else if (command.ticket) {
    begun.set(command.ticket, replyTo(command));
  } else {
    reply = await replyTo(command);
  }
  console.log(JSON.stringify(reply, asText));
}
