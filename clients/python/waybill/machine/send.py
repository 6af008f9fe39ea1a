"""The calls for writes that have ids, and for those that must be looked for."""

from .lanes import Flight, Lane, weight_of
from .lookback import needs_search, search_item
from .messages import Call, Item, Kind
from .older import doubted
from .past import owed_cancel
from .state import MAX_ITEMS, MAX_REQUEST, State

# Only a batch's last write may pass this.
_BATCH_BYTES = 128 << 10
# It bounds the calls under way for sound lanes, and as many again for those in trouble.
_MAX_BATCHES = 4
# A batch with so many writes leaves further lanes to the next call, if there can be one. Then one is encoded or decoded while another travels.
_BATCH_SHARE = MAX_ITEMS // _MAX_BATCHES


def send(m: State, lanes: list[Lane], held: bool) -> None:
    """While writes are held, it only looks up and cancels."""
    free = [lane for lane in lanes if not lane.busy and m.due(lane.retry_at)]
    for late in (True, False):
        _send_lanes(m, [lane for lane in free if not lane.in_trouble() and lane.late == late], held, apart=False)
    _send_lanes(m, sorted((lane for lane in free if lane.in_trouble()), key=lambda lane: lane.retry_at), held, apart=True)


def _send_lanes(m: State, lanes: list[Lane], held: bool, apart: bool) -> None:
    """Gives the first lane that is left the next call, and has all others join it that need the same."""
    flights = [flight for flight in m.flights.values() if flight.lanes and flight.apart == apart]
    if (calls := len(flights)) >= _MAX_BATCHES or not lanes:
        return
    room = m.limit - sum(weight_of(flight.entries) for flight in flights if flight.call.kind == "send" and not apart)
    if not apart and lanes[0].late:
        calls = max(calls, 1 + sum(any(lane.late for lane in flight.lanes) for flight in flights))
    elif not apart:
        room += m.spare
    needs = [(lane, need) for lane in lanes if (need := _next_call(m, lane))]
    for i, (leader, kind) in enumerate(needs):
        if calls == _MAX_BATCHES or leader.busy or kind == "send" and (held or room <= 0):
            continue
        batch, size = Flight(Call(kind), apart=apart), 0
        for lane, need in needs[i:]:
            alone = kind == "cancel" or kind == "send" and lane.silences > 1
            if lane.busy or need != kind or alone and batch.entries:
                continue
            if kind == "send":
                room, size = _add_writes(batch, lane, room, size)
            else:
                _add_ids(m, batch, lane)
            if alone or kind == "send" and len(batch.entries) >= _BATCH_SHARE and calls + 1 < _MAX_BATCHES:
                break
        if batch.entries:
            m.launch(batch)
            calls += 1


def _next_call(m: State, lane: Lane) -> Kind | None:
    ids = lane.ids()
    if not ids and needs_search(m, lane):
        return "look"
    failed = False  # Behind an id that has failed, a write must not be helped to apply.
    for e in ids:
        if e.answer:
            failed = failed or not e.answer.is_decision()
        elif e.resend:
            return "send"
        elif failed and not _broken_at(lane) or e.expired or e.seq + m.window < m.latest():
            return "look"
        elif e.invalid or e.size > MAX_REQUEST:
            return "cancel"
        elif lane.looks_next():
            return "look"
        else:
            return "cancel" if owed_cancel(m, lane) else "send"
    return None


def _broken_at(lane: Lane) -> int:
    """If an id has failed, returns the seq before the first unanswered one, if that has the record of a refusal. A write behind it is refused at once."""
    failed, seq = False, 0
    for e in lane.writes:
        if not e.answer:
            return seq if failed and seq < e.seq else 0
        failed = failed or not e.answer.is_decision()
        seq = e.seq if not e.client and (e.answer.cause in ("AFTER_FAILED", "CANCELLED") or e.cancelled) else 0
    return 0


def _add_writes(batch: Flight, lane: Lane, room: int, size: int) -> tuple[int, int]:
    """Returns the room that is left, and the batch's size. A lane in trouble sends only its first."""
    after = broken = _broken_at(lane)
    for e in lane.ids():
        if e.answer and (e.answer.is_decision() or after == broken):
            continue
        full = room <= 0 or len(batch.entries) == MAX_ITEMS or size >= _BATCH_BYTES or batch.entries and e.size >= _BATCH_BYTES
        if e.resend and not e.answer and not full:
            e.resend = False
            batch.add(lane, e, e.item())
            return room - e.weight, size + e.size
        if full or e.answer or e.seq <= after or e.invalid or e.expired or e.size > MAX_REQUEST or batch.apart and after != broken:
            break
        batch.add(lane, e, e.item(after))
        room, size, after = room - e.weight, size + e.size, e.seq
    return room, size


def _add_ids(m: State, batch: Flight, lane: Lane) -> None:
    """This is for a look-up or a cancel. Those are small, so more fit, unless they bring their writes."""
    if lane.writes[0].release and sum(e.size for e in batch.entries) >= _BATCH_BYTES:
        return
    room, writes = min(4 * m.limit, MAX_ITEMS) - len(batch.entries), lane.unanswered()
    if not writes and room:
        batch.add(lane, lane.writes[0], doubted(lane.writes[0], search_item(m, lane)))
    if batch.call.kind == "cancel" and not writes[0].invalid and writes[0].size <= MAX_REQUEST and (ended := owed_cancel(m, lane)):
        batch.ended = ended
        batch.add(lane, writes[0], Item(writes[0].number, ended.name, m.next_seq(), m.lineage))
        return
    for e in writes[: min(room, 1) if batch.apart or batch.call.kind == "cancel" else room]:
        batch.add(lane, e, e.item())
