// The five ways in which a write can end.

import { integer, text } from "./checks.js";
import { hashOf } from "./machine/hash.js";
import type { Answer, State } from "./machine/messages.js";
import type { Content, Part } from "./ops.js";

/** Client and seq name a write, and key finds its shard. Seq is a string of digits, so an id can be saved as JSON. */
export interface WriteID {
  readonly client: string;
  readonly seq: string;
  readonly key: string;
  /** Names the cluster, and its latest recovery, that the id was made for. */
  readonly lineage?: string;
  /** A hash of the key. Another key's shard would not know the id, and apply it again. */
  readonly seal?: number;
}

export const sealOf = (key: string): number => Number(BigInt.asUintN(32, hashOf(key)) | 1n);

export function idOf(key: string, { client, stream, seq, lineage }: State): WriteID {
  return { client: client || stream, seq: String(seq), key, ...(lineage && { lineage }), seal: sealOf(key) };
}

/** Returns a copy that nobody can change. */
export function copyOf({ client, seq, key, lineage, seal }: WriteID): WriteID {
  return Object.freeze({
    client: text(client),
    seq: integer(typeof seq === "string" ? BigInt(seq) : seq),
    key: text(key),
    ...(lineage && { lineage: text(lineage) }),
    ...(seal && { seal: Number(integer(seal)) }),
  });
}

/** A total, a position or a deadline; a state; or whether a field existed. After a restore, the state of a record that was erased may be undefined. */
export type Result = bigint | string | boolean | undefined;

/** The write applied, once. There is a result for each operation. */
export interface Applied {
  outcome: "APPLIED";
  id: WriteID;
  results: Result[];
  /** The results of each part, if it has any. From cancel and outcome a part's states are undefined, and a token for prefixes gets no such results. */
  parts?: Result[][];
}

export interface Failed {
  /**
   * - NOT_APPLIED: it has not applied and never will, so it may be issued again.
   * - INVALID: the cluster would not take it. Mend it.
   * - EXPIRED: it may have applied, so long ago that the cluster no longer knows.
   * - UNKNOWN: it may have applied, or may yet. Retry or cancel its id, and never issue it again.
   */
  outcome: "NOT_APPLIED" | "INVALID" | "EXPIRED" | "UNKNOWN";
  /** Missing only with the cause NOT_SENT, and if another copy of an outbox's file sent the write under an id that is not known. */
  id?: WriteID;
  cause: string;
  reason: string;
  /** That of the record whose condition failed, if the write has parts. */
  failedKey?: string;
  /** The index of the operation whose condition failed, among those for its record. */
  failedOp?: number;
  /**
   * What that operation's field held when the write was decided, before any of the write's operations:
   * a counter's total, a state, or a history's length. It is missing where the cluster may not tell the value.
   */
  current?: bigint | string;
}

export type Outcome = Applied | Failed;

/** The body of a response. */
export type Body = Record<string, any>;

export const notSent = (reason: string): Failed => ({ outcome: "NOT_APPLIED", cause: "NOT_SENT", reason });

/** Returns the outcome of a write that a machine has settled. */
export function resultOf(write: Content, state: State, answer: Answer): Outcome {
  const outcome = outcomeOf(idOf(write.key, state), answer, write);
  return state.seq === 0 ? ({ ...outcome, id: undefined } as Failed) : outcome;
}

/** The answer to a look-up or a cancel lacks the parts' states and the failed key. The write, if it is known, has those. */
export function outcomeOf(id: WriteID, answer: Body, write?: Content): Outcome {
  if (answer.outcome === "EXPIRED" && answer.original) { // A leap of the clocks has expired the id, and its record is still there.
    return outcomeOf(id, answer.original, write);
  }
  if (answer.outcome === "APPLIED") {
    const parts = answer.with?.map((part: Body, i: number) => resultsOfPart(part, write?.with?.[i]));
    return { outcome: "APPLIED", id, results: (answer.results ?? []).map(valueOf), ...(parts && { parts }) };
  }
  const outcome = ["NOT_APPLIED", "INVALID", "EXPIRED"].includes(answer.outcome) ? answer.outcome : "UNKNOWN";
  const failedKey = answer.cause === "CONDITION_FAILED" && write?.with && (write.with[answer.failedPart] ?? write).key;
  return {
    outcome, id, cause: answer.cause ?? "", reason: answer.reason ?? "",
    ...(failedKey && { failedKey }),
    ...(answer.failedOp !== undefined && { failedOp: answer.failedOp }),
    ...(answer.current && { current: valueOf(answer.current) }),
  };
}

function resultsOfPart({ results = [] }: Body, part?: Part): Result[] {
  return results.map((result: Body, i: number) => valueOf(result) ?? (part?.ops[i]?.move ?? part?.ops[i]?.set)?.to);
}

export function valueOf(result: Body): Result {
  const number = result.total ?? result.position ?? result.first ?? result.expiresAt;
  return number === undefined ? (result.state ?? result.existed) : BigInt(number);
}
