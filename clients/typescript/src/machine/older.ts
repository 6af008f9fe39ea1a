// 1.0.0 and 1.1.0 made no claims, so only the cluster's data can show whether one has sent a write since the file was saved.

import type { Entry } from "./lane.js";
import type { Answer, Item } from "./messages.js";
import { maxRequest } from "./send.js";

/** Has the search for a write of 1.1.0 ask for its event too. Only there is a stream one write's own. */
export function doubted(e: Entry, item: Item): Item {
  const { release, lineage, seq } = e.state;
  return release !== "1.1.0" || seq || lineage || e.undoubted || e.size > maxRequest / 2 ? item : { ...item, doubted: true };
}

/** Whether a node would not take the write in a look-up. A plain one must do then. */
export const refusesDoubt = (item: Item, a: Answer): boolean => Boolean(item.doubted && (a.outOfScope || a.cause === "MALFORMED" || a.cause === "TOO_LARGE"));
