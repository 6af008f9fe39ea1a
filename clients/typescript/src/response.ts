// Tells a node's answer from that of a gateway on the way, which may be any JSON at all.

import { createHash } from "node:crypto";

import { maxSeq, minSeq } from "./checks.js";
import { garbled, type Answer } from "./machine/messages.js";
import type { Body } from "./outcomes.js";

export interface Response {
  status: number;
  body: Body;
  /** The key's shard, if the node got as far as asking that. */
  shard?: number;
  /** Whether the node hangs up after this. A gateway hides that, so a node that refuses a connection also says so in a header. */
  last?: boolean;
  /** The cluster's window in seconds, if the node said. */
  window?: number;
  /** That of the request as it was sent, if the body may have one to compare it with. */
  checksum?: string;
}

const statuses = new Map([
  ["APPLIED", [200]],
  ["NOT_APPLIED", [409]],
  ["UNKNOWN", [503]],
  ["EXPIRED", [410]],
  ["INVALID", [400, 401, 403, 413, 422]],
]);

export function nowOf({ body }: Response): bigint {
  const now = /^\d+$/.test(String(body.now)) ? BigInt(String(body.now)) : 0n;
  return now >= minSeq && now <= maxSeq ? now : 0n;
}

/** A node that hangs up as well has too many of this token's connections. */
export const isCrowded = ({ body, last }: Response) => body.cause === "OVERLOADED" && Boolean(last);

const isObject = (value: unknown) => typeof value === "object" && value !== null && !Array.isArray(value);

const areObjects = (list: unknown): boolean => Array.isArray(list) && list.every(isObject);

/** It is that of the body, or of the query if there is none. */
export function checksumOf(path: string, data?: Buffer): string {
  return createHash("sha256").update(data ?? path.replace(/^[^?]*\??/, "")).digest("hex").slice(0, 16);
}

/** The refusal of a request that was damaged on its way counts as no answer. */
export function isFromNode(path: string, response: Response): boolean {
  const { status, body } = response;
  if (!isObject(body) || garbled(body as Answer, response.checksum)) {
    return false;
  }
  const hasTime = nowOf(response) > 0n;
  if (body.outcome) { // A node that is starting has no time, and then settles nothing.
    const plain = Boolean(statuses.get(body.outcome)?.includes(status)) && (hasTime || [401, 403, 503].includes(status));
    return plain && (!/^\/v1\/(time|history|record|writes|outcomes|changes)/.test(path) || ["INVALID", "UNKNOWN"].includes(body.outcome));
  }
  if (path === "/v1/writes" || path === "/v1/outcomes") {
    return status === 200 && hasTime && areObjects(body.answers);
  }
  if (path === "/v1/changes") {
    return status === 200 && hasTime && areObjects(body.changes) && Boolean(body.cursor);
  }
  if (path === "/v1/records") {
    return status === 200 && areObjects(body.records);
  }
  if (path.startsWith("/v1/records?")) {
    return status === 200 && hasTime && areObjects(body.records ?? []);
  }
  if (path.startsWith("/v1/record")) {
    return (status === 200 && [body.counters, body.states, body.histories].some(isObject)) || (status === 404 && hasTime);
  }
  if (path.startsWith("/v1/history") && (path.includes("&max_stale=") || path.includes("&order="))) {
    return (status === 200 || status === 404) && hasTime && areObjects(body.events ?? []);
  }
  if (path.startsWith("/v1/history")) { // Every other page is asked for with a cursor, as it might otherwise be {}.
    return status === 200 && typeof body.cursor === "string" && body.cursor !== "" && areObjects(body.events ?? []);
  }
  return path.startsWith("/v1/time") && status === 200 && hasTime;
}
