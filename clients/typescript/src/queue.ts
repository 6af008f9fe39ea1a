// The outbox's file. clients/README.md gives the reasons for its settings.

import { randomBytes } from "node:crypto";
import Database from "better-sqlite3";

import { checksum, entryOf, rowOf, rowSize, type Entry, type Row } from "./entry.js";
import { Damaged, InDoubt, Locked, OutboxFull } from "./errors.js";
import * as files from "./files.js";
import { hasID, type Save } from "./machine/messages.js";
import type { Content } from "./ops.js";
import { resultOf } from "./outcomes.js";

/** Release 1.1.0 refuses any above 2. */
const version = 3;
/** A file has this version from its first write with parts until it is empty. Release 1.3.0 would send such a write out of order. */
const partsVersion = 4;
// Setting the journal's mode rolls back what a kill left. Only under an exclusive lock does that keep the journal, and so its room.
const settings = `
PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = PERSIST; PRAGMA locking_mode = NORMAL;
PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON`;
const tables = `
CREATE TABLE IF NOT EXISTS writes (
    number INTEGER PRIMARY KEY AUTOINCREMENT, settled INTEGER NOT NULL, entry TEXT NOT NULL, checksum INTEGER NOT NULL);
CREATE INDEX IF NOT EXISTS by_state ON writes (settled, number);`;
const addHead = `
CREATE TABLE IF NOT EXISTS head (head TEXT NOT NULL, checksum INTEGER NOT NULL);
DELETE FROM head;
INSERT INTO head VALUES ('', 0);`;
// Java's and Python's files have these tables too. One of 1.0.0 has no head whose checksum would show that, but its rows begin otherwise.
const ownRow = `SELECT EXISTS (SELECT 1 FROM writes WHERE entry GLOB '{"number":*')`;
// The room that is kept for a commit's journal, and for each write's growth.
const commitRoom = 32 << 10;
const writeRoom = 512;
/** The journal is kept long enough for the pages that one commit changes: those of 1,000 rows that lie apart, and of the largest row. */
const batchRoom = 4 << 20;
const rowsAtOnce = 100;
const update = "UPDATE writes SET settled = ?, entry = ?, checksum = ? WHERE number = ?";
const columns = "SELECT number, settled, entry, checksum FROM writes";
const oneRow = `${columns} WHERE number = ?`;
// A longer row has pages of its own. SQLite would write the new ones before it freed the old.
const largeRow = 4000;

/** One row that each commit changes. If it is not as this process left it, another has the file. */
interface Head {
  last: number;
  count: number;
  change: string;
  owner: string;
}

// eslint-disable-next-line @typescript-eslint/no-explicit-any -- Each query knows the types of its columns.
type Value = any;

/** One commit, as it is put together. */
export interface Batch {
  /** Keeps the room for a new write, and returns its number. */
  admit(write: Content, note: string): number;
  /** The saves include the new writes. It returns their entries. */
  commit(saves: readonly Save[]): Entry[];
}

/** What never changes of a write, with the bytes of its row. */
type Admitted = Pick<Entry, "write" | "note"> & { size: number };

const textOf = ({ last, count, change, owner }: Head) => `${last} ${count} ${change} ${owner}`;
/** The cluster, the past and the time are part of the head's random word, where older libraries pass them over. */
const newChange = ({ cluster, past, heard }: Queue): string => `${randomBytes(8).toString("hex")}=${cluster}!${past}@${heard}`;
const missing = (number: number) => new Damaged(`write ${number} is missing from the outbox`);
const fromSQLite = (error: unknown, code = /./) => error instanceof Database.SqliteError && code.test(error.code);

/** For a put that finds an earlier change in doubt, and is in none itself. */
export const earlierDoubt = (error: unknown): unknown => (error instanceof InDoubt ? new Error(`the outbox's disk has failed: ${error.cause}`) : error);

/** Numbered entries. Each change is on disk when it returns. */
export class Queue {
  readonly #path: string;
  readonly #room: files.Room;
  readonly #lock: Database.Database;
  readonly #most: number;
  readonly #statements = new Map<string, Database.Statement>();
  /** The writes that have ids. The others are read from the file when they are needed. */
  readonly #atHand = new Map<number, Admitted>();
  #db!: Database.Database;
  /** The highest id that the outbox knows a shard to have recorded. Each commit saves it. */
  heard = 0;
  /** What the machine remembers of the writes that have ended. Each commit saves that too. */
  past = "";
  /** Which cluster the writes are for, as clusters.ts has it. Each commit saves that as well. */
  cluster = "";
  #head!: Head;
  /** The head of a commit that failed, and may have been made all the same. */
  #doubted?: Head;
  /** It was made, and the disk may lack it. */
  #unsynced = false;

  constructor(path: string, most: number) {
    if (!path || path === ":memory:") {
      throw new TypeError("an outbox needs a file");
    }
    this.#most = most;
    this.#path = files.realPath(path);
    this.#room = new files.Room(this.#path);
    this.#lock = files.lock(this.#path);
    try {
      files.makeIfMissing(this.#path);
      this.#db = new Database(this.#path, { timeout: 2000 }); // A backup may be reading it.
      this.#using(() => this.#withRoom(() => this.#takeOver()));
    } catch (error) {
      this.#disconnect();
      throw error;
    }
  }

  last(): number {
    return this.#reading(() => this.#head.last);
  }

  batch(): Batch {
    const admitted = new Map<number, Admitted>();
    let [used, kept, keeps] = [0, 0, 0];
    const admit = (write: Content, note: string): number => {
      if (admitted.size === 0) {
        [used, kept] = [this.#usedBytes(), this.#room.size()];
      }
      const [number, count, size] = [this.#head.last + admitted.size + 1, this.#head.count + admitted.size + 1, rowSize(write, note)];
      if (count > this.#most) {
        throw new OutboxFull(`the outbox holds ${this.#most} writes`);
      }
      // Rows that grow split their pages, so they may come to take twice as many.
      const needed = commitRoom + used + 2 * size + writeRoom * count;
      if (needed > keeps) {
        keeps = this.#room.keep(needed, count === 1);
      }
      used += size;
      admitted.set(number, { write, note, size });
      return number;
    };
    const commit = (saves: readonly Save[]): Entry[] => {
      if (admitted.size === 0) {
        return saves.length === 0 ? [] : this.#using(() => this.#withRoom(() => this.#save(saves, admitted)));
      }
      try {
        const entries = this.#using(() => this.#save(saves, admitted));
        this.#lengthenJournal(Math.min(used, batchRoom + [...admitted.values()].reduce((most, { size }) => Math.max(most, size), 0)));
        return entries;
      } catch (error) {
        if (!(error instanceof InDoubt)) {
          this.#room.cutTo(kept); // Smaller writes may still fit.
        }
        throw error;
      }
    };
    return { admit, commit };
  }

  get(number: number): Entry | undefined {
    const [row] = this.#reading(() => this.#rows(oneRow, number));
    return row && entryOf(row as Row);
  }

  /** It throws Damaged if one is missing. */
  writes(numbers: readonly number[]): Content[] {
    return this.#reading(() => numbers.map((number) => this.#fetch(number).write));
  }

  settled(limit: number): Entry[] {
    return this.#reading(() => this.#rows(`${columns} WHERE settled = 1 ORDER BY number LIMIT ?`, limit)).map((row) => entryOf(row as Row));
  }

  *unsettled(): Generator<Entry> {
    const after = (number: number): Row[] =>
      this.#reading(() => this.#rows(`${columns} WHERE settled = 0 AND number > ? ORDER BY number LIMIT ?`, number, rowsAtOnce)) as Row[];
    for (let rows = after(0); rows.length > 0; rows = after(rows[rows.length - 1][0])) {
      for (const row of rows) {
        yield entryOf(row);
      }
    }
  }

  forget(numbers: readonly number[]): void {
    const [those, list] = ["FROM writes WHERE number IN (SELECT value FROM json_each(?)) AND +settled = 1", JSON.stringify(numbers)];
    const count = this.#reading(() => this.#value(`SELECT count(*) ${those}`, list));
    if (count > 0) {
      this.#using(() => this.#withRoom(() => this.#change({ count: this.#head.count - count }, () => this.#prepared(`DELETE ${those}`).run(list))));
    }
  }

  close(): void {
    try {
      this.#withRoom(() => this.#change({ owner: "-" }));
    } catch {
      // Then it is free once this process ends.
    }
    this.#disconnect();
  }

  #usedBytes(): number {
    try {
      return this.#reading(() => (this.#value("PRAGMA page_count") - this.#value("PRAGMA freelist_count")) * this.#value("PRAGMA page_size"));
    } catch (error) {
      throw earlierDoubt(error);
    }
  }

  #save(saves: readonly Save[], admitted: ReadonlyMap<number, Admitted>): Entry[] {
    let entries: (Entry & Admitted)[] = [];
    this.#change({ last: this.#head.last + admitted.size, count: this.#head.count + admitted.size }, () => {
      entries = saves.map(({ number, state, result }) => {
        const { write, note, size } = admitted.get(number) ?? this.#takeOut(number);
        const entry = { number, write, note, size, state, outcome: result && resultOf(write, state, result) };
        const [, ...row] = rowOf(entry, result, size);
        const sql = admitted.has(number) ? "INSERT INTO writes (settled, entry, checksum, number) VALUES (?, ?, ?, ?)" : update;
        if (this.#prepared(sql).run(...row, number).changes === 0) {
          throw missing(number);
        }
        return entry;
      });
      if ([...admitted.values()].some(({ write }) => write.with)) {
        this.#db.exec(`PRAGMA user_version = ${partsVersion}`);
      }
    });
    entries.filter(({ state, outcome }) => hasID(state) && !outcome).forEach((entry) => this.#atHand.set(entry.number, entry));
    return entries;
  }

  /** This is for a row that is about to be written again. */
  #takeOut(number: number): Admitted {
    const found = this.#fetch(number);
    this.#atHand.delete(number);
    if (found.size > largeRow) {
      this.#prepared(update).run(0, "", 0, number);
    }
    return found;
  }

  #fetch(number: number): Admitted {
    const atHand = this.#atHand.get(number);
    if (atHand) {
      return atHand;
    }
    const [row] = this.#rows(oneRow, number) as Row[];
    if (!row) {
      throw missing(number);
    }
    const { write, note } = entryOf(row);
    return { write, note, size: Buffer.byteLength(row[2]) };
  }

  /** Only the holder of SQLite's write lock may touch its journal. */
  #lengthenJournal(rowBytes: number): void {
    try {
      const lacking = this.#room.journalLacks(commitRoom + rowBytes);
      if (lacking > 0) {
        this.#transact(() => this.#room.lengthenJournal(lacking + commitRoom));
      }
    } catch {
      // Then the room must do.
    }
  }

  #disconnect(): void {
    this.#db?.close();
    this.#lock.close();
  }

  #using<T>(work: () => T): T {
    try {
      return work();
    } catch (error) {
      if (fromSQLite(error, /CORRUPT|NOTADB/)) {
        throw new Damaged(`${this.#path} is damaged: ${error}`);
      }
      throw fromSQLite(error, /FULL/) ? new OutboxFull(String(error)) : error;
    }
  }

  /** Outside a transaction, each query would lock the file anew. */
  #reading<T>(work: () => T): T {
    return this.#using(() => {
      this.#confirm();
      return this.#transact(() => {
        this.#checkHead();
        return work();
      }, "BEGIN");
    });
  }

  /** A full disk gets more of the room each time, and any other fault one more try. */
  #withRoom<T>(change: () => T): T {
    for (let first = true; ; first = false) {
      try {
        return change();
      } catch (error) {
        if (!fromSQLite(error, first ? /FULL|IOERR|CANTOPEN/ : /FULL/) || !(this.#room.give(commitRoom) || first)) {
          throw error;
        }
      }
    }
  }

  /** Checks the file, and commits. A killed program can leave a commit that only the kernel holds. */
  #takeOver(): void {
    this.#db.exec(settings);
    this.#transact(() => {
      const found = this.#value("PRAGMA user_version");
      if (![0, 1, 2, version, partsVersion].includes(found) || this.#value("PRAGMA integrity_check") !== "ok") {
        throw new Damaged(`${this.#path} is damaged, or is from a later release`);
      }
      this.#db.exec(found === 0 ? tables : "");
      const [[count, highest]] = this.#rows("SELECT count(*), coalesce(max(number), 0) FROM writes");
      let last: number;
      if (found >= 2) {
        const [text, sum] = this.#rows("SELECT head, checksum FROM head")[0] ?? ["", -1];
        const [lastThen, countThen, change, owner] = String(text).split(" ");
        if (sum !== checksum(text) || Number(countThen) !== count) {
          throw new Damaged(`${this.#path} is damaged`);
        }
        if (files.runsElsewhere(owner)) {
          throw new Locked(`process ${owner.split(":")[0]} has ${this.#path} open`);
        }
        const [word, heard] = change.split("@");
        [last, this.heard, this.past] = [Number(lastThen), Number(heard ?? 0), word.split("!")[1] ?? ""];
        this.cluster = word.split("!")[0].split("=")[1] ?? "";
      } else if (count > 0 && !this.#value(ownRow)) {
        throw new Damaged(`${this.#path} is damaged, or is from another language's library`);
      } else {
        last = Math.max(highest, this.#value("SELECT coalesce(max(seq), 0) FROM sqlite_sequence"));
        this.#db.exec(addHead);
      }
      this.#db.exec(`PRAGMA user_version = ${Math.max(found, version)}`);
      this.#head = { last, count, change: newChange(this), owner: files.processName() };
      this.#commit(this.#head);
    });
  }

  /** Nothing is read from a commit that failed, until a later one has put it on disk. */
  #confirm(): void {
    try {
      if (this.#doubted && this.#value("SELECT head FROM head") === textOf(this.#doubted)) {
        [this.#head, this.#unsynced] = [this.#doubted, true];
      }
      this.#doubted = undefined;
      if (this.#unsynced) {
        this.#tryChange({});
        this.#unsynced = false;
      }
    } catch (cause) {
      throw new InDoubt(`the outbox's disk failed in a commit: ${cause}`, { cause });
    }
  }

  /** Throws InDoubt, or else an error means that nothing has changed. */
  #change(changes: Partial<Head>, work?: () => void): void {
    this.#confirm();
    const before = this.#head;
    try {
      this.#tryChange(changes, work);
    } catch (error) {
      this.#confirm();
      if (this.#head === before) {
        throw error;
      }
    }
  }

  #tryChange(changes: Partial<Head>, work?: () => void): void {
    const head = { ...this.#head, ...changes, change: newChange(this) };
    this.#transact(() => {
      this.#checkHead();
      work?.();
      this.#doubted = head;
      this.#commit(head);
      [this.#head, this.#doubted] = [head, undefined];
    });
  }

  #transact<T>(work: () => T, begin = "BEGIN IMMEDIATE"): T {
    this.#db.exec(begin);
    try {
      return work();
    } finally {
      if (this.#db.inTransaction) {
        this.#db.exec("ROLLBACK");
      }
    }
  }

  #commit(head: Head): void {
    if (head.count === 0) {
      this.#db.exec(`PRAGMA user_version = ${version}`);
    }
    this.#prepared("UPDATE head SET head = ?, checksum = ?").run(textOf(head), checksum(textOf(head)));
    this.#db.exec("COMMIT");
  }

  #checkHead(): void {
    if (this.#value("SELECT head FROM head") !== textOf(this.#head) || this.#value("PRAGMA user_version") < version) {
      throw new Locked(`another process has taken ${this.#path}, or it has been replaced`);
    }
  }

  #prepared(sql: string): Database.Statement {
    const statement = this.#statements.get(sql) ?? this.#db.prepare(sql);
    if (!sql.startsWith("PRAGMA")) { // SQLite may read a pragma's value as it prepares it.
      this.#statements.set(sql, statement);
    }
    return statement;
  }

  #rows(query: string, ...args: (string | number)[]): Value[][] {
    return this.#prepared(query).raw().all(...args) as unknown[][];
  }

  #value(query: string, ...args: (string | number)[]): Value {
    return this.#rows(query, ...args)[0]?.[0];
  }
}
