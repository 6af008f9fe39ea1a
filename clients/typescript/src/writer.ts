// The ids and the order of a client's own writes.

import { randomBytes } from "node:crypto";

import { Unavailable } from "./errors.js";
import type { Content } from "./ops.js";
import { notSent, sealOf, type Outcome, type WriteID } from "./outcomes.js";
import * as settle from "./settle.js";
import type { Patience, Transport } from "./transport.js";
import { Turns } from "./turns.js";

const maxDoubts = 100_000;

/** What an identity adds to the client's name. */
export const newTag = () => randomBytes(8).toString("hex");

/** A write that ended as UNKNOWN. */
interface Doubt {
  id: WriteID;
  /** A later write has gone ahead, although this one could not be cancelled. */
  overtaken: boolean;
}

export class Writer {
  readonly #name: string;
  readonly #transport: Transport;
  readonly #turns: Turns;
  readonly #doubts = new Map<string, Doubt>();
  #identity: string;
  #lastSeq = 0n;

  constructor(name: string, transport: Transport) {
    this.#name = name;
    this.#transport = transport;
    this.#turns = new Turns(transport.closed);
    this.#identity = `${name}/${newTag()}`;
  }

  write(write: Content, signal: AbortSignal): Promise<Outcome> {
    return this.#turns.join<Outcome>(write.key, signal, async (place) => {
      const send = async (): Promise<Outcome> => {
        const id = await this.#stamp(write.key, place.signal);
        return this.#send(id, write, place.signal).catch(settle.unknown(id));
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
    return this.#turns.join(undefined, signal, async (place) => {
      await place.wait();
      return this.#stamp(key, place.signal);
    });
  }

  retry(id: WriteID, write: Content, signal: AbortSignal): Promise<Outcome> {
    return this.#turns.join(undefined, signal, async (place) => {
      try {
        await place.wait();
        for (const [name, doubt] of [...this.#doubts]) {
          if (this.#wouldPass(id, doubt.id)) {
            await this.#shutOut(name, doubt, place.signal);
          }
        }
        return await this.#send(id, write, place.signal);
      } catch (error) {
        this.#doubt(id);
        return settle.unknown(id)(error as Error);
      }
    });
  }

  async #stamp(key: string, signal: AbortSignal): Promise<WriteID> {
    const { clock } = this.#transport;
    await this.#transport.refreshClock({ signal });
    if (clock.farAhead(this.#lastSeq)) { // Time has stepped back, and an identity's seq must not.
      [this.#identity, this.#lastSeq] = [`${this.#name}/${newTag()}`, 0n];
    }
    await this.#shutOutDoubts(key, signal);
    const seq = clock.seq();
    this.#lastSeq = seq > this.#lastSeq ? seq : this.#lastSeq + 1n;
    return { client: this.#identity, seq: String(this.#lastSeq), key, lineage: clock.lineage, seal: sealOf(key) };
  }

  /** A new write shuts out the earlier ones of its identity. For those of another, which could apply after it, that takes a cancel. */
  async #shutOutDoubts(key: string, signal: AbortSignal): Promise<void> {
    for (const [name, doubt] of [...this.#doubts]) {
      const { id } = doubt;
      const inTheWay = (id.key === key && id.client !== this.#identity) || this.#doubts.size >= maxDoubts;
      if (!inTheWay) {
        continue;
      }
      await this.#shutOut(name, doubt, signal);
      await this.#transport.refreshClock({ signal });
    }
  }

  /** Whether doubt is an earlier write to id's key, of another identity. One from the future was made before time stepped back. */
  #wouldPass(id: WriteID, doubt: WriteID): boolean {
    if (doubt.key !== id.key || doubt.client === id.client) {
      return false;
    }
    const { clock } = this.#transport;
    const ahead = clock.farAhead(BigInt(doubt.seq));
    return ahead === clock.farAhead(BigInt(id.seq)) ? BigInt(doubt.seq) < BigInt(id.seq) : ahead;
  }

  async #shutOut(name: string, doubt: Doubt, signal: AbortSignal): Promise<void> {
    try {
      await settle.cancel(this.#transport, doubt.id, this.#patience(doubt.id, signal));
      this.#doubts.delete(name);
    } catch (error) {
      if (!(error instanceof Unavailable && error.cause === "FORBIDDEN")) {
        throw error;
      }
      doubt.overtaken = true;
    }
  }

  async #send(id: WriteID, write: Content, signal: AbortSignal): Promise<Outcome> {
    const patience = this.#patience(id, signal);
    const outcome = await (this.#doubt(id).overtaken
      ? settle.cancel(this.#transport, id, patience)
      : settle.send(this.#transport, id, write, patience));
    for (const [name, { id: earlier }] of this.#doubts) {
      if (earlier.client === id.client && earlier.key === id.key && BigInt(earlier.seq) <= BigInt(id.seq)) {
        this.#doubts.delete(name);
      }
    }
    return outcome;
  }

  #doubt(id: WriteID): Doubt {
    const name = JSON.stringify([id.client, id.seq, id.key]);
    const doubt = this.#doubts.get(name) ?? { id: { ...id }, overtaken: false };
    this.#doubts.set(name, doubt);
    return doubt;
  }

  /** A write whose time is far off does not keep the turn until then. */
  #patience(id: WriteID, signal: AbortSignal): Patience {
    return { signal, givesUp: (last) => last.body.cause === "CLOCK_AHEAD" && this.#transport.clock.farAhead(BigInt(id.seq)) };
  }
}
