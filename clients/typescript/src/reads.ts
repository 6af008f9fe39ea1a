// What reads return.

import type { Body } from "./outcomes.js";

export interface StoredRecord {
  counters: Record<string, bigint>;
  states: Record<string, string>;
  /** The length of each history. */
  histories: Record<string, bigint>;
  /** Cluster time in microseconds, or 0 for never. */
  expiresAt: bigint;
}

export interface RecordWithEvents extends StoredRecord {
  /** The newest events of each history, oldest first. A page that is full ends early, and has next. */
  events: Record<string, Page>;
}

export interface KeyedRecord extends StoredRecord {
  key: string;
}

export interface RecordPage {
  records: KeyedRecord[];
  /** The following page's after. The last has none. */
  next?: string;
}

export interface HistoryEvent {
  position: bigint;
  event: string;
  /** With seq, the id of the write that appended it. */
  client: string;
  seq: string;
}

export interface Page {
  events: HistoryEvent[];
  /** Where the next page starts. The last has none. */
  next?: bigint;
  /** From follow: save it with the effects of these events, and give it to follow after a restart. */
  cursor?: string;
}

function numbers(fields: Record<string, string> = {}): Record<string, bigint> {
  return Object.fromEntries(Object.entries(fields).map(([field, n]) => [field, BigInt(n)]));
}

export function recordOf(body: Body): StoredRecord {
  return {
    counters: numbers(body.counters),
    states: body.states ?? {},
    histories: numbers(body.histories),
    expiresAt: BigInt(body.expiresAt ?? 0),
  };
}

export function withEventsOf(body: Body): RecordWithEvents | undefined {
  const pages = Object.entries<Body>(body.events ?? {}).map(([field, page]) => [field, pageOf(page)]);
  return body.found ? { ...recordOf(body), events: Object.fromEntries(pages) } : undefined;
}

export function recordPageOf(body: Body): RecordPage {
  return { records: (body.records ?? []).map((record: Body): KeyedRecord => ({ key: record.key, ...recordOf(record) })), next: body.next };
}

export function pageOf(body: Body, cursor?: string): Page {
  const eventOf = (e: Body) => ({ position: BigInt(e.position), event: e.event ?? "", client: e.client, seq: e.seq });
  return { events: (body.events ?? []).map(eventOf), next: body.next && BigInt(body.next), cursor };
}
