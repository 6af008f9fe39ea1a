// The outbox's file. clients/README.md gives the reasons for its settings.

import { createHash } from "node:crypto";
import Database from "better-sqlite3";

import type { Content } from "./ops.js";
import type { Outcome, WriteID } from "./outcomes.js";

/** The outbox's file can't be trusted, so nothing more is sent from it. */
export class Damaged extends Error {}

export interface Entry {
  number: number;
  write: Content;
  note: string;
  id?: WriteID;
  outcome?: Outcome;
}

const opening = `
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = DELETE;
PRAGMA synchronous = EXTRA;
PRAGMA fullfsync = ON;
CREATE TABLE IF NOT EXISTS writes (
    number INTEGER PRIMARY KEY AUTOINCREMENT, settled INTEGER NOT NULL, entry TEXT NOT NULL, checksum INTEGER NOT NULL);
CREATE INDEX IF NOT EXISTS by_state ON writes (settled, number);
PRAGMA user_version = 1;`;

interface Row {
  number: number;
  settled: number;
  entry: string;
  checksum?: number;
}

function checksum({ number, settled, entry }: Row): number {
  return createHash("sha256").update(`${number} ${settled} ${entry}`).digest().readUInt32BE();
}

// JSON has no bigint.
const wrapBigints = (_: string, value: unknown) => (typeof value === "bigint" ? { bigint: String(value) } : value);
const unwrapBigints = (_: string, value: any) => (value?.bigint ? BigInt(value.bigint) : value);

/** Numbered entries. Each change is on disk when it returns. */
export class Queue {
  readonly #db: Database.Database;

  constructor(path: string) {
    this.#db = new Database(path, { timeout: 0 });
    try {
      this.#db.exec(opening);
      if (this.#value("PRAGMA integrity_check") !== "ok") {
        throw new Damaged(`${path} is damaged`);
      }
    } catch (error) {
      this.#db.close();
      throw error;
    }
  }

  last(): number {
    return this.#value("SELECT coalesce(max(seq), 0) FROM sqlite_sequence") as number;
  }

  count(): number {
    return this.#value("SELECT count(*) FROM writes") as number;
  }

  save(entry: Entry): void {
    const row = { number: entry.number, settled: entry.outcome ? 1 : 0, entry: JSON.stringify(entry, wrapBigints) };
    this.#db.prepare("REPLACE INTO writes VALUES (?, ?, ?, ?)").run(row.number, row.settled, row.entry, checksum(row));
  }

  select(column: "number" | "settled", value: number, limit = 1): Entry[] {
    const query = this.#db.prepare<number[], Row>(`SELECT * FROM writes WHERE ${column} = ? ORDER BY number LIMIT ?`);
    return query.all(value, limit).map((row) => {
      if (row.checksum !== checksum(row)) {
        throw new Damaged(`write ${row.number} in the outbox is damaged`);
      }
      return JSON.parse(row.entry, unwrapBigints);
    });
  }

  forget(number: number): void {
    this.#db.prepare("DELETE FROM writes WHERE number = ? AND settled = 1").run(number);
  }

  close(): void {
    this.#db.close();
  }

  #value(query: string): unknown {
    return this.#db.prepare(query).pluck().get();
  }
}
