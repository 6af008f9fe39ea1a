// How a new client without TLS learns which cluster is its own. Any of its addresses may have been given to another.
// It takes a cluster that lists all the addresses as its nodes', or else one that no other address contradicts.

import { until } from "./signals.js";

/** So many addresses are compared at a time. */
const canvassed = 5;
/** The others may answer so many milliseconds later than the first. */
const patience = 1000;
/** It stands for the hidden name of a node that has refused the one that was meant. */
export const another = "another cluster";

/** That of a node. Anything else, such as a network's login page, is silence. */
export interface Answer {
  address: number;
  /** It is empty if a gateway hides the name. */
  cluster: string;
  listed: boolean;
}

type Ask = (address: number, token: string, meant: string, ends: AbortSignal) => Promise<Answer | undefined>;

export class Canvass {
  /** Those of the latest round. Each round begins where the last ended, since all of those may be down. */
  addresses: number[] = [];
  readonly #total: number;
  readonly #count: number;
  readonly #ask: Ask;
  /** The addresses whose gateways hide the name. Any other must be compared before it is used. */
  readonly #nameless = new Set<number>();
  #round?: Promise<Answer[]>;
  #ends = new AbortController();
  #disputed = false;
  /** The cluster that the next round names to the same addresses, since some of them have hidden their own. */
  #meant = "";

  constructor(count: number, ask: Ask) {
    [this.#total, this.#count, this.#ask] = [count, Math.min(count, canvassed), ask];
  }

  /** Gives "" if a gateway at the address hides the name. A round outlives its caller's signal, and all callers share it. */
  async cluster(address: number, token: string, signal: AbortSignal): Promise<string> {
    if (this.#nameless.has(address)) {
      return "";
    }
    const round = (this.#round ??= this.#begin(token));
    const keepAlive = setInterval(() => {}, patience); // The round's own requests do not keep the program running.
    await until(round, signal);
    clearInterval(keepAlive);
    signal.throwIfAborted();
    if (this.#round === round) {
      this.#round = undefined;
    }
    return this.#judge(address, await round);
  }

  close(): void {
    this.#ends.abort();
  }

  async #begin(token: string): Promise<Answer[]> {
    const [began, ends] = [performance.now(), (this.#ends = new AbortController())];
    let timer: NodeJS.Timeout | undefined;
    const meant = this.#meant;
    this.#meant = "";
    const first = meant ? this.addresses[0] : (this.addresses.at(-1) ?? -1) + 1;
    this.addresses = Array.from({ length: this.#count }, (_, i) => (first + i) % this.#total);
    const answers = await Promise.all(this.addresses.map(async (address) => {
      const answer = await this.#ask(address, token, meant, ends.signal);
      if (answer?.listed) {
        ends.abort();
      } else if (answer) {
        timer ??= setTimeout(() => ends.abort(), performance.now() - began + patience).unref();
      }
      return answer ? [answer] : [];
    }));
    clearTimeout(timer);
    return answers.flat();
  }

  #judge(address: number, answers: Answer[]): string {
    const listed = answers.find((answer) => answer.listed);
    if (listed) {
      return listed.cluster;
    }
    const names = answers.map((answer) => answer.cluster).filter(Boolean);
    const opposed = new Set(names).size > 1 || names.includes(another);
    this.#disputed ||= opposed;
    if (!opposed && names.length > 0 && names.length < answers.length) {
      this.#meant = names[0];
      throw new Error("some addresses hide their cluster's name, and must be asked again");
    }
    // Once two clusters have answered, the silence of one of them is not enough.
    if (opposed || (this.#disputed && 2 * answers.length <= this.#count)) {
      throw new Error("the addresses lead to more than one cluster");
    }
    if (names.length > 0) {
      return names[0];
    }
    answers.forEach((answer) => this.#nameless.add(answer.address));
    if (!this.#nameless.has(address)) {
      throw new Error("the address does not lead to a node that serves");
    }
    return "";
  }
}
