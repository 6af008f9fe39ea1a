// A call under way.

import type { Entry, Lane, Stream } from "./lane.js";
import type { Call } from "./messages.js";

export interface Load {
  /** The writes of its items, or of its claim. */
  entries: Entry[];
  /** The lane of each item. */
  lanes: Lane[];
  /** That of a claim or a read. */
  stream?: Stream;
  /** The stream and the lineage of a cancel that stands in for a farewell. */
  ended?: { stream: Stream; lineage: string };
  /** It is for lanes in trouble. */
  apart?: boolean;
}

export interface Flight extends Load {
  call: Call;
  sentAt: number;
}

export function occupy(f: Flight, busy: boolean): void {
  f.lanes.forEach((l) => (l.busy = busy));
  if (f.stream) {
    f.stream.busy = busy;
    f.entries.forEach((e) => (e.claimed = busy));
  }
}
