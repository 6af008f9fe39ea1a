// Arguments are checked at the call. One that can't be sent as it is gets an error, and is never changed.

export const maxClientBytes = 128;
export const maxKeyBytes = 512;
// A seq is a time from 2020 to 2200.
export const minSeq = 1_577_836_800_000_000n;
export const maxSeq = 7_258_118_400_000_000n;

export type Integer = bigint | number;

/** Half of a surrogate pair has no UTF-8. */
const isWhole = (value: string) => !/\p{Surrogate}/u.test(value);

export function text(value: string): string {
  if (typeof value !== "string" || !isWhole(value)) {
    throw new TypeError("text must be a string, with no half of a surrogate pair");
  }
  return value;
}

export function integer(n: Integer, least = -(2n ** 63n), most = 2n ** 63n - 1n): string {
  if (typeof n !== "bigint" && !Number.isSafeInteger(n)) {
    throw new RangeError(`${n} is not a safe integer: count cents, and give large amounts as bigint`);
  }
  if (n < least || n > most) {
    throw new RangeError(`${n} is not between ${least} and ${most}`);
  }
  return String(n);
}

export function fits(name: string, most: number): boolean {
  return name !== "" && isWhole(name) && Buffer.byteLength(name) <= most;
}
