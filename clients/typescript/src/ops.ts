// The operations of a write, in the form that goes over HTTP.

import { fits, integer, maxKeyBytes, text, type Integer } from "./checks.js";

export type Op = Readonly<Record<string, Readonly<Record<string, string | number | undefined>>>>;

/** Operations on another record, which apply exactly once if the write that has them does. */
export interface FollowUp {
  key: string;
  ops: readonly Op[];
}

/** Operations on another record, which apply together with the write that has them, or not at all. They may have conditions. */
export interface Part {
  key: string;
  ops: readonly Op[];
}

/** What a write does to other records than its own. */
export interface OtherRecords {
  followUps?: readonly FollowUp[];
  /** Up to 16, which need a cluster in format 9. Put the busiest record in the write's own key. */
  parts?: readonly Part[];
}

/** A write without its id. */
export interface Content {
  key: string;
  ops: Op[];
  then: FollowUp[];
  /** Older nodes refuse this field even if it is empty, so only a write with parts has it. */
  with?: Part[];
}

export const partKeysOf = (write: Content): string[] | undefined => write.with?.map(({ key }) => key);

/** That fits the largest write, if each of JSON's escapes counts as one byte. */
const maxWriteBytes = 300_000;
const maxParts = 16;

/** Adds to a counter, unless the total would pass min or max. The result is the total. */
export function add(field: string, amount: Integer, bounds: { min?: Integer; max?: Integer } = {}): Op {
  const [min, max] = [bounds.min, bounds.max].map((n) => (n === undefined ? n : integer(n)));
  return { add: { field: text(field), amount: integer(amount), min, max } };
}

/** Adds an event to a history. The result is its position. */
export function append(field: string, event: string): Op {
  return { append: { field: text(field), event: text(event) } };
}

/** Changes a state, if it is `from`. One that was never set is "". The result is the new state. */
export function move(field: string, from: string, to: string): Op {
  return { move: { field: text(field), from: text(from), to: text(to) } };
}

/** Sets the record's time to live, or clears it with 0. The result is the deadline, in cluster time. */
export function expire(seconds: number): Op {
  return { expire: { ttl_seconds: Number(integer(seconds, 0n, 2n ** 32n - 1n)) } };
}

/** Sets a state, whatever it was. The result is the new state. */
export function setState(field: string, to: string): Op {
  return { set: { field: text(field), to: text(to) } };
}

/** Deletes a field of any kind. The result is whether it was there. */
export function deleteField(field: string): Op {
  return { delete: { field: text(field) } };
}

/** Drops a history's events below a position. The result is the first position that is kept. */
export function trim(field: string, before: Integer): Op {
  return { trim: { field: text(field), before: integer(before, 0n, 2n ** 64n - 1n) } };
}

/** JSON would turn NaN into null, and a node would take null for 0 or "". */
function unchanged(_: string, value: unknown): unknown {
  if (value === null) {
    throw new TypeError("an operation has null for a value");
  }
  if (typeof value === "number") {
    integer(value);
  }
  return typeof value === "string" ? text(value) : value;
}

/** Returns a copy that the caller can no longer change. */
export function content(key: string, ops: readonly Op[], options: OtherRecords): Content {
  // Those are their names over HTTP, and no compiler stops it in plain JavaScript.
  if ("then" in options) {
    throw new TypeError("follow-ups go in the option followUps, not then");
  }
  if ("with" in options) {
    throw new TypeError("parts go in the option parts, not with");
  }
  const { followUps: then = [], parts = [] } = options;
  const keys = parts.map((part) => text(part.key));
  if (keys.length > 0 && (keys.length > maxParts || new Set([key, ...keys]).size <= keys.length || !keys.every((its) => fits(its, maxKeyBytes)))) {
    throw new RangeError(`a write has up to ${maxParts} parts, each with a key of its own of 1 to ${maxKeyBytes} bytes`);
  }
  const json = JSON.stringify({ key: text(key), ops, then, with: keys.length > 0 ? parts : undefined }, unchanged);
  // A node may hang up on such a write, or a gateway refuse it, which would look like an outage.
  if (!fits(key, maxKeyBytes) || Buffer.byteLength(json.replace(/\\u....|\\./g, "?")) > maxWriteBytes) {
    throw new RangeError(`a key has 1 to ${maxKeyBytes} bytes, and a write at most ${maxWriteBytes}`);
  }
  return JSON.parse(json);
}
