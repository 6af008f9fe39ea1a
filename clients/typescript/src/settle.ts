// What each answer about an id means. These throw Unavailable while its outcome is unknown.

import { fits, maxClientBytes, maxKeyBytes, maxSeq, minSeq } from "./checks.js";
import { Unavailable } from "./errors.js";
import type { Content } from "./ops.js";
import { outcomeOf, sealOf, type Outcome, type WriteID } from "./outcomes.js";
import type { Response } from "./response.js";
import type { Patience, Transport } from "./transport.js";

/** No node takes such an id, so no copy can have applied. One with another key than it was made for must reach none. */
export function impossible(id: WriteID): Outcome | undefined {
  if (id.seal && id.seal !== sealOf(id.key)) {
    return { outcome: "INVALID", id, cause: "ID_REUSED", reason: "the id was made for another key" };
  }
  if (fits(id.client, maxClientBytes) && fits(id.key, maxKeyBytes) && BigInt(id.seq) >= minSeq && BigInt(id.seq) <= maxSeq) {
    return undefined;
  }
  return { outcome: "INVALID", id, cause: "MALFORMED", reason: "the id's client or key is empty or too long, or its seq is no time" };
}

/** Turns what the others throw into a value. */
export function unknown(id: WriteID): (error: Error) => Outcome {
  return (error) => ({ outcome: "UNKNOWN", id, cause: error instanceof Unavailable ? error.cause : "", reason: error.message });
}

export async function send(transport: Transport, id: WriteID, write: Content, patience: Patience): Promise<Outcome> {
  const answer = await post(transport, "/v1/write", id, write, patience, write);
  if (answer.outcome !== "INVALID" || answer.cause === "ID_REUSED") {
    return answer;
  }
  // INVALID speaks of one copy, and a node of another version may have taken an earlier one.
  const cancelled = await cancel(transport, id, patience, write, true);
  return cancelled.outcome !== "NOT_APPLIED" || cancelled.cause === "CONDITION_FAILED" ? cancelled : answer;
}

export async function cancel(transport: Transport, id: WriteID, patience: Patience, write?: Content, fateSuffices?: true): Promise<Outcome> {
  const answer = await post(transport, "/v1/cancel", id, { fateSuffices }, patience, write);
  if (answer.outcome === "INVALID") { // That says nothing of the write.
    throw new Unavailable(answer.cause, answer.reason);
  }
  return answer;
}

export async function lookUp(transport: Transport, { client, seq, key, lineage }: WriteID, patience: Patience): Promise<Response> {
  const found = await transport.call(`/v1/outcome?${new URLSearchParams({ client, seq, key, ...(lineage && { lineage }) })}`, undefined, patience);
  if (found.body.outcome === "INVALID") {
    throw new Unavailable(found.body.cause ?? "", found.body.reason ?? "");
  }
  return found;
}

async function post(
  transport: Transport, path: string, id: WriteID, request: Content | { fateSuffices?: true }, patience: Patience, write?: Content,
): Promise<Outcome> {
  let { body } = await ask(transport, path, id, request, patience);
  if (body.outcome === "EXPIRED" && !body.original) {
    ({ body } = await lookUp(transport, id, patience));
  }
  if (body.outcome === "UNKNOWN") {
    throw new Unavailable(body.cause ?? "", body.reason ?? "");
  }
  return outcomeOf(id, body, write);
}

/**
 * After an outage of all nodes, an old id may get RESTORING for minutes, though a look-up knows its outcome.
 * One more copy follows the look-up: if it was the shard that did not serve, only a copy can be told ID_REUSED.
 */
async function ask(transport: Transport, path: string, id: WriteID, write: Content | { fateSuffices?: true }, patience: Patience): Promise<Response> {
  let found: Response | undefined;
  let tooOld = false;
  const givesUp = async (last: Response) => {
    if (last.body.cause === "RESTORING") {
      if (found) {
        return (tooOld = true);
      }
      const looked = await lookUp(transport, id, patience);
      if (looked.body.outcome !== "UNKNOWN") {
        found = looked;
        return false;
      }
    }
    return (await patience.givesUp?.(last)) ?? false;
  };
  try {
    return await transport.call(path, { ...write, client: id.client, seq: id.seq, key: id.key, lineage: id.lineage }, { ...patience, givesUp });
  } catch (error) {
    if (!tooOld) {
      throw error;
    }
    return found!;
  }
}
