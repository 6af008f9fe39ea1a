"""Ids by a conditional write to the stream's record. Of two copies of a file only one can win, and the other takes its ids."""

import heapq
from itertools import islice
from typing import Iterator

from .event import NO_MORE_IDS, Claim, parse_claim
from .floor import above_id, unused_seq
from .lanes import Entry, Flight, Lane, Record, by_number, weight_of
from .late import spare_for
from .lookback import cleared
from .messages import Answer, Call, Reply
from .parts import would_cross
from .past import MAX_MISSES, farewell, farewell_made, heed_farewell, note_fence
from .settle import take_id
from .state import MAX_ITEMS, State

# It bounds the claims and reads under way. The files of older libraries have a stream for each write.
_MAX_RECORD_CALLS = 8


def claim(m: State, lanes: list[Lane], owed: list[Record]) -> None:
    """Makes the calls for the streams that are owed a farewell, and for those at the lanes' fronts."""
    lanes_of: dict[Record, list[Lane]] = {record: [] for record in owed}
    for lane in lanes:
        lanes_of.setdefault(lane.writes[0].record, []).append(lane)
    calls = sum(flight.record is not None for flight in m.flights.values())
    for record, its in lanes_of.items():
        if record.busy or calls == _MAX_RECORD_CALLS or not m.due(record.retry_at):
            continue
        if record.stale:  # The page starts with the last claim that is known, to show that it is still there.
            record.stale = False
            m.launch(Flight(Call("read", stream=record.name, position=max(record.claims, 1)), record=record))
        elif record in owed:
            _launch_claim(m, record, farewell(m, record), [])
        elif writes := sorted((e for lane in its for e in lane.giving_up), key=by_number):
            _claim_ids(m, record, its, writes[:MAX_ITEMS], NO_MORE_IDS)
        elif writes := _unclaimed(m, its):
            _claim_ids(m, record, its, writes, m.lineage)
        calls += record.busy


def _unclaimed(m: State, lanes: list[Lane]) -> list[Entry]:
    """The oldest writes of these lanes that may get ids now, as far as there is room."""
    room = m.limit - m.used
    if room + m.spare <= 0 or m.in_last_moments():
        return []
    writes = []
    for e in heapq.merge(*(islice(_claimable(m, lane), max(room + spare_for(m, lane), 0)) for lane in lanes), key=by_number):
        if room + spare_for(m, m.lanes[e.home]) > 0:
            writes.append(e)
            if (room := room - e.weight) + m.spare <= 0:
                break
    return writes


def _claimable(m: State, lane: Lane) -> Iterator[Entry]:
    ids, record = lane.ids(), lane.writes[0].record
    if len(ids) == len(lane.writes) or not ids and lane.busy or not m.takes_ids(lane, ids):
        return
    for e in islice(lane.writes, len(ids), None):
        if e.record is not record or e.has_id() or e.is_listed() or e.given_up or not cleared(m, lane, e) or would_cross(m, e):
            return
        yield e


def _claim_ids(m: State, record: Record, lanes: list[Lane], writes: list[Entry], lineage: str) -> None:
    seq = unused_seq(m, lanes)
    for e in writes:
        seq = above_id(m, seq, e.floor)
    seq += 1  # A search must not ask for this very id: if its record says LOST, that would pass for no sign.
    m.high = seq + len(writes) - 1
    m.used += weight_of(writes)
    record.claimed_at = m.now
    _launch_claim(m, record, Claim("", seq, lineage, [e.number for e in writes]), writes)


def _launch_claim(m: State, record: Record, made: Claim, writes: list[Entry]) -> None:
    """The claim has an identity of its own, as it would shut out the stream's writes to the record's shard."""
    tag = m.tag()
    client, event = record.name[: record.name.rfind("/") + 1] + tag, str(made._replace(tag=tag))
    call = Call("claim", stream=record.name, client=client, seq=made.seq, lineage=m.lineage, source=record.last, target=tag, event=event)
    m.launch(Flight(call, writes, record=record))


def claim_answered(m: State, flight: Flight, record: Record, answer: Answer | None) -> None:
    if not answer or answer.outcome != "APPLIED":
        _fail(m, flight, record, answer)
        return
    _learn(m, record, flight.call.event)
    if not flight.entries:
        farewell_made(m, record, parse_claim(flight.call.event))
    first, end = flight.call.seq, flight.call.seq + len(flight.entries)
    for lane in m.lanes.values():  # One whose ids have failed meanwhile takes these in their turn.
        if lane.writes[0].record is not record or not (ids := lane.ids()) or any(e.is_listed() for e in ids):
            continue
        for e in lane.writes[len(ids) : len(ids) + len(flight.entries)]:
            if e.record is not record or e.has_id() or not first <= e.listed_seq < end:
                break
            take_id(m, e)


def read_answered(m: State, flight: Flight, record: Record, reply: Reply | None, refusal: Answer | None) -> None:
    if not reply or reply.refusal:
        _fail(m, flight, record, refusal)
    elif record.claims and (not reply.events or parse_claim(reply.events[0]).tag != record.last):
        record.claims, record.last, record.stale = 0, "", True  # A recovery or a restore has lost it.
    else:
        for event in reply.events[1:] if record.claims else reply.events:
            _learn(m, record, event)
        record.stale, record.trouble = record.stale or reply.more, None


def _learn(m: State, record: Record, event: str) -> None:
    """Takes the stream's next claim."""
    made = parse_claim(event)
    record.claims, record.last = record.claims + 1, made.tag
    record.failures, record.retry_at, record.trouble = 0, 0, None
    if made.farewell:
        heed_farewell(m, record, made)
        return
    for seq, number in enumerate(made.numbers, made.seq):
        if not (e := m.entries.get(number)) or e.record is not record:
            continue
        if made.lineage == NO_MORE_IDS:
            e.given_up = True
        else:
            e.listed_seq, e.listed_lineage = seq, made.lineage


def _fail(m: State, flight: Flight, record: Record, answer: Answer | None) -> None:
    """It pauses only from the second time on, as the first claim of an opening often fails."""
    if answer and (answer.stuck or answer.cause == "RESTORING" or answer.outcome == "INVALID" and answer.cause != "UNAUTHENTICATED"):
        record.trouble = answer
    record.stale, record.retry_at = True, flight.sent_at + m.pause(record.failures, record.trouble)
    record.failures += 1
    note_fence(m, answer)
    record.misses = MAX_MISSES if answer and answer.stuck else record.misses + 1
