// A call whose shard has no owner ends early if it holds up one that could go. Were it passed instead, it might apply out of order.

import { uptime } from "./clock.js";
import { Unavailable } from "./errors.js";
import type { Response } from "./response.js";
import * as settle from "./settle.js";
import { withAny } from "./signals.js";
import type { Transport } from "./transport.js";
import type { Place, Subject, Turns } from "./turns.js";

/** A call keeps its turn for so many milliseconds in any case. A failover is over sooner. */
const stuck = 3000;
/** A shard that serves answers a look-up within this and four round trips. One that did not is not asked again for as long. */
const quick = 1000;
/** For so long after a call has given way, each asks about its shard first, as a node would hold its write for seconds. */
const wary = 60_000;
/** Many shards may be dead then, so a look-up gets less time, and a silent shard is left alone for longer. */
const [waryQuick, waryMemory] = [250, 10_000];

/** Only the call that has the turn uses this. */
export class Jam {
  readonly #silentUntil = new Map<number | undefined, number>();
  #began = 0;
  #waryUntil = -Infinity;

  constructor(
    readonly client: string,
    readonly transport: Transport,
    readonly turns: Turns,
  ) {}

  async enter(place: Place): Promise<void> {
    this.#began = uptime();
    if (this.#began < this.#waryUntil) {
      await this.#giveWay(place);
    }
  }

  async refused(place: Place, last: Response): Promise<void> {
    if (last.body.cause === "NO_OWNER" && last.shard !== undefined && uptime() - this.#began > stuck && this.turns.waiting().length > 0) {
      await this.#giveWay(place);
    }
  }

  async #giveWay({ subject, signal, dropLater }: Place): Promise<void> {
    const stuckItself = async () => !(await this.#serves(subject, signal));
    if (await stuckItself() && await this.#oneCanGo(signal) && await stuckItself()) { // All shards may have come back meanwhile.
      this.#waryUntil = uptime() + wary;
      dropLater();
      throw new Unavailable("NO_OWNER", "its shard has no owner, and it held up a call to another");
    }
  }

  async #oneCanGo(signal: AbortSignal): Promise<boolean> {
    const others = this.turns.waiting();
    let found = others.some(({ served }) => served);
    while (!found && others.length > 0) {
      found = await this.#serves(others.pop()!, signal);
    }
    return found;
  }

  async #serves(subject: Subject, signal: AbortSignal): Promise<boolean> {
    const { transport, client } = this;
    const asked = uptime();
    const shard = await transport.shardOf(subject.key, { signal });
    const now = uptime();
    if (this.turns.waiting().length > 0 && now < (this.#silentUntil.get(shard) ?? now)) {
      return false;
    }
    const [limit, memory] = now < this.#waryUntil ? [waryQuick, waryMemory] : [quick, quick];
    try {
      const id = { client, seq: String(transport.clock.now()), key: subject.key };
      await withAny([signal], (soon) => {
        const timer = setTimeout(() => soon.abort(), limit + 4 * (now - asked));
        return settle.lookUp(transport, id, { signal: soon.signal }).finally(() => clearTimeout(timer));
      });
    } catch (error) {
      if (signal.aborted) {
        throw error;
      }
      this.#silentUntil.set(shard, uptime() + memory);
      return false;
    }
    this.#silentUntil.delete(shard);
    return (subject.served = true);
  }
}
