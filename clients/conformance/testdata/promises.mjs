// What only TypeScript has: two kinds of put, and a full queue that throws.

import { deepEqual, equal, rejects, throws } from "node:assert/strict";
import { readFileSync } from "node:fs";

import { Client, QueueFull, add } from "@parcelwise/waybill";
import { Outbox, OutboxFull } from "@parcelwise/waybill/outbox";

const offline = () => new Client({ name: "scanner-17", nodes: ["http://127.0.0.1:1"] });
const ops = [add("cents", 4000)];
const commits = () => readFileSync("promises.db").readUInt32BE(24); // SQLite counts them in its header.

// Puts are numbered in the order of their calls, and those that wait share a commit. One that is refused spoils no other.
let outbox = new Outbox("promises.db", offline(), { maxWrites: 103 });
const before = commits();
const first = Array.from({ length: 100 }, () => outbox.putAsync("parcel", ops));
equal(outbox.put("parcel", ops), 101);
deepEqual(await Promise.all(first), first.map((_, n) => n + 1));
equal(commits(), before + 1);
const last = [1, 2, 3].map(() => outbox.putAsync("parcel", ops));
const waiting = outbox.wait(1);
outbox.close();
await Promise.all([rejects(last.pop(), OutboxFull), rejects(waiting), rejects(outbox.putAsync("parcel", ops), /closed/)]);
deepEqual(await Promise.all(last), [102, 103]);
outbox = new Outbox("promises.db", offline());
equal(outbox.last(), 103);
outbox.close();

// A caller that does not wait for room is stopped before it can make a later write.
const client = offline();
const writes = Array.from({ length: 20_000 }, () => client.writeAsync("parcel", ops));
throws(() => client.writeAsync("parcel", ops), QueueFull);
const room = client.room();
client.close();
await room;
deepEqual(new Set((await Promise.all(writes)).map((outcome) => outcome.cause)), new Set(["NOT_SENT"]));

// Any number of callers may wait for room at once, and none is then refused.
const crowded = offline();
const callers = Array.from({ length: 30_000 }, async () => {
  await crowded.room();
  return crowded.writeAsync("parcel", ops);
});
setImmediate(() => crowded.close());
await Promise.all(callers);
