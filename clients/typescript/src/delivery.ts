// Takes one queued write to its result, by the steps of docs/clients/outbox.md.

import { maxSeq, minSeq } from "./checks.js";
import { freshFor, uptime } from "./clock.js";
import { Unavailable } from "./errors.js";
import { outcomeOf, type Outcome, type WriteID } from "./outcomes.js";
import type { Entry } from "./queue.js";
import { nowOf, type Response } from "./response.js";
import * as settle from "./settle.js";
import { pause } from "./signals.js";
import type { Patience, Transport } from "./transport.js";
import { newTag } from "./writer.js";

// After so many milliseconds a write counts as stuck: if its shard can't decide it, and if no node answers.
const shardPatience = 3000;
const networkPatience = 30_000;
/** A commit that takes longer than this may have outlasted a sleep. */
const slowDisk = 2000;
/** How far back an earlier sending is looked for, in microseconds. It is halved until the cluster keeps outcomes for so long. */
const firstReach = 8n * 24n * 3600n * 1_000_000n;
/** So many halvings leave nothing of it. */
const maxLooks = 40;

const later = (a: bigint, b: bigint) => (a > b ? a : b);
const neverSent = ({ body }: Response) => body.cause === "NEVER_ARRIVED" || body.cause === "STILL_OPEN";
/** Below a forced recovery's fence nothing is SUPERSEDED, so LOST names the seq of a later record. 0 if it has none. */
const named = ({ body }: Response) => (body.cause === "LOST" ? BigInt(body.position ?? 0) : 0n);

export class Courier {
  #reach = firstReach;
  /** The token and the name that were last seen to go together. */
  #proved = "";

  constructor(
    readonly name: string,
    readonly transport: Transport,
    readonly save: (entry: Entry) => void,
  ) {}

  /** A write keeps it from its put on, as its file may be opened under another name. */
  newIdentity(): string {
    return `${this.name}/${newTag()}`;
  }

  shardOf(key: string): Promise<number | undefined> {
    return this.transport.shardOf(key, this.#patience());
  }

  /** Returns once the result is on disk, or mayGo has said no to the write's shard. */
  async deliver(entry: Entry, mayGo: (shard?: number) => boolean): Promise<void> {
    const shutOut = () => { // A cancel of the next seq leaves the id SUPERSEDED, which can't be mistaken for a person's cancel.
      entry.cancelling = true;
      this.save(entry);
      return settle.cancel(this.transport, { ...entry.id!, seq: String(BigInt(entry.id!.seq) + 1n) }, this.#patience());
    };
    while (entry.id || (await this.#stamp(entry, mayGo))) {
      const id = entry.id!;
      let answer: Outcome;
      try {
        answer = settle.impossible(id) ?? (await settle.send(this.transport, id, entry.write, this.#patience(), shutOut));
      } catch (error) {
        if (!(error instanceof Unavailable) || error.cause !== "UNREACHABLE") {
          throw error;
        }
        // A gateway may refuse this write alone, and for longer than its id's outcome is kept.
        const lookUp = settle.lookUp(this.transport, id, { signal: this.transport.closed, givesUp: () => true });
        answer = await lookUp.then(({ body }) => outcomeOf(id, body), settle.unknown(id));
        if (!["APPLIED", "NOT_APPLIED"].includes(answer.outcome) || this.#dropID(entry, answer)) {
          throw error;
        }
      }
      if (!this.#dropID(entry, answer)) {
        delete entry.cancelling;
        entry.outcome = answer;
        return this.save(entry);
      }
    }
  }

  /** A token for the device's new name can't send what its old one queued. */
  explain(entry: Entry, error: Unavailable): Unavailable {
    const name = (entry.id?.client ?? entry.client ?? "").replace(/\/[^/]*$/, "");
    if (error.cause !== "FORBIDDEN" || name === this.name) {
      return error;
    }
    return new Unavailable(error.cause, `write ${entry.number} was queued under the name "${name}", and waits for a token of that name: ${error.message}`);
  }

  /** Does so if the answer allows a new id. Any other refusal is a decision. */
  #dropID(entry: Entry, answer: Outcome): boolean {
    if (answer.outcome !== "NOT_APPLIED" || !["NEVER_ARRIVED", "SUPERSEDED"].includes(answer.cause)) {
      return false;
    }
    const id = entry.id!;
    // A write of 1.0.0 has no identity yet, and its backup must come to the same one, under any name.
    entry.client ??= `${id.client.replace(/\/[^/]*$/, "")}/${BigInt(id.seq).toString(16).padStart(16, "0")}`;
    if (id.client === entry.client) {
      entry.floor = String(BigInt(id.seq) + (entry.cancelling ? 2n : 1n));
    }
    delete entry.id;
    delete entry.cancelling;
    this.save(entry);
    return true;
  }

  async #stamp(entry: Entry, mayGo: (shard?: number) => boolean): Promise<boolean> {
    const [client, floor] = [(entry.client ??= this.newIdentity()), BigInt(entry.floor ?? minSeq)];
    const idAt = (seq: bigint) => ({ client, seq: String(seq), key: entry.write.key });
    // The device may sleep at any moment, and an id must not. More is allowed each time, in case the link or the disk is slow.
    for (let allowed = freshFor; ; allowed *= 2) {
      const { since, found, asked } = await this.#lookBack(idAt, floor);
      if (neverSent(found)) { // First, as a shard that refuses the write must not pass for one that is back.
        await this.#proveToken(client, entry.write.key);
      }
      if (!mayGo(found.shard)) {
        return false;
      }
      if (!neverSent(found)) { // The file has gone back in time, or is a copy.
        entry.id = await this.#beforeOwnCancel(named(found) ? await this.#pastCancels(idAt, named(found)) : await this.#recall(idAt, since));
        this.save(entry);
        return true;
      }
      // An id that is made in a token's last moments may find it ended, and then ages until the next one comes.
      const left = this.transport.token.lastMomentsLeft(this.transport.clock.now());
      if (left) {
        await pause(left, this.transport.closed);
      } else if (uptime() - asked < allowed) {
        entry.id = idAt(later(floor, this.transport.clock.seq()));
        this.save(entry); // No copy leaves before its id is on disk.
        if (uptime() - asked < allowed + slowDisk) {
          return true;
        }
        delete entry.id;
        this.save(entry);
      }
    }
  }

  /** An admin may look up any name's ids, so only a cancel shows that the token may write under this one. Its id is long expired, so it changes nothing. */
  async #proveToken(client: string, key: string): Promise<void> {
    const [token, name] = [this.transport.token.value, client.replace(/\/[^/]*$/, "")];
    if (token && this.#proved !== `${token} ${name}`) {
      await settle.cancel(this.transport, { client: `${name}/${newTag()}`, seq: String(minSeq), key }, this.#patience());
      this.#proved = `${token} ${name}`;
    }
  }

  /** Asks whether the write's identity has a record. Any answer shows that the token is taken, and that the shard serves. */
  async #lookBack(idAt: (seq: bigint) => WriteID, floor: bigint) {
    if (this.transport.clock.age() === Infinity) {
      await this.transport.refreshClock(this.#patience());
    }
    for (let [reach, lost, looks] = [this.#reach, false, 1]; ; looks++) {
      const [since, asked] = [later(floor, this.transport.clock.now() - reach), uptime()];
      const found = await settle.lookUp(this.transport, idAt(since), this.#patience());
      if (named(found)) {
        return { since, found, asked };
      }
      if (found.body.outcome !== "EXPIRED") {
        this.#reach = lost ? this.#reach : reach; // A forced recovery limits only its own shard.
        return { since, found, asked };
      }
      if (looks === maxLooks) {
        throw new Unavailable("EXPIRED", found.body.reason ?? "", found.shard);
      }
      // The device may have slept since it asked, so what is halved is the age that the cluster saw.
      const half = later(nowOf(found) - since, 0n) / 2n;
      reach = half < reach ? half : reach;
      lost ||= found.body.cause === "LOST";
    }
  }

  /** Finds the id under which the write was decided. A look-up of any earlier seq says SUPERSEDED. */
  async #recall(idAt: (seq: bigint) => WriteID, low: bigint): Promise<WriteID> {
    for (let high = maxSeq; low < high; ) {
      const middle = (low + high) / 2n;
      const found = await settle.lookUp(this.transport, idAt(middle), this.#patience());
      if (neverSent(found)) {
        high = middle - 1n;
      } else if (found.body.cause === "SUPERSEDED" || found.body.outcome === "EXPIRED") {
        low = middle + 1n;
      } else {
        return idAt(middle);
      }
    }
    return idAt(low);
  }

  /** LOST may name any later record, and not the latest. Only a cancel can have another after it. */
  async #pastCancels(idAt: (seq: bigint) => WriteID, seq: bigint): Promise<WriteID> {
    const lookUp = (seq: bigint) => settle.lookUp(this.transport, idAt(seq), this.#patience());
    while ((await lookUp(seq)).body.cause === "CANCELLED") {
      const found = await lookUp(seq + 1n);
      const { outcome, cause } = found.body;
      if (cause === "SUPERSEDED") {
        return this.#recall(idAt, seq + 1n);
      }
      if (!named(found) && outcome !== "APPLIED" && cause !== "CANCELLED" && cause !== "CONDITION_FAILED") {
        break;
      }
      seq = later(seq + 1n, named(found));
    }
    return idAt(seq);
  }

  /** The latest record may be the cancel that was to shut out an id, and came too late. Then that id has the write's outcome. */
  async #beforeOwnCancel(latest: WriteID): Promise<WriteID> {
    const causeOf = async (id: WriteID) => (await settle.lookUp(this.transport, id, this.#patience())).body.cause;
    const before = { ...latest, seq: String(BigInt(latest.seq) - 1n) };
    return (await causeOf(latest)) === "CANCELLED" && (await causeOf(before)) !== "SUPERSEDED" ? before : latest;
  }

  #patience(): Patience {
    const began = uptime();
    return { signal: this.transport.closed, givesUp: ({ shard }) => uptime() - began > (shard === undefined ? networkPatience : shardPatience) };
  }
}
