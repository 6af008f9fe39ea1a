// The five ways in which a write can end.

import { integer, text } from "./checks.js";

/** Client and seq name a write, and key finds its shard. Seq is a string of digits, so an id can be saved as JSON. */
export interface WriteID {
  readonly client: string;
  readonly seq: string;
  readonly key: string;
}

/** Returns a copy that nobody can change. */
export function copyOf({ client, seq, key }: WriteID): WriteID {
  return Object.freeze({ client: text(client), seq: integer(typeof seq === "string" ? BigInt(seq) : seq), key: text(key) });
}

/** A total, a position or a deadline; a state; or whether a field existed. */
export type Result = bigint | string | boolean | undefined;

/** The write applied, once. There is a result for each operation. */
export interface Applied {
  outcome: "APPLIED";
  id: WriteID;
  results: Result[];
}

export interface Failed {
  /**
   * - NOT_APPLIED: it has not applied and never will, so it may be issued again.
   * - INVALID: the cluster would not take it. Mend it.
   * - EXPIRED: it may have applied, so long ago that the cluster no longer knows.
   * - UNKNOWN: it may have applied, or may yet. Retry or cancel its id, and never issue it again.
   */
  outcome: "NOT_APPLIED" | "INVALID" | "EXPIRED" | "UNKNOWN";
  /** Missing only with the cause NOT_SENT. */
  id?: WriteID;
  cause: string;
  reason: string;
}

export type Outcome = Applied | Failed;

/** The body of a response. */
export type Body = Record<string, any>;

export function outcomeOf(id: WriteID, answer: Body): Outcome {
  if (answer.outcome === "APPLIED") {
    return { outcome: "APPLIED", id, results: (answer.results ?? []).map(resultOf) };
  }
  const outcome = ["NOT_APPLIED", "INVALID", "EXPIRED"].includes(answer.outcome) ? answer.outcome : "UNKNOWN";
  return { outcome, id, cause: answer.cause ?? "", reason: answer.reason ?? "" };
}

function resultOf(result: Body): Result {
  const number = result.total ?? result.position ?? result.first ?? result.expiresAt;
  return number === undefined ? (result.state ?? result.existed) : BigInt(number);
}
