// What lies around the outbox's file: its lock, its spare room, and the process that has it.

import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { basename, dirname, isAbsolute, join, sep } from "node:path";
import Database from "better-sqlite3";

import { Damaged, Locked, OutboxFull } from "./errors.js";

const smallestDatabase = 512;
const roomStep = 4 << 10;

/** Whole steps of random bytes, as zeros may take no room. */
const filler = (least: number): Buffer => randomBytes(Math.ceil(least / roomStep) * roomStep);

/** Follows links, also to a file that is yet to be made. Node's own functions would cancel ".." before following the link in front of it. */
export function realPath(path: string): string {
  if (fs.existsSync(path)) {
    return fs.realpathSync.native(path);
  }
  const folder = fs.realpathSync.native(dirname(path));
  if (!fs.lstatSync(path, { throwIfNoEntry: false })?.isSymbolicLink()) {
    return join(folder, basename(path));
  }
  const target = fs.readlinkSync(path);
  return realPath(isAbsolute(target) ? target : folder + sep + target);
}

/** SQLite's lock is one that every system has. It is on a file of its own, as a process loses it by reading that file. */
export function lock(path: string): Database.Database {
  const held = new Database(`${path}-lock`, { timeout: 0 });
  try {
    return held.exec("PRAGMA journal_mode = MEMORY; BEGIN EXCLUSIVE");
  } catch (error) {
    held.close();
    throw new Locked(`${path} can't be locked: ${error}`);
  }
}

/** SQLite takes an empty file for a new one. So a new one is made whole, and an empty one is damage. */
export function makeIfMissing(path: string): void {
  if (!fs.existsSync(path)) {
    ["-new", "-new-journal", "-journal"].forEach((stale) => fs.rmSync(path + stale, { force: true }));
    const made = new Database(`${path}-new`);
    try {
      made.exec("PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON; PRAGMA user_version = 0");
    } finally {
      made.close();
    }
    fs.renameSync(`${path}-new`, path);
  }
  if (fs.statSync(path).size < smallestDatabase) {
    throw new Damaged(`${path} is damaged: it has been emptied`);
  }
}

/** Names a running process as no other ever is. It is "-" if that has ended, or if this is not Linux. */
export function processName(pid = "self"): string {
  try {
    const [stat, boot] = [`/proc/${pid}/stat`, "/proc/sys/kernel/random/boot_id"].map((file) => fs.readFileSync(file, "latin1"));
    const fields = stat.slice(stat.lastIndexOf(")") + 2).split(" ");
    const [state, started] = [fields[0], fields[19]];
    return "ZX".includes(state) ? "-" : `${stat.split(" ")[0]}:${started}:${boot.trim()}`;
  } catch {
    return "-";
  }
}

export function runsElsewhere(owner: string): boolean {
  return owner !== "-" && owner !== processName() && owner === processName(owner.split(":")[0]);
}

/** A file of nothing, which keeps the room on the disk that sending will need. */
export class Room {
  readonly #path: string;
  readonly #journal: string;

  constructor(path: string) {
    this.#path = `${path}-room`;
    this.#journal = `${path}-journal`;
  }

  /** Returns how much it then has. If it throws, it has taken nothing. */
  keep(size: number, atMost: boolean): number {
    const kept = this.size();
    if (atMost && kept > size + 2 * roomStep) {
      this.cutTo(size);
    }
    try {
      if (kept < size) {
        fs.appendFileSync(this.#path, filler(size - kept));
      }
      return this.size();
    } catch (error) {
      this.cutTo(kept);
      throw new OutboxFull(`the disk lacks the room to send another write: ${error}`);
    }
  }

  /** SQLite keeps its journal, and ignores what lies behind the last commit's part. */
  journalLacks(size: number): number {
    const length = fs.statSync(this.#journal).size;
    return length > 0 ? size - length : 0;
  }

  lengthenJournal(by: number): void {
    fs.appendFileSync(this.#journal, filler(by));
  }

  /** Frees so much and a quarter of the rest, and returns whether there was any. All at once might go to another program. */
  give(size: number): boolean {
    const kept = this.size();
    this.cutTo(Math.floor(Math.max(kept - size, 0) * 0.75));
    return this.size() < kept;
  }

  cutTo(size: number): void {
    try {
      fs.truncateSync(this.#path, Math.min(size, this.size()));
    } catch {
      // Then there is none to give.
    }
  }

  size(): number {
    return fs.statSync(this.#path, { throwIfNoEntry: false })?.size ?? 0;
  }
}
