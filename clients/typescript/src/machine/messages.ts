// What goes into the machine and comes out. All times are in microseconds, and all numbers are whole and under 2^53.

export const millisecond = 1000;
export const second = 1000 * millisecond;

export const divide = (a: number, b: number): number => Math.trunc(a / b);

export interface Config {
  name: string;
  /** Bounds the unanswered ids, apart from those of stuck shards. Slow shards count for half of it at most. */
  maxInFlight: number;
  /** Scales each pause, in thousandths. */
  jitter: number;
  /** What the device's wall clock read when `now` was 0. */
  epoch: number;
  /** What the machine's `recorded` was at the file's last commit. */
  heard?: number;
  /** What the text of its `past` was then. It is undefined if there is no file. */
  past?: string;
  /** Returns a new random text. */
  tag: () => string;
}

/** What the file keeps of a write's progress. */
export interface State {
  /** Its identity. One that 1.0.0 queued may have none yet. */
  stream: string;
  /** Set if 1.0.0 gave it an id under another identity. */
  client: string;
  /** That of its latest id, or 0. Void says that this id can never apply. */
  seq: number;
  void: boolean;
  /** That of its id. Without an id, the latest under which the write is known not to have been sent. */
  lineage: string;
  /** The last id that the file knows this shard to have recorded for this stream, or 0. Older libraries kept a time here. */
  floor: number;
  /** That of the floor's id. A floor holds only in a history that has its record. */
  floorLineage?: string;
  /** The seq of its first id that became void under another lineage. A restore can bring that id's write back. */
  former?: number;
  /** When it was queued, by the device's wall clock. */
  since?: number;
  /** An id that some shard had recorded before the write got its next id. It bounds the age of a write that has a lineage. */
  heard?: number;
  /** That of an older library which queued it, and may have sent it since. */
  release?: string;
}

/** An id of a stream. It has no lineage if the stream has no mark, as no owner would lower it. */
export type Floor = Pick<State, "floor" | "floorLineage">;

export const noState: Readonly<State> = { stream: "", client: "", seq: 0, void: false, lineage: "", floor: 0 };

export const hasID = (state: State): boolean => state.seq !== 0 && !state.void;

export interface Write {
  number: number;
  key: string;
  /** The keys of its parts. */
  with?: readonly string[];
  /** About how many bytes it takes in a request. */
  size: number;
  state: State;
}

export interface Save extends Write {
  /** It settles the write, which the machine has then forgotten. */
  result?: Answer;
}

export interface Answer {
  outcome: string;
  cause?: string;
  reason?: string;
  position?: number;
  stuck?: boolean;
  outOfScope?: boolean;
  checksum?: string;
  // A search could have found no id below the first, and the stream's claims from before the second may be lost.
  keptFrom?: number;
  claimsLost?: number;
  /** It is APPLIED and has no results of parts, or blames a part and does not tell what its field held. */
  withoutParts?: boolean;
  /** The machine passes these on. */
  results?: unknown[];
  with?: unknown[];
  failedPart?: number;
  failedOp?: number;
  current?: unknown;
}

/** An id, for the key and the operations of a queued write. */
export interface Item {
  number: number;
  client: string;
  seq: number;
  lineage?: string;
  after?: number;
  /** A look-up brings the write. */
  doubted?: boolean;
}

export type ItemsKind = "send" | "look" | "cancel";

export type Request =
  | { kind: "greet"; client: string }
  | { kind: ItemsKind; items: Item[] }
  | { kind: "claim"; stream: string; client: string; seq: number; lineage: string; from: string; to: string; event: string }
  | { kind: "read"; stream: string; position: number };

/** It is sent once, as the machine does all retries. */
export type Call = Request & { id: number };

/** What a node said to a call. Anything else is silence. */
export interface Reply {
  now?: number;
  lineage?: string;
  /** The call was refused whole. */
  refusal?: Answer;
  /** That of the request as it was sent. */
  checksum?: string;
  /** One for each item, or one for a claim. */
  answers?: Answer[];

  // These answer a greeting.
  shards?: number;
  window?: number;
  writable?: boolean;
  stuckShards?: number[];

  // These answer a read.
  events?: string[];
  more?: boolean;
}

/** The work of one step. */
export interface Output {
  /** They go into one commit, and include the puts. */
  saves: Save[];
  /** They are made once that has succeeded. */
  calls: Call[];
  /** When the next step is due if nothing happens, or 0. */
  wakeAt: number;
  /** Why writes wait, if that is more than being offline. Troubled is the first of those, or 0 for all. */
  trouble?: Answer;
  troubled: number;
}

export const isTokenCause = (a: Answer): boolean => a.cause === "UNAUTHENTICATED" || a.cause === "FORBIDDEN";

/** Whether a is about a request that was damaged on its way. A node refuses a token before it reads the request. */
export function garbled(a: Answer, checksum = ""): boolean {
  return a.outcome === "INVALID" && (a.checksum ?? "") !== checksum && !(!a.checksum && isTokenCause(a));
}

export function refusesToken(a: Answer | undefined, r: Reply | undefined): boolean {
  return a !== undefined && isTokenCause(a) && !garbled(a, r?.checksum);
}
