// The outbox's file. clients/README.md gives the reasons for its settings.

import { createHash, randomBytes } from "node:crypto";
import Database from "better-sqlite3";

import { Damaged, InDoubt, Locked, OutboxFull } from "./errors.js";
import * as files from "./files.js";
import type { Content } from "./ops.js";
import type { Outcome, WriteID } from "./outcomes.js";

export interface Entry {
  number: number;
  write: Content;
  note: string;
  /** The write's own identity. Those that 1.0.0 queued have none yet. */
  client?: string;
  /** The least seq that its identity has left. */
  floor?: string;
  id?: WriteID;
  /** The outbox has set out to shut that id out, by a cancel of the next seq. */
  cancelling?: true;
  outcome?: Outcome;
}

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
INSERT INTO head VALUES ('', 0);
PRAGMA user_version = 2;`;
// The room that is kept for a commit's journal, for each write's id and result, and for each operation's part of that.
const commitRoom = 32 << 10;
const writeRoom = 512;
const opRoom = 32;
// A longer row has pages of its own. SQLite would write the new ones before it freed the old.
const largeRow = 4000;

/** One row that each commit changes. If it is not as this process left it, another has the file. */
interface Head {
  last: number;
  count: number;
  change: string;
  owner: string;
}

type Statement = [sql: string, ...args: (string | number)[]];

const textOf = ({ last, count, change, owner }: Head) => `${last} ${count} ${change} ${owner}`;
const newChange = () => randomBytes(8).toString("hex");
const checksum = (...parts: unknown[]) => createHash("sha256").update(parts.join(" ")).digest().readUInt32BE();
const fromSQLite = (error: unknown, code = /./) => error instanceof Database.SqliteError && code.test(error.code);

// JSON has no bigint.
const wrapBigints = (_: string, value: unknown) => (typeof value === "bigint" ? { bigint: String(value) } : value);
const unwrapBigints = (_: string, value: any) => (value?.bigint ? BigInt(value.bigint) : value);

/** Numbered entries. Each change is on disk when it returns. */
export class Queue {
  readonly #path: string;
  readonly #room: files.Room;
  readonly #lock: Database.Database;
  #db!: Database.Database;
  #head!: Head;
  /** The head of a commit that failed, and may have been made all the same. */
  #doubted?: Head;
  /** It was made, and the disk may lack it. */
  #unsynced = false;

  constructor(path: string) {
    if (!path || path === ":memory:") {
      throw new TypeError("an outbox needs a file");
    }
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

  add(unnumbered: Omit<Entry, "number">, most: number): number {
    try {
      this.#confirm();
    } catch (error) { // That is of an earlier change.
      throw new Error(`the outbox's disk has failed: ${(error as Error).cause}`);
    }
    const [number, count] = [this.#head.last + 1, this.#head.count + 1];
    if (count > most) {
      throw new OutboxFull(`the outbox holds ${most} writes`);
    }
    const { key, ops } = unnumbered.write;
    // Blanks keep the room for its id and result inside the file, where no other program can take it.
    const text = JSON.stringify({ number, ...unnumbered }) + " ".repeat(writeRoom + 2 * Buffer.byteLength(key) + opRoom * ops.length);
    // Rows that grow split their pages, so they may come to take twice as many.
    const used = this.#using(() => (this.#value("PRAGMA page_count") - this.#value("PRAGMA freelist_count")) * this.#value("PRAGMA page_size"));
    const kept = this.#room.size();
    try {
      this.#room.keep(commitRoom + used + 2 * Buffer.byteLength(text) + writeRoom * count, count === 1);
      this.#using(() => this.#change({ last: number, count }, ["INSERT INTO writes VALUES (?, 0, ?, ?)", number, text, checksum(number, 0, text)]));
    } catch (error) {
      if (!(error instanceof InDoubt)) {
        this.#room.cutTo(kept); // Smaller writes may still fit.
      }
      throw error;
    }
    this.#room.lengthenJournal(2 * commitRoom + Buffer.byteLength(text));
    return number;
  }

  update(entry: Entry): void {
    const size = this.#using(() => this.#value("SELECT length(CAST(entry AS BLOB)) FROM writes WHERE number = ?", entry.number)) ?? 0;
    const [json, settled] = [JSON.stringify(entry, wrapBigints), entry.outcome ? 1 : 0];
    const text = json + " ".repeat(Math.max(size - Buffer.byteLength(json), 0));
    const sql = "UPDATE writes SET settled = ?, entry = ?, checksum = ? WHERE number = ?";
    const empty: Statement[] = size > largeRow ? [["UPDATE writes SET entry = '' WHERE number = ?", entry.number]] : [];
    this.#using(() => this.#withRoom(() => this.#change({}, ...empty, [sql, settled, text, checksum(entry.number, settled, text), entry.number])));
  }

  select(condition: string, args: number[] = [], limit = 1): Entry[] {
    const query = `SELECT number, settled, entry, checksum FROM writes WHERE ${condition} ORDER BY number LIMIT ?`;
    return this.#reading(() => this.#rows(query, ...args, limit)).map(([number, settled, text, sum]) => {
      if (sum !== checksum(number, settled, text)) {
        throw new Damaged(`write ${number} in the outbox is damaged`);
      }
      return JSON.parse(text, unwrapBigints);
    });
  }

  forget(number: number): void {
    if (this.#reading(() => this.#value("SELECT count(*) FROM writes WHERE number = ? AND settled = 1", number))) {
      this.#using(() => this.#withRoom(() => this.#change({ count: this.#head.count - 1 }, ["DELETE FROM writes WHERE number = ?", number])));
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

  #reading<T>(work: () => T): T {
    return this.#using(() => {
      this.#confirm();
      this.#checkHead();
      return work();
    });
  }

  #withRoom(change: () => void): void {
    try {
      change();
    } catch (error) {
      if (!fromSQLite(error, /FULL|IOERR|CANTOPEN/)) {
        throw error;
      }
      this.#room.give(commitRoom);
      change();
    }
  }

  /** Checks the file, and commits. A killed program can leave a commit that only the kernel holds. */
  #takeOver(): void {
    this.#db.exec(settings);
    this.#transact(() => {
      const version = this.#value("PRAGMA user_version");
      if (![0, 1, 2].includes(version) || this.#value("PRAGMA integrity_check") !== "ok") {
        throw new Damaged(`${this.#path} is damaged, or is from a later release`);
      }
      this.#db.exec(version === 0 ? tables : "");
      const [[count, highest]] = this.#rows("SELECT count(*), coalesce(max(number), 0) FROM writes");
      let last: number;
      if (version === 2) {
        const [text, sum] = this.#rows("SELECT head, checksum FROM head")[0] ?? ["", -1];
        const [lastThen, countThen, , owner] = String(text).split(" ");
        if (sum !== checksum(text) || Number(countThen) !== count) {
          throw new Damaged(`${this.#path} is damaged`);
        }
        if (files.runsElsewhere(owner)) {
          throw new Locked(`process ${owner.split(":")[0]} has ${this.#path} open`);
        }
        last = Number(lastThen);
      } else {
        last = Math.max(highest, this.#value("SELECT coalesce(max(seq), 0) FROM sqlite_sequence"));
        this.#db.exec(addHead);
      }
      this.#head = { last, count, change: newChange(), owner: files.processName() };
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
  #change(changes: Partial<Head>, ...statements: Statement[]): void {
    this.#confirm();
    const before = this.#head;
    try {
      this.#tryChange(changes, ...statements);
    } catch (error) {
      this.#confirm();
      if (this.#head === before) {
        throw error;
      }
    }
  }

  #tryChange(changes: Partial<Head>, ...statements: Statement[]): void {
    const head = { ...this.#head, ...changes, change: newChange() };
    this.#transact(() => {
      this.#checkHead();
      for (const [sql, ...args] of statements) {
        this.#db.prepare(sql).run(...args);
      }
      this.#doubted = head;
      this.#commit(head);
      [this.#head, this.#doubted] = [head, undefined];
    });
  }

  #transact(work: () => void): void {
    this.#db.exec("BEGIN IMMEDIATE");
    try {
      work();
    } finally {
      if (this.#db.inTransaction) {
        this.#db.exec("ROLLBACK");
      }
    }
  }

  #commit(head: Head): void {
    this.#db.prepare("UPDATE head SET head = ?, checksum = ?").run(textOf(head), checksum(textOf(head)));
    this.#db.exec("COMMIT");
  }

  #checkHead(): void {
    if (this.#value("SELECT head FROM head") !== textOf(this.#head) || this.#value("PRAGMA user_version") !== 2) {
      throw new Locked(`another process has taken ${this.#path}, or it has been replaced`);
    }
  }

  #rows(query: string, ...args: number[]): any[][] {
    return this.#db.prepare(query).raw().all(...args) as any[][];
  }

  #value(query: string, ...args: number[]): any {
    return this.#rows(query, ...args)[0]?.[0];
  }
}
