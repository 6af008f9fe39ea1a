// The stream of all changes: docs/clients/changes.md.

import { integer, text } from "./checks.js";
import { uptime } from "./clock.js";
import { Unavailable } from "./errors.js";
import type { Op } from "./ops.js";
import { valueOf, type Body, type Result } from "./outcomes.js";
import { recordOf, type StoredRecord } from "./reads.js";
import { bodyOf, type Transport } from "./transport.js";

export interface ChangeOptions {
  /** That of the last page that was dealt with. */
  cursor?: string;
  /** Where to start without one. With "records", each record comes as it is, and then its changes. A time needs format 9. */
  from?: "oldest" | "now" | "records" | Date;
  /** Keeps going. Otherwise the pages end once they have every change that was acknowledged before the first. */
  follow?: boolean;
  prefix?: string;
  /** One part of the shards, from 1 to parts. */
  part?: number;
  parts?: number;
  /** Has the nodes' metrics show the lag. */
  name?: string;
  /** Goes on as `from` says where it would be refused as TRIMMED or REWOUND, until it has first caught up. With a cursor, `from` can't be a time for that. */
  acceptLoss?: boolean;
  /** About half the size of a page, which must arrive within 30 s. The default is 1 MiB. */
  maxBytes?: number;
  /** Nothing else ends the retrying. */
  signal?: AbortSignal;
}

export interface Change {
  kind: "WRITE" | "FOLLOW_UP" | "EXPIRY" | "RECORD";
  shard: number;
  /** It rises from one change of a shard to the next. */
  position: bigint;
  /** Cluster time in microseconds. */
  time: bigint;
  key: string;
  /** A write or a follow-up has the write's id, its operations as HTTP has them, and a result for each. */
  client?: string;
  seq?: string;
  ops: Op[];
  results: Result[];
  record?: StoredRecord;
}

export interface ChangePage {
  changes: Change[];
  /** Save it with the effects of these changes, even if there are none. */
  cursor: string;
  /** Every change that was acknowledged before this cluster time has been given. */
  through: bigint;
  /** The shards in which this page has accepted a loss. */
  lost: number[];
  /** Another after each recovery or restore, when positions may go back. */
  lineage: string;
}

/** A node holds a request for so long, which is well within the silence that a link allows. */
const waitMillis = 2000;
// A node gives a page 30 s to arrive. So after one that did not, pages are smaller, down to the least. They grow again while they take under `quick` ms.
const defaultSize = 1 << 20;
const leastSize = 16 << 10;
const quick = 3000;
const maxCursor = 1_000_000;

const count = (n = 0): number => Number(integer(n, 0n, 2n ** 32n - 1n));

function changeOf({ kind = "WRITE", shard, position, time, key, client, seq, ops = [], results = [], record }: Body): Change {
  return { kind, shard, position: BigInt(position), time: BigInt(time), key, client, seq, ops, results: results.map(valueOf), record: record && recordOf(record) };
}

export async function* changePages(transport: Transport, options: ChangeOptions): AsyncGenerator<ChangePage, void> {
  const { cursor = "", from = "oldest", prefix = "", name = "", acceptLoss = false, follow = false, signal = new AbortController().signal } = options;
  if (text(cursor).length + text(prefix).length + text(name).length > maxCursor) {
    throw new RangeError("the cursor, the prefix or the name is far too long");
  }
  const start = from instanceof Date ? { cursor: cursor || from.toISOString(), from: "OLDEST" } : { cursor, from: text(from).toUpperCase() };
  const request: Body = {
    ...start, prefix, name, acceptLoss: acceptLoss && !(cursor && from instanceof Date), part: count(options.part), parts: count(options.parts),
  };
  const wanted = count(options.maxBytes) || defaultSize;
  let size = wanted;
  const shrinks = (cause: unknown): boolean => cause === "UNREACHABLE" && size > leastSize;
  for (;;) {
    const began = uptime();
    let body: Body;
    try {
      body = bodyOf(await transport.call("/v1/changes", { ...request, maxBytes: size }, { signal, givesUp: (last) => shrinks(last.body.cause) }))!;
    } catch (error) {
      if (!(error instanceof Unavailable && shrinks(error.cause))) {
        throw error;
      }
      size = Math.max(Math.floor(size / 4), leastSize);
      continue;
    }
    if (uptime() - began < quick && body.more) {
      size = Math.min(2 * size, wanted);
    }
    const through = BigInt(body.through ?? 0);
    yield { changes: body.changes.map(changeOf), cursor: body.cursor, through, lost: body.lost ?? [], lineage: body.lineage ?? "" };
    if (!follow && through >= BigInt(request.until ??= String(BigInt(body.now) + 1n))) {
      return;
    }
    Object.assign(request, { cursor: body.cursor, waitMillis, acceptLoss: request.acceptLoss && Boolean(body.more) });
  }
}
