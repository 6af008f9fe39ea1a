// The calls for writes that have ids, and for those that must be looked for.

import type { Load } from "./flight.js";
import { weightOf, type Entry, type Lane } from "./lane.js";
import { needsSearch, searchItem } from "./lookback.js";
import type { Machine } from "./machine.js";
import type { Item, ItemsKind } from "./messages.js";
import { doubted } from "./older.js";
import { isDecision } from "./settle.js";

// A node's limits on a batch, and ours, which only its last write may pass.
export const maxItems = 1000;
export const maxRequest = 2 << 20;
const batchBytes = 128 << 10;
/** It bounds the calls under way for sound lanes, and as many again for those in trouble. */
const maxBatches = 4;
/** A batch with so many writes leaves further lanes to the next call, if there can be one. Then one is encoded or decoded while another travels. */
const batchShare = maxItems / maxBatches;

class Batch implements Load {
  readonly items: Item[] = [];
  readonly entries: Entry[] = [];
  readonly lanes: Lane[] = [];
  bytes = 0;
  ended: Load["ended"];

  constructor(readonly apart: boolean) {}

  add(l: Lane, e: Entry, item: Item): void {
    this.items.push(item);
    this.entries.push(e);
    this.lanes.push(l);
    this.bytes += e.size;
  }
}

/** While writes are held, it only looks up and cancels. */
export function send(m: Machine, lanes: Lane[], held: boolean): void {
  const ready = lanes.filter((l) => !l.busy && m.due(l.retryAt));
  for (const late of [true, false]) {
    sendLanes(m, ready.filter((l) => !l.inTrouble() && l.late === late), false, held);
  }
  sendLanes(m, ready.filter((l) => l.inTrouble()).sort((a, b) => a.retryAt - b.retryAt), true, held);
}

/** The first lane that is left gets the next call, and all others join it that need the same. */
function sendLanes(m: Machine, lanes: Lane[], apart: boolean, held: boolean): void {
  let [calls, room] = [0, m.limit];
  for (const f of m.flights.values()) {
    if (f.apart === apart) {
      calls++;
      room -= f.call.kind === "send" && !apart ? weightOf(f.entries) : 0;
    }
  }
  if (!apart && lanes[0]?.late) {
    calls = Math.max(calls, 1 + [...m.flights.values()].filter((f) => !f.apart && f.lanes.some((l) => l.late)).length);
  } else if (!apart) {
    room += m.spare;
  }
  for (let i = 0; i < lanes.length && calls < maxBatches; i++) {
    const kind = nextCall(m, lanes[i]);
    if (!kind || (kind === "send" && (held || room <= 0))) {
      continue;
    }
    const b = new Batch(apart);
    for (const l of lanes.slice(i)) {
      const alone = kind === "cancel" || (kind === "send" && l.silences > 1);
      if (nextCall(m, l) !== kind || (alone && b.items.length > 0)) {
        continue;
      }
      if (kind === "send") {
        room = addWrites(b, l, room);
      } else {
        addIDs(m, b, l, kind);
      }
      if (alone || (kind === "send" && b.items.length >= batchShare && calls + 1 < maxBatches)) {
        break;
      }
    }
    if (b.items.length > 0) {
      m.launch({ kind, items: b.items }, b);
      calls++;
    }
  }
}

function nextCall(m: Machine, l: Lane): ItemsKind | undefined {
  if (l.busy) {
    return undefined;
  }
  const ids = l.ids();
  if (ids.length === 0 && needsSearch(m, l)) {
    return "look";
  }
  let failed = false; // Behind an id that has failed, a write must not be helped to apply.
  for (const e of ids) {
    if (e.answer) {
      failed ||= !isDecision(e.answer);
    } else if (e.resend) {
      return "send";
    } else if ((failed && brokenAt(l) === 0) || e.expired || e.state.seq + m.window < m.latest()) {
      return "look";
    } else if (e.invalid || e.size > maxRequest) {
      return "cancel";
    } else if (l.silences > 0 && l.silences % 2 === 0) {
      return "look"; // A gateway may refuse only this write, or lose its answers.
    } else {
      return m.past.owedCancel(l) ? "cancel" : "send";
    }
  }
  return undefined;
}

/** If an id has failed, returns the seq before the first unanswered one, if that has the record of a refusal. A write behind it is refused at once. */
function brokenAt(l: Lane): number {
  let [failed, seq] = [false, 0];
  for (const { answer, state, cancelled } of l.writes) {
    if (!answer) {
      return failed && seq < state.seq ? seq : 0;
    }
    failed ||= !isDecision(answer);
    seq = !state.client && (answer.cause === "AFTER_FAILED" || answer.cause === "CANCELLED" || cancelled) ? state.seq : 0;
  }
  return 0;
}

/** Returns the room that is left. A lane in trouble sends only its first. */
function addWrites(b: Batch, l: Lane, room: number): number {
  const broken = brokenAt(l);
  let after = broken;
  for (const e of l.ids()) {
    if (e.answer && (isDecision(e.answer) || after === broken)) {
      continue;
    }
    const full = room <= 0 || b.items.length === maxItems || b.bytes >= batchBytes || (b.items.length > 0 && e.size >= batchBytes);
    if (e.resend && !e.answer && !full) {
      e.resend = false;
      b.add(l, e, e.item(0));
      return room - e.weight;
    }
    if (full || e.answer || e.state.seq <= after || e.invalid || e.expired || e.size > maxRequest || (b.apart && after !== broken)) {
      break;
    }
    b.add(l, e, e.item(after));
    room -= e.weight;
    after = e.state.seq;
  }
  return room;
}

/** Look-ups and cancels are small, so more fit. */
function addIDs(m: Machine, b: Batch, l: Lane, kind: ItemsKind): void {
  if (l.writes[0].state.release && b.bytes >= batchBytes) { // These bring their writes.
    return;
  }
  const [open, room] = [l.unanswered(), Math.min(4 * m.limit, maxItems) - b.items.length];
  if (open.length === 0 && room > 0) {
    b.add(l, l.writes[0], doubted(l.writes[0], searchItem(m, l)));
  }
  const stream = kind === "cancel" && !open[0].invalid && open[0].size <= maxRequest && m.past.owedCancel(l);
  if (stream) {
    b.ended = { stream, lineage: m.lineage };
    b.add(l, open[0], { number: open[0].number, client: stream.name, seq: m.nextSeq(), lineage: m.lineage, after: 0 });
    return;
  }
  open.slice(0, b.apart || kind === "cancel" ? Math.min(room, 1) : room).forEach((e) => b.add(l, e, e.item(0)));
}
