// Calls take turns, first come, first served. Only those of a shard that is stuck let other shards' pass.

import { Unavailable } from "./errors.js";
import { hashOf } from "./machine/hash.js";
import type { Content } from "./ops.js";
import type { WriteID } from "./outcomes.js";
import { until, withAny } from "./signals.js";
import type { Transport } from "./transport.js";

/** So many of the oldest asynchronous writes show which shard has filled their queue. */
const oldest = 16;

/** The records that a call changes. */
export type Records = Pick<Content, "key" | "with">;

/** Where a call stands among all of its client's, plain or asynchronous. */
export class Ticket {
  /** Its own comes first, and then those of its parts. */
  readonly keys: string[];
  /** It is that of a new plain write, which has no id yet. */
  lacksID = false;
  /** What a later call for an id has given it, until it uses that. */
  givenID?: WriteID;
  /** That of the id of a new write, once it has one. */
  lineage?: string;
  #hashes?: bigint[];

  constructor(
    records: Records,
    readonly number: number,
  ) {
    this.keys = [records, ...(records.with ?? [])].map(({ key }) => key);
  }

  /** One for each key. */
  shards(count: bigint): bigint[] {
    return (this.#hashes ??= this.keys.map((key) => hashOf(key))).map((hash) => hash % count);
  }

  sharesShard(other: Ticket, count: bigint): boolean {
    const own = this.shards(count);
    return other.shards(count).some((shard) => own.includes(shard));
  }
}

/**
 * An id may be for a write with a part in any shard. After a restart only the seqs tell the order
 * of plain writes, so a call that takes one first gives one to every earlier write that lacks it.
 */
type Kind = "write" | "retry" | "id";

/** That of a plain call. */
export interface Place {
  readonly ticket: Ticket;
  readonly kind: Kind;
  /** Comes with the caller's signal, with a close, or when the write is dropped. */
  readonly signal: AbortSignal;
  /** Returns when the call has the turn, and the earlier asynchronous writes to its shards have their outcomes. */
  wait(): Promise<void>;
  letOthersPass(): Promise<void>;
  /** Ends the writes to its keys that wait behind one that was not sent. */
  dropLater(): void;
}

interface Call {
  ticket: Ticket;
  /** The keys of a new write. */
  keys: string[];
  stop: AbortController;
  wake: () => void;
  dropped: boolean;
  stuck: boolean;
  ended: Promise<void>;
}

/** The sender of the asynchronous writes. */
interface Batches {
  readonly trouble?: Error;
  /** Has it look at the line again. */
  wake(): void;
}

const endTogether = (a: Call, b: Call): boolean => a.keys[0] === b.keys[0] || a.keys.some((key) => b.keys.includes(key));

function signalled(): [Promise<void>, () => void] {
  let resolve!: () => void;
  return [new Promise<void>((given) => (resolve = given)), resolve];
}

export class Turns {
  batches?: Batches;
  readonly #line: Call[] = [];
  /** The asynchronous writes that have no outcome, in order. */
  readonly #batched = new Map<Ticket, Promise<unknown>>();
  #last = 0;

  constructor(readonly transport: Transport) {}

  /** Puts a call in the line, before it returns. */
  join<T>(records: Records, kind: Kind, signal: AbortSignal, work: (place: Place) => Promise<T>): Promise<T> {
    return withAny([signal, this.transport.closed], async (stop) => {
      const [[woken, wake], [ended, end]] = [signalled(), signalled()];
      const ticket = new Ticket(records, ++this.#last);
      ticket.lacksID = kind === "write";
      const call: Call = { ticket, keys: kind === "write" ? ticket.keys : [], stop, wake, dropped: false, stuck: false, ended };
      this.#line.push(call);
      this.#admit();
      try {
        return await work({
          ticket,
          kind,
          signal: stop.signal,
          wait: () => this.#wait(call, woken),
          letOthersPass: () => this.#letOthersPass(call),
          dropLater: () => this.#dropLater(call),
        });
      } finally {
        // Writes to a key that give up together end in order, so that each caller may issue its own again.
        const ahead = this.#line.slice(0, this.#line.indexOf(call));
        await ahead.reverse().find((other) => endTogether(call, other) && other.stop.signal.aborted)?.ended;
        this.#line.splice(this.#line.indexOf(call), 1);
        this.#admit();
        this.batches?.wake();
        end();
      }
    });
  }

  line(): Ticket[] {
    return this.#line.map(({ ticket }) => ticket);
  }

  joinBatched(records: Records, outcome: Promise<unknown>): Ticket {
    const ticket = new Ticket(records, ++this.#last);
    this.#batched.set(ticket, outcome);
    return ticket;
  }

  /** Whether most of the oldest asynchronous writes wait for one shard, or for those that were found slow, and a write to these records would not. */
  avoidsSlowShard(records: Records, foundSlow: number[]): boolean {
    const [{ shards }, counts] = [this.transport, new Map<bigint, number>()];
    let [seen, waiting] = [0, 0];
    for (const ticket of this.#batched.keys()) {
      new Set(ticket.shards(shards)).forEach((shard) => counts.set(shard, (counts.get(shard) ?? 0) + 1));
      waiting += Number(ticket.shards(shards).some((shard) => foundSlow.includes(Number(shard))));
      if (++seen === oldest) {
        break;
      }
    }
    const slow = [...counts].filter(([, count]) => 2 * count > seen).map(([shard]) => shard);
    slow.push(...(2 * waiting > seen ? foundSlow.map(BigInt) : []));
    return slow.length > 0 && !new Ticket(records, 0).shards(shards).some((shard) => slow.includes(shard));
  }

  endBatched(ticket: Ticket): void {
    this.#batched.delete(ticket);
  }

  /** A cancel also shuts out the earlier writes of its shard. So it waits for the calls there that are ahead of the ticket. */
  async waitToCancel(doubt: Ticket, ticket: Ticket, signal: AbortSignal): Promise<void> {
    const earlier = this.#line.filter((other) => other.ticket.number < ticket.number);
    if (earlier.length === 0) {
      return;
    }
    const shards = await this.transport.learnShards(signal);
    await this.waitBehind(earlier.filter((other) => other.ticket.shards(shards)[0] === doubt.shards(shards)[0]), ticket, signal);
  }

  /** The earlier writes whose ids are of another lineage. They may be issued again, so a call for an id must wait for them. */
  outdated(place: Place, lineage: string | undefined): Call[] {
    const line = place.kind === "id" ? this.#line : [];
    return line.filter(({ ticket, keys }) => keys.length > 0 && ticket.number < place.ticket.number && (ticket.lineage ?? lineage) !== lineage);
  }

  async waitBehind(ahead: Call[], ticket: Ticket, signal: AbortSignal): Promise<void> {
    const call = this.#line.find((other) => other.ticket === ticket);
    if (ahead.length > 0 && call) {
      this.#markStuck(call);
    }
    await until(Promise.all(ahead.map(({ ended }) => ended)), signal);
    if (signal.aborted) {
      throw new Unavailable("TIMED_OUT", "the call was aborted behind an earlier one, or the client is closed");
    }
  }

  #admit(): void {
    const [{ shards }, stuck] = [this.transport, new Set<bigint>()];
    for (const call of this.#line) {
      const sharesShard = stuck.size > 0 && call.ticket.shards(shards).some((shard) => stuck.has(shard));
      if (!sharesShard) {
        call.wake();
        if (!call.stuck) {
          return;
        }
      }
      call.ticket.shards(shards).forEach((shard) => stuck.add(shard));
    }
  }

  async #wait(call: Call, woken: Promise<void>): Promise<void> {
    await until(woken, call.stop.signal);
    if (!call.stop.signal.aborted && this.#batched.size > 0) {
      await this.#waitForBatched(call);
    }
    if (call.dropped) {
      throw new Unavailable("TIMED_OUT", "an earlier write to this key was not sent, and this one would have overtaken it");
    }
    if (call.stop.signal.aborted) {
      throw new Unavailable("TIMED_OUT", "the call was aborted before its turn, or the client is closed");
    }
  }

  async #waitForBatched(call: Call): Promise<void> {
    const { ticket, stop } = call;
    const shards = await this.transport.learnShards(stop.signal);
    // An invalid one may end before an earlier one that needs a new id.
    const earlier = [...this.#batched].filter(([other]) => other.number < ticket.number && other.sharesShard(ticket, shards));
    const looks = setInterval(() => this.batches?.trouble && this.#markStuck(call), 1000);
    await until(Promise.all(earlier.map(([, outcome]) => outcome)), stop.signal);
    clearInterval(looks);
  }

  async #letOthersPass(call: Call): Promise<void> {
    await this.transport.learnShards(call.stop.signal);
    this.#markStuck(call);
  }

  #markStuck(call: Call): void {
    call.stuck = true;
    this.#admit();
  }

  #dropLater(call: Call): void {
    if (!call.dropped) { // Else those that came since are issued again, in order.
      const keys = new Set(call.keys);
      for (const later of this.#line.slice(this.#line.indexOf(call))) {
        if (later.keys.some((key) => keys.has(key))) {
          later.keys.forEach((key) => keys.add(key));
          later.dropped = true;
          later.stop.abort();
        }
      }
    }
  }
}
