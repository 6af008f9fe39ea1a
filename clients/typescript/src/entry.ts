// A write in an outbox, as its row has it.

import { createHash } from "node:crypto";

import { Damaged } from "./errors.js";
import { noState, type Answer, type State } from "./machine/messages.js";
import type { Content } from "./ops.js";
import { resultOf, type Outcome, type WriteID } from "./outcomes.js";

export interface Entry {
  number: number;
  write: Content;
  note: string;
  state: State;
  outcome?: Outcome;
}

export type Row = [number: number, settled: number, text: string, checksum: number];

/** A row of 1.1.0, which gave each write an identity, or of 1.0.0, which did not. */
interface Older extends Omit<Entry, "state"> {
  client?: string;
  /** The least seq that its identity has left. */
  floor?: string;
  id?: WriteID;
  /** The seq after its id's may have been cancelled. */
  cancelling?: true;
}

// The room that a row keeps for its id and result, and for each operation's part of that.
const stateRoom = 640;
const opRoom = 32;
const start = '{"state":';

export const checksum = (...parts: unknown[]): number => createHash("sha256").update(parts.join(" ")).digest().readUInt32BE();

/** Release 1.0.0 opens a file of any version, and would give a write a second id. So today's rows must fail its check. */
const checksumOf = (number: number, settled: number, text: string): number => checksum(number, text.startsWith(start) ? settled + 2 : settled, text);

/** Returns the device's name in an identity. */
export const nameIn = (identity: string): string => identity.replace(/\/[^/]*$/, "");

/** The bytes of a new row. Blanks keep the room for its id and result inside the file, where no other program can take it. */
export function rowSize(write: Content, note: string): number {
  const parts = write.with ?? [];
  const ops = [write, ...parts].flatMap((record) => record.ops);
  const states = ops.flatMap((op) => (op.move ?? op.set)?.to ?? []); // The result repeats them.
  return Buffer.byteLength(JSON.stringify([write, note, ...states])) + stateRoom + opRoom * (ops.length + parts.length);
}

export function rowOf({ number, write, note, state }: Entry, answer: Answer | undefined, size: number): Row {
  const result = answer && {
    outcome: answer.outcome, cause: answer.cause, reason: answer.reason, results: answer.results, with: answer.with,
    failedPart: answer.failedPart, failedOp: answer.failedOp, current: answer.current,
  };
  const json = JSON.stringify({ state, result, write, note });
  const [settled, text] = [result ? 1 : 0, json + " ".repeat(Math.max(size - Buffer.byteLength(json), 0))];
  return [number, settled, text, checksumOf(number, settled, text)];
}

export function entryOf([number, settled, text, sum]: Row): Entry {
  if (sum !== checksumOf(number, settled, String(text))) {
    throw new Damaged(`write ${number} in the outbox is damaged`);
  }
  if (!text.startsWith(start)) {
    const older: Older = JSON.parse(text, (_, value) => (value?.bigint ? BigInt(value.bigint) : value));
    return { number, write: older.write, note: older.note, state: stateOf(older), outcome: older.outcome };
  }
  const { state, result, write, note } = JSON.parse(text);
  return { number, write, note, state, outcome: result && resultOf(write, state, result) };
}

function stateOf({ client = "", floor = "1", id, cancelling }: Older): State {
  const state = { ...noState, stream: client, floor: Number(floor) - 1, release: client ? "1.1.0" : "1.0.0" };
  if (id) {
    state.seq = Number(id.seq);
    state.stream ||= `${nameIn(id.client)}/${state.seq.toString(16).padStart(16, "0")}`; // Its backup must come to the same, under any name.
    state.client = id.client === state.stream ? "" : id.client;
    state.floor = cancelling ? state.seq + 1 : state.floor;
  }
  return state;
}
