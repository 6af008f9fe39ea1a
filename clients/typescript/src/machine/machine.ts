// The rules of an outbox, with no I/O. It is a port of client/outbox/internal/machine, whose doc.go has the rules and
// their reasons. clients/conformance/transcripts holds both to the same steps, so a change goes there first.

import { answersOf, itemsAnswered } from "./answers.js";
import { claim, claimAnswered, readAnswered, takesIDs } from "./claim.js";
import { Contact } from "./contact.js";
import { occupy, type Flight, type Load } from "./flight.js";
import { hashOf } from "./hash.js";
import { byNumber, Entry, Lane, Stream, weightOf } from "./lane.js";
import { awaitLate, noteLate, spareFor } from "./late.js";
import { needsSearch } from "./lookback.js";
import { divide, millisecond, noState, refusesToken, second } from "./messages.js";
import type { Answer, Config, Output, Reply, Request, Write } from "./messages.js";
import { forget, visit, wouldCross } from "./parts.js";
import { Past } from "./past.js";
import { send } from "./send.js";
import { settle } from "./settle.js";

/** A put may wait so long for an answer that would give it an id, and so spare it a claim. */
export const putWait = 250 * millisecond;
/** It is well under the 4 s after which a node first calls a shard stuck. */
const lateClaim = second;
/** It bounds what a restart must read: after so many, new writes get a new stream. */
const maxClaims = 1000;
/** The limit after a silence. Its 8 KiB take under 2 s at 40 kbit/s. */
const firstLimit = 16;

const noOutput = (): Output => ({ saves: [], calls: [], wakeAt: 0, troubled: 0 });
const byFirstWrite = (a: Lane, b: Lane): number => byNumber(a.writes[0], b.writes[0]);

/** One opening of an outbox. A driver uses token, shouldWait, put, answered, step and unsaved. The rest is for the files beside this one. */
export class Machine extends Contact {
  // The unsettled writes, by number and by shard. No lane is empty after a step.
  readonly entries = new Map<number, Entry>();
  readonly lanes = new Map<number, Lane>();
  /** By shard and oldest first, the unsettled writes that have a part there and another home. */
  readonly visitors = new Map<number, Set<Entry>>();
  readonly flights = new Map<number, Flight>();
  /** The writes that the next step saves. */
  readonly changed = new Set<Entry>();
  readonly leastLimit: number;
  /** It bounds the weight of unanswered ids, and used is that weight. */
  limit: number;
  used = 0;
  /** Lanes that are not late may pass the limit by so much. */
  spare = 0;
  /** The stream of new writes. */
  own: Stream;
  /** The highest id that the file knows a shard to have recorded. The driver saves it with each commit. */
  recorded: number;
  readonly past: Past;

  #lastCall = 0;
  #out = noOutput();
  /** The writes of the last step. */
  #saving: Entry[] = [];
  #hashed = { key: "", hash: hashOf("") };

  /** It starts from the file's unsettled writes, in the order of their numbers. */
  constructor(readonly config: Config, writes: readonly Write[]) {
    super();
    this.limit = this.leastLimit = Math.min(firstLimit, config.maxInFlight);
    this.own = this.#newStream();
    this.recorded = config.heard ?? 0;
    this.past = new Past(this);
    const streams = new Map(this.past.ended.map((s) => [s.name, s]));
    for (const write of writes) {
      const name = write.state.stream;
      const e = new Entry(write, streams.get(name) ?? (name ? new Stream(name) : this.#newStream()));
      streams.set(name, e.stream);
      if (!name) {
        this.changed.add(e);
      }
      this.#enqueue(e);
    }
  }

  /** Calls now carry another token, with these times, or with 0 for none. */
  token(issued: number, expires: number): void {
    this.noteTokenTimes(issued, expires);
    [this.greeted, this.tokenCall, this.greetAt] = [false, this.#lastCall, 0];
    this.past.tellingUnder = "";
    for (const l of this.lanes.values()) {
      l.retryAt = l.writes[0].stream.retryAt = 0;
    }
  }

  /** Whether an answer is on its way that would give a put its id. The driver asks again after each event, for up to putWait. */
  shouldWait(now: number, key: string): boolean {
    this.now = now;
    const last = this.lanes.get(this.#shardOf(key))?.writes.at(-1);
    if (last && !last.hasID()) { // Without this wait, a busy key would need claims for ever once it had needed one.
      return last.claimed && last.stream === this.own && now - last.stream.claimedAt < putWait;
    }
    if (this.inTouch() || this.missed > 0) {
      return false;
    }
    this.wanted = true;
    return !this.greeting || now - this.greeting.sentAt < putWait;
  }

  /** Queues a write. The next step saves it. */
  put(now: number, number: number, key: string, partKeys: readonly string[] | undefined, size: number): void {
    this.now = now;
    // If the record's shard is dead, only the writes that are queued already need wait for it.
    if (this.own.claims >= maxClaims || this.own.trouble?.stuck) {
      this.own = this.#newStream();
    }
    const shard = this.#shardOf(key);
    const [floor, since] = [this.own.floors.get(shard), this.config.epoch + now];
    const e = new Entry({ number, key, with: partKeys, size, state: { ...noState, lineage: this.lineage, ...floor, since } }, this.own);
    e.isNew = true;
    if (this.recorded) {
      e.state.heard = this.recorded;
    }
    const l = this.lanes.get(shard);
    const hasRoom = this.used - this.#lateWeight() < this.limit + spareFor(this, this.lanes.get(shard));
    const mayHaveID = this.inTouch() && this.writable && !this.inLastMoments() && hasRoom && !this.dead.has(shard) &&
      (!l || (l.writes[0].stream === this.own && l.ids().length === l.writes.length && takesIDs(this, l)));
    this.#enqueue(e);
    if (mayHaveID && !wouldCross(this, e)) {
      this.high = e.state.seq = this.nextSeq();
      this.used += e.weight;
    }
    this.changed.add(e);
  }

  /** Those whose writes are known to wait for the shard itself, and not for the network. */
  slowShards(): number[] {
    return this.missed > 0 ? [] : [...this.dead, ...[...this.lanes.values()].filter((l) => l.stuck || l.late || l.isSlow()).map((l) => l.shard)];
  }

  /** That of the claims that are late. Their shard may be dead, and a put that they kept from an id would wait for it too. */
  #lateWeight(): number {
    return [...this.flights.values()].reduce((sum, f) => sum + (f.call.kind === "claim" && this.now - f.sentAt > lateClaim ? weightOf(f.entries) : 0), 0);
  }

  /** Ends a call. No reply is silence. */
  answered(now: number, id: number, r?: Reply): void {
    this.now = now;
    const f = this.#land(id);
    if (!f) {
      return;
    }
    if (f.call.kind === "greet") {
      return this.#greetingAnswered(f, r);
    }
    const answers = answersOf(f, r);
    if (answers.some((a) => refusesToken(a, r))) {
      this.greeted = false;
    }
    if (!r && !f.apart) {
      this.#loseTouch();
    } else if (r && !r.refusal) {
      this.heard(f, r);
    }
    if (f.call.kind === "claim") {
      claimAnswered(this, f, f.call, answers[0]);
    } else if (f.call.kind === "read") {
      readAnswered(this, f, r, answers[0]);
    } else {
      itemsAnswered(this, f, answers);
    }
  }

  /** Returns what there is to do. It follows any number of events, and the time that the last step named. */
  step(now: number): Output {
    [this.now, this.#out] = [now, noOutput()];
    this.#saving.forEach((e) => (e.isNew = false));
    const lanes = this.inTouch() ? this.#settleLanes() : [];
    this.#greet();
    if (this.inTouch()) {
      noteLate(this, lanes);
      const owed = this.past.owed();
      claim(this, lanes, owed);
      send(this, lanes, owed.length > 0 && this.past.fencedUnder !== this.lineage);
      awaitLate(this, lanes);
    }
    this.#noteTrouble();
    this.#saving = [...this.changed].sort(byNumber);
    this.changed.clear();
    this.#out.saves = this.#saving.map((e) => ({ number: e.number, key: e.key, with: e.with, size: e.size, state: { ...e.state }, result: e.result }));
    return this.#out;
  }

  /** The last step's commit failed, and none of its calls was made. Its puts are dropped, and the next step has its other saves again. */
  unsaved(): void {
    for (const call of this.#out.calls) {
      const f = this.#land(call.id)!;
      if (call.kind === "read") {
        f.stream!.stale = true;
      }
    }
    for (const e of this.#saving) {
      if (!e.isNew) {
        this.changed.add(e);
        continue;
      }
      forget(this, e);
      const l = this.lanes.get(this.#shardOf(e.key))!;
      l.writes = l.writes.filter((other) => other !== e);
      if (l.writes.length === 0) {
        this.lanes.delete(l.shard);
      }
      if (e.stream === this.own) { // Its number is given out again, and a copy of the file may have it all the same.
        this.own = this.#newStream();
      }
    }
    [this.#saving, this.#out] = [[], noOutput()];
  }

  launch(request: Request, load: Partial<Load>): Flight {
    const f: Flight = { entries: [], lanes: [], ...load, call: { id: ++this.#lastCall, ...request }, sentAt: this.now };
    this.flights.set(f.call.id, f);
    this.#out.calls.push(f.call);
    occupy(f, true);
    return f;
  }

  /** Whether a time has come. If not, it asks for a step then. */
  due(at: number): boolean {
    if (at > this.now && (this.#out.wakeAt === 0 || at < this.#out.wakeAt)) {
      this.#out.wakeAt = at;
    }
    return at <= this.now;
  }

  /** The wait after so many failures in a row. It is longer for what only a person can mend. */
  pause(failures: number, why?: Answer): number {
    const longest = (why && why.outcome !== "UNKNOWN" ? 30 : 2) * second;
    return failures && divide(Math.min(250 * millisecond * 2 ** Math.min(failures - 1, 7), longest) * this.config.jitter, 1000);
  }

  /** The tilde makes shards remember the stream's highest id after they have dropped its outcomes. */
  streamPrefix(): string {
    return `${this.config.name}/~`;
  }

  #newStream(): Stream {
    return new Stream(this.streamPrefix() + this.config.tag().slice(1));
  }

  /** A put asks three times. */
  #shardOf(key: string): number {
    if (this.#hashed.key !== key) {
      this.#hashed = { key, hash: hashOf(key) };
    }
    return Number(this.#hashed.hash % BigInt(this.shards));
  }

  #enqueue(e: Entry): void {
    const shard = this.#shardOf(e.key);
    const l = this.lanes.get(shard) ?? new Lane(shard);
    l.writes.push(e);
    this.lanes.set(shard, l);
    this.entries.set(e.number, e);
    e.home = shard;
    if (e.with) {
      visit(this, e, e.with.map((key) => this.#shardOf(key)));
    }
  }

  /** This is for when the number of shards is learnt. Calls for the old lanes are given up. */
  #regroup(shards: number): void {
    for (const [id, f] of this.flights) {
      if (!f.stream) {
        this.#land(id);
      }
    }
    this.shards = shards;
    this.lanes.clear();
    this.visitors.clear();
    [...this.entries.values()].sort(byNumber).forEach((e) => this.#enqueue(e));
  }

  #land(id: number): Flight | undefined {
    const f = this.flights.get(id);
    if (f) {
      this.flights.delete(id);
      occupy(f, false);
      this.greeting = f === this.greeting ? undefined : this.greeting;
    }
    return f;
  }

  /** Returns the lanes that still have writes, oldest first. */
  #settleLanes(): Lane[] {
    this.used = 0;
    let troubled = 0;
    for (const l of [...this.lanes.values()].sort(byFirstWrite)) {
      if (!l.busy) {
        settle(this, l);
      }
      if (l.writes.length === 0) {
        this.lanes.delete(l.shard);
      } else if (!l.writes[0].hasID() && !needsSearch(this, l)) {
        l.recover(); // No call of its own is left that could show it.
      } else if (!l.stuck && l.isSlow()) {
        troubled += weightOf(l.unanswered());
      } else if (!l.stuck) {
        this.used += weightOf(l.unanswered());
      }
    }
    this.used += Math.min(troubled, Math.ceil(this.limit / 2)); // Slow shards leave the rest to the others.
    for (const f of this.flights.values()) {
      this.used += f.call.kind === "claim" ? weightOf(f.entries) : 0;
    }
    return [...this.lanes.values()].sort(byFirstWrite);
  }

  #noteTrouble(): void {
    const out = this.#out;
    out.trouble = this.refusal;
    for (const l of this.refusal ? [] : this.lanes.values()) {
      const [first] = l.writes;
      const trouble = l.trouble ?? first.stream.trouble;
      if (trouble && (!out.trouble || first.number < out.troubled)) {
        [out.trouble, out.troubled] = [trouble, first.number];
      }
    }
  }

  #greet(): void {
    const wanted = this.wanted || this.entries.size > 0;
    this.wanted = false;
    if (wanted && this.inTouch() && this.inLastMoments()) {
      this.greeted = this.earliest() < this.tokenEnds;
      this.due(this.now + 250 * millisecond);
    }
    if (wanted && !this.inTouch() && !this.greeting && this.due(this.greetAt)) {
      this.greeting = this.launch({ kind: "greet", client: this.own.name }, {});
    }
  }

  #greetingAnswered(f: Flight, r?: Reply): void {
    if (!r || r.refusal || !r.now || !r.shards || !r.window || !r.lineage) {
      this.missed++;
      this.refusal = refusesToken(r?.refusal, r) ? r?.refusal : undefined;
      this.#loseTouch();
      if (f.call.id > this.tokenCall) {
        this.greetAt = f.sentAt + this.pause(this.missed, this.refusal);
      }
      return;
    }
    const inTime = this.adaptPatience(this.now - f.sentAt);
    [this.greeted, this.missed, this.refusal] = [f.call.id > this.tokenCall && inTime, 0, undefined];
    [this.window, this.lineage, this.writable, this.dead] = [r.window, r.lineage, Boolean(r.writable), new Set(r.stuckShards)];
    if (r.shards !== this.shards) {
      this.#regroup(r.shards);
    }
    this.heard(f, r);
  }

  /** If the time is far behind the ids that were given, new writes start another stream, so that none gets an earlier write's id. */
  protected noteStepBack(): void {
    if (this.farAhead(this.high)) {
      this.own = this.#newStream();
    }
    if (this.farAhead(this.recorded)) {
      this.recorded = 0;
    }
  }

  #loseTouch(): void {
    [this.greeted, this.limit] = [false, this.leastLimit];
  }
}
