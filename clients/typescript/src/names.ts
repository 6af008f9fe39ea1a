// Host names. A name is a hint, and its latest answer counts.

import dns, { type LookupAddress } from "node:dns";
import type { LookupFunction } from "node:net";

/** With an earlier answer at hand, a dial waits so many milliseconds for a new one. */
const patience = 50;

interface Name {
  last?: LookupAddress[];
  /** The look-up under way. All dials share it, as each that hangs keeps one of Node's four threads. */
  asking?: Promise<LookupAddress[]>;
}

/** Returns a `lookup` for an agent that tries all addresses. It asks at each dial, and gives the last answer if that fails or is late. */
export function newLookup(): LookupFunction {
  const names = new Map<string, Name>();
  return (host, _, callback) => {
    const name = names.get(host) ?? {};
    names.set(host, name);
    name.asking ??= dns.promises.lookup(host, { all: true }).then((found) => (name.last = found)).finally(() => (name.asking = undefined));
    const { last, asking } = name;
    const late = (): Promise<LookupAddress[]> => new Promise((resolve) => setTimeout(() => resolve(last!), patience));
    const answer = last ? Promise.race([asking.catch(() => last), late()]) : asking;
    answer.then((addresses) => callback(null, addresses), (error) => callback(error, []));
  };
}
