// The ids and the order of a client's own writes.

import { randomBytes } from "node:crypto";

import { Unavailable } from "./errors.js";
import type { Content } from "./ops.js";
import { notSent, sealOf, type Outcome, type WriteID } from "./outcomes.js";
import * as settle from "./settle.js";
import { pause } from "./signals.js";
import type { Patience, Transport } from "./transport.js";
import { Turns, type Place, type Ticket } from "./turns.js";

const maxDoubts = 100_000;

/** What an identity adds to the client's name. */
export const newTag = () => randomBytes(8).toString("hex");

const isBatched = (id: WriteID): boolean => /\/~[^/]*$/.test(id.client);
const nameOf = (id: WriteID): string => JSON.stringify([id.client, id.seq, id.key]);

/** A write that ended as UNKNOWN. */
interface Doubt {
  id: WriteID;
  /** It finds the shards, and has the number of the first call. */
  ticket: Ticket;
  /** A later write has gone ahead, although this one could not be cancelled. */
  overtaken: boolean;
}

export class Writer {
  readonly #name: string;
  readonly #transport: Transport;
  readonly turns: Turns;
  readonly #doubts = new Map<string, Doubt>();
  /** The shards whose doubts are being cancelled for asynchronous writes. */
  readonly #clearing = new Set<bigint>();
  #identity: string;
  #lastSeq = 0n;

  constructor(name: string, transport: Transport) {
    this.#name = name;
    this.#transport = transport;
    this.turns = new Turns(transport);
    this.#identity = `${name}/${newTag()}`;
  }

  write(write: Content, signal: AbortSignal): Promise<Outcome> {
    return this.turns.join<Outcome>(write, "write", signal, async (place) => {
      const send = async (): Promise<Outcome> => {
        const id = await this.#stamp(place);
        return this.#send(id, write, place).catch(settle.unknown(id));
      };
      try {
        await place.wait();
        const sent = await send();
        // An id that was made for the cluster before a restore can't apply in this one.
        const outdated = sent.outcome === "NOT_APPLIED" && sent.cause === "NEVER_ARRIVED" && sent.id!.lineage !== this.#transport.clock.lineage;
        return outdated ? await send() : sent;
      } catch (error) {
        place.dropLater();
        return notSent((error as Error).message);
      }
    });
  }

  newID(key: string, signal: AbortSignal): Promise<WriteID> {
    return this.turns.join({ key }, "id", signal, async (place) => {
      await place.wait();
      return this.#stamp(place);
    });
  }

  retry(id: WriteID, write: Content, signal: AbortSignal): Promise<Outcome> {
    return this.turns.join(write, "retry", signal, async (place) => {
      try {
        await place.wait();
        const firstCall = this.#doubts.get(nameOf(id))?.ticket ?? place.ticket;
        for (const [name, doubt] of [...this.#doubts]) {
          if (this.#isEarlier(doubt, id, firstCall) && (await this.#couldCross(doubt, place.ticket, id.client, place.signal))) {
            await this.#shutOut(name, doubt, place.ticket, this.#patience(doubt.id, place));
          }
        }
        return await this.#send(id, write, place);
      } catch (error) {
        this.#doubt(id, place);
        return settle.unknown(id)(error as Error);
      }
    });
  }

  /** Returns what tells whether an asynchronous write must wait for an earlier plain one to its shards. It is good for this turn of the event loop. */
  gate(): (ticket: Ticket) => boolean {
    const { shards } = this.#transport;
    const firsts = new Map(this.turns.line().reverse().flatMap((ticket) => ticket.shards(shards).map((shard) => [shard, ticket.number] as const)));
    const doubted = new Set([...this.#doubts.values()].filter(({ overtaken }) => !overtaken).flatMap(({ ticket }) => ticket.shards(shards)));
    const waitsIn = (shard: bigint, ticket: Ticket): boolean => {
      if ((firsts.get(shard) ?? Infinity) < ticket.number) {
        return true;
      }
      if (doubted.has(shard) && !this.#clearing.has(shard)) {
        void this.#clear(shard, ticket);
      }
      return doubted.has(shard);
    };
    return (ticket) => {
      if ((firsts.size === 0 && doubted.size === 0) || !ticket.shards(shards).some((shard) => waitsIn(shard, ticket))) {
        return false;
      }
      // Later writes to any of its shards wait with it.
      ticket.shards(shards).forEach((shard) => firsts.set(shard, Math.min(firsts.get(shard) ?? Infinity, ticket.number)));
      return true;
    };
  }

  async #clear(shard: bigint, ticket: Ticket): Promise<void> {
    const signal = this.#transport.closed;
    this.#clearing.add(shard);
    try {
      for (const [name, doubt] of [...this.#doubts]) {
        if (!doubt.overtaken && doubt.ticket.shards(this.#transport.shards).includes(shard) && (await this.#couldCross(doubt, ticket, "", signal))) {
          await this.#shutOut(name, doubt, ticket, { signal, inLine: true });
        }
      }
    } catch {
      await pause(1000, signal);
    }
    this.#clearing.delete(shard);
    this.turns.batches?.wake();
  }

  async #stamp(place: Place): Promise<WriteID> {
    const [{ clock }, { ticket, signal }] = [this.#transport, place];
    await this.#transport.refreshClock({ signal });
    if (clock.farAhead(this.#lastSeq)) { // Time has stepped back, and an identity's seq must not.
      [this.#identity, this.#lastSeq] = [`${this.#name}/${newTag()}`, 0n];
    }
    const identity = this.#identity;
    await this.#shutOutDoubts(place);
    if (this.#identity !== identity) { // A call to another shard has taken a new one meanwhile.
      return this.#stamp(place);
    }
    const outdated = this.turns.outdated(place, clock.lineage);
    if (outdated.length > 0) {
      await this.turns.waitBehind(outdated, ticket, signal);
      return this.#stamp(place);
    }
    for (const other of place.kind === "id" ? this.turns.line() : []) {
      if (other.lacksID && other.number < ticket.number) {
        other.givenID = this.#takeID(other);
      }
    }
    return this.#takeID(ticket);
  }

  #takeID(ticket: Ticket): WriteID {
    const [{ clock }, { keys: [key], givenID: given }] = [this.#transport, ticket];
    [ticket.givenID, ticket.lacksID] = [undefined, false];
    if (!given) {
      ticket.lineage = clock.lineage;
      const seq = clock.seq();
      this.#lastSeq = seq > this.#lastSeq ? seq : this.#lastSeq + 1n;
      return { client: this.#identity, seq: String(this.#lastSeq), key, lineage: clock.lineage, seal: sealOf(key) };
    }
    if (given.client !== this.#identity || given.lineage !== clock.lineage) { // A new id would put it behind the later call's.
      throw new Unavailable("TIMED_OUT", "the cluster's time or lineage has changed while the write waited with its id");
    }
    return given;
  }

  /** Cancels the earlier writes that could apply after a new one. */
  async #shutOutDoubts(place: Place): Promise<void> {
    const { ticket, signal } = place;
    for (const [name, doubt] of [...this.#doubts]) {
      const [{ id }, given] = [doubt, ticket.givenID];
      if (given?.client === id.client && BigInt(given.seq) < BigInt(id.seq)) {
        continue;
      }
      const inTheWay = (await this.#couldCross(doubt, ticket, this.#identity, signal)) || this.#doubts.size >= maxDoubts;
      if (!inTheWay) {
        continue;
      }
      await this.#shutOut(name, doubt, ticket, this.#patience(id, place));
      await this.#transport.refreshClock({ signal });
    }
  }

  /** Whether two writes share a shard, and no owner orders them. An owner orders one identity's writes whose own keys are in its shard. */
  async #couldCross({ id, ticket: its }: Doubt, ticket: Ticket, identity: string, signal: AbortSignal): Promise<boolean> {
    if (id.client === identity && its.keys.length === 1 && ticket.keys.length === 1) {
      return false;
    }
    const shards = id.key === ticket.keys[0] ? 1n : await this.#transport.learnShards(signal);
    const isOrdered = id.client === identity && its.shards(shards)[0] === ticket.shards(shards)[0];
    return !isOrdered && its.sharesShard(ticket, shards);
  }

  /** An id from the future was made before time stepped back. */
  #isEarlier({ id: doubt, ticket }: Doubt, id: WriteID, firstCall: Ticket): boolean {
    if (isBatched(doubt) !== isBatched(id)) { // An asynchronous write may get its id after a later plain one.
      return ticket.number < firstCall.number;
    }
    const { clock } = this.#transport;
    const ahead = clock.farAhead(BigInt(doubt.seq));
    return ahead === clock.farAhead(BigInt(id.seq)) ? BigInt(doubt.seq) < BigInt(id.seq) : ahead;
  }

  /** Settles a write for the sake of a later one, but never while the caller of an earlier call waits for it. */
  async #shutOut(name: string, doubt: Doubt, ticket: Ticket, patience: Patience): Promise<void> {
    await this.turns.waitToCancel(doubt.ticket, ticket, patience.signal);
    if (!this.#doubts.has(name)) {
      return;
    }
    try {
      await settle.cancel(this.#transport, doubt.id, patience);
      this.#doubts.delete(name);
    } catch (error) {
      if (!(error instanceof Unavailable && ["FORBIDDEN", "MALFORMED"].includes(String(error.cause)))) { // No later try would fare better.
        throw error;
      }
      doubt.overtaken = true;
    }
  }

  async #send(id: WriteID, write: Content, place: Place): Promise<Outcome> {
    const patience = this.#patience(id, place);
    const outcome = await (this.#doubt(id, place).overtaken
      ? settle.cancel(this.#transport, id, patience, write)
      : settle.send(this.#transport, id, write, patience));
    for (const [name, { id: earlier }] of this.#doubts) {
      if (earlier.client === id.client && earlier.key === id.key && BigInt(earlier.seq) <= BigInt(id.seq)) {
        this.#doubts.delete(name);
      }
    }
    return outcome;
  }

  #doubt(id: WriteID, { ticket }: Place): Doubt {
    const name = nameOf(id);
    const doubt = this.#doubts.get(name) ?? { id: { ...id }, ticket, overtaken: false };
    this.#doubts.set(name, doubt);
    return doubt;
  }

  /** A write whose time is far off does not keep the turn until then, and one that is stuck or locked keeps only its shards'. */
  #patience(id: WriteID, place: Place): Patience {
    return {
      signal: place.signal,
      givesUp: async ({ body }) => {
        if (body.stuck || body.cause === "LOCKED") {
          await place.letOthersPass();
        }
        return body.cause === "CLOCK_AHEAD" && this.#transport.clock.farAhead(BigInt(id.seq));
      },
    };
  }
}
