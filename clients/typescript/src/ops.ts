// The operations of a write, in the form that goes over HTTP.

export type Op = Readonly<Record<string, Readonly<Record<string, string | number | undefined>>>>;

/** Operations on another record, which apply exactly once if the write that has them does. */
export interface FollowUp {
  key: string;
  ops: readonly Op[];
}

/** A write without its id. */
export interface Content {
  key: string;
  ops: Op[];
  then: FollowUp[];
}

const maxKeyBytes = 512;
const maxWriteBytes = 1_000_000;

type Integer = bigint | number;

function exactly(n: Integer | undefined): string | undefined {
  if (typeof n === "number" && !Number.isSafeInteger(n)) {
    throw new RangeError(`${n} is not a safe integer: count cents, and give large amounts as bigint`);
  }
  return n?.toString();
}

/** Adds to a counter, unless the total would pass min or max. The result is the total. */
export function add(field: string, amount: Integer, bounds: { min?: Integer; max?: Integer } = {}): Op {
  return { add: { field, amount: exactly(amount), min: exactly(bounds.min), max: exactly(bounds.max) } };
}

/** Adds an event to a history. The result is its position. */
export function append(field: string, event: string): Op {
  return { append: { field, event } };
}

/** Changes a state, if it is `from`. One that was never set is "". The result is the new state. */
export function move(field: string, from: string, to: string): Op {
  return { move: { field, from, to } };
}

/** Sets the record's time to live, or clears it with 0. The result is the deadline, in cluster time. */
export function expire(seconds: number): Op {
  return { expire: { ttl_seconds: seconds } };
}

/** Sets a state, whatever it was. The result is the new state. */
export function setState(field: string, to: string): Op {
  return { set: { field, to } };
}

/** Deletes a field of any kind. The result is whether it was there. */
export function deleteField(field: string): Op {
  return { delete: { field } };
}

/** Drops a history's events below a position. The result is the first position that is kept. */
export function trim(field: string, before: Integer): Op {
  return { trim: { field, before: exactly(before) } };
}

/** Returns a copy that the caller can no longer change. */
export function content(key: string, ops: readonly Op[], then: readonly FollowUp[] = []): Content {
  const text = JSON.stringify({ key, ops, then });
  // A node may hang up on such a write, which would look like an outage.
  if (key === "" || Buffer.byteLength(key) > maxKeyBytes || Buffer.byteLength(text) > maxWriteBytes) {
    throw new RangeError(`a key has 1 to ${maxKeyBytes} bytes, and a write at most ${maxWriteBytes}`);
  }
  return JSON.parse(text);
}
