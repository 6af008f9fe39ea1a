// The machine's calls as HTTP requests, and their responses as its replies.

import type { Answer, Call, Item, Reply } from "./machine/messages.js";
import { append, move, type Content } from "./ops.js";
import type { Body } from "./outcomes.js";
import type { Response } from "./response.js";

const claimsPerPage = "100";

const recordOf = (stream: string): string => `\uFDD0outbox/${stream}`;
const idOf = ({ client, seq, lineage, after }: Omit<Item, "number">): Body =>
  ({ client, seq, lineage: lineage || undefined, after: after || undefined, strict: after ? true : undefined });

const lookUpOf = ({ doubted }: Item, write: Content): Body =>
  ({ key: write.key, trace: true, fateSuffices: true, doubted: doubted ? { write } : undefined });

/** The writes are those of the call's items. */
export function requestOf(call: Call, writes: readonly Content[]): [path: string, body?: Body] {
  switch (call.kind) {
    case "greet":
      return [`/v1/time?${new URLSearchParams({ client: call.client })}`];
    case "read": {
      const query = { key: recordOf(call.stream), field: "claims", cursor: "new", from: String(call.position), limit: claimsPerPage };
      return [`/v1/history?${new URLSearchParams(query)}`];
    }
    case "claim":
      return ["/v1/write", { ...idOf(call), key: recordOf(call.stream), ops: [move("last", call.from, call.to), append("claims", call.event)] }];
    case "cancel":
      return ["/v1/cancel", { ...idOf(call.items[0]), key: writes[0].key, fateSuffices: true }];
    case "look":
      return ["/v1/outcomes", { ids: call.items.map((item, i) => Object.assign(idOf(item), lookUpOf(item, writes[i]))) }];
    case "send":
      return ["/v1/writes", { writes: call.items.map((item, i) => Object.assign(idOf(item), writes[i])) }];
  }
}

/** Undefined is silence. */
export function replyOf(call: Call, { status, body, checksum }: Response): Reply | undefined {
  if (status === 0) {
    return undefined;
  }
  const reply = { now: Number(body.now ?? 0), lineage: body.lineage, checksum };
  if (call.kind === "claim" || call.kind === "cancel") {
    return { ...reply, answers: [answerOf(body)] };
  }
  if (body.outcome) {
    return { ...reply, refusal: answerOf(body) };
  }
  switch (call.kind) {
    case "greet":
      return { ...reply, shards: body.shards, window: Number(body.windowMicros), writable: body.writable, stuckShards: body.stuck };
    case "read":
      return { ...reply, events: body.events?.map((e: Body) => e.event ?? ""), more: Boolean(body.next) };
    default:
      return { ...reply, answers: body.answers.map(answerOf) };
  }
}

/** An id that wrong clocks have expired may have its answer all the same. */
function answerOf(body: Body): Answer {
  const {
    outcome, cause, reason, position, stuck, outOfScope, checksum, results, with: parts, failedPart, failedOp, current, keptFrom, claimsLost,
  } = body.original ?? body;
  return {
    outcome, cause, reason, stuck, outOfScope, checksum, results, with: parts, failedPart, failedOp, current,
    position: Number(position ?? 0), keptFrom: Number(keptFrom ?? 0), claimsLost: Number(claimsLost ?? 0),
    withoutParts: outcome === "APPLIED" ? !parts?.length : failedPart !== undefined && current === undefined,
  };
}
