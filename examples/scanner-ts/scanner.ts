// A Waybill client with one write in flight, by the rules of docs/clients/retries.md.

import { randomBytes } from "node:crypto";
import { uptime } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

// 64-bit integers travel as strings, since a JavaScript number has only 53 bits.
export type Op =
  | { add: { field: string; amount: string; min?: string; max?: string } }
  | { append: { field: string; event: string } }
  | { move: { field: string; from: string; to: string } }
  | { expire: { ttlSeconds: number } };

export interface Write {
  client: string;
  seq: string;
  key: string;
  ops: Op[];
}

export interface Answer {
  outcome?: "APPLIED" | "NOT_APPLIED" | "UNKNOWN" | "EXPIRED" | "INVALID";
  cause?: string;
  reason?: string;
  results?: { total?: string; position?: string; state?: string }[];
  now?: string;
}

export interface Options {
  name: string;
  /** The URLs of some nodes. */
  nodes: string[];
  token?: string;
  /** The cluster's --window. The default is 15 minutes. */
  windowSeconds?: number;
}

/** A write may have applied, and this scanner cannot find out. Save it, and never issue it anew. */
export class OutcomeUnknown extends Error {
  constructor(readonly write: Write, reason?: string) {
    super(`the outcome of seq ${write.seq} is unknown: ${reason}`);
  }
}

// A node answers within about 4 seconds, even during a failover.
const attemptMillis = 5000;
const finalOutcomes = ["APPLIED", "NOT_APPLIED", "EXPIRED", "INVALID"];

export class Scanner {
  /** New at each start, so that no id of an earlier run can be made again. */
  readonly client: string;
  private node: number;
  private lastSeq = 0n;
  // Unlike performance.now(), uptime() counts through sleep. Unlike Date, nobody sets it.
  private sample?: { now: bigint; askedAt: number; heardAt: number };
  private queue: Promise<unknown> = Promise.resolve();

  constructor(private readonly options: Options) {
    this.client = `${options.name}/${randomBytes(8).toString("hex")}`;
    this.node = Math.floor(Math.random() * options.nodes.length);
  }

  /**
   * Applies ops to the record at key, after all earlier calls, and retries for as long as it takes.
   * The outcome is APPLIED, or else the write has not applied and never will.
   */
  write(key: string, ops: Op[]): Promise<Answer> {
    const answer = this.queue.then(() => this.deliver(key, ops));
    this.queue = answer.catch(() => {});
    return answer;
  }

  private async deliver(key: string, ops: Op[]): Promise<Answer> {
    for (;;) {
      const write = { client: this.client, seq: await this.nextSeq(), key, ops };
      const answer = await this.settle(write);
      // This is the only way to a new id: the old one never ran, and now cannot.
      if (answer.cause !== "NEVER_ARRIVED") return answer;
    }
  }

  private async settle(write: Write): Promise<Answer> {
    let { answer, retried } = await this.ask("/v1/write", isFinal, write);
    if (answer.outcome === "EXPIRED") {
      const id = new URLSearchParams({ client: write.client, seq: write.seq, key: write.key });
      ({ answer } = await this.ask(`/v1/outcome?${id}`, isFinal));
      retried = true;
    }
    // INVALID speaks of one message, and says nothing of the copies before it.
    if (answer.outcome === "EXPIRED" || (answer.outcome === "INVALID" && retried)) {
      throw new OutcomeUnknown(write, answer.reason);
    }
    return answer;
  }

  private async nextSeq(): Promise<string> {
    const sampleLife = (this.options.windowSeconds ?? 900) / 15;
    while (!this.sample || uptime() - this.sample.askedAt > sampleLife) {
      const { answer } = await this.ask("/v1/time", (a) => isFinal(a) || (!a.outcome && !!a.now));
      if (answer.outcome) throw new Error(`asking for the time: ${answer.reason}`);
    }
    const elapsedMicros = 0.98 * (uptime() - this.sample.heardAt) * 1e6;
    const estimate = this.sample.now + BigInt(Math.floor(elapsedMicros));
    this.lastSeq = estimate > this.lastSeq ? estimate : this.lastSeq + 1n;
    return this.lastSeq.toString();
  }

  /** Sends the same request until its answer is done. */
  private async ask(path: string, done: (answer: Answer) => boolean, body?: Write) {
    for (let setbacks = 0; ; setbacks++) {
      const answer = await this.attempt(path, body);
      if (done(answer)) return { answer, retried: setbacks > 0 };
      const overloaded = answer.cause === "OVERLOADED";
      // Another node would only forward to the same overloaded owner.
      if (!overloaded) this.node = (this.node + 1) % this.options.nodes.length;
      const longest = Math.min((overloaded ? 100 : 20) * 2 ** setbacks, 2000);
      await sleep(longest * (0.5 + Math.random() / 2));
    }
  }

  private async attempt(path: string, body?: Write): Promise<Answer> {
    const { nodes, token } = this.options;
    const askedAt = uptime();
    try {
      const response = await fetch(nodes[this.node] + path, {
        method: body ? "POST" : "GET",
        headers: { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) },
        body: JSON.stringify(body),
        signal: AbortSignal.timeout(attemptMillis),
      });
      // The status is ignored: it may be a proxy's, and only a node knows the outcome.
      const answer = (await response.json()) as Answer;
      const now = BigInt(answer.now ?? 0);
      if (now > 0n) this.sample = { now, askedAt, heardAt: uptime() };
      return answer;
    } catch (error) {
      return { outcome: "UNKNOWN", reason: String(error) };
    }
  }
}

function isFinal(answer: Answer): boolean {
  return finalOutcomes.includes(answer.outcome ?? "");
}
