"""Farewells. Under each new lineage the file says which writes have ended, so that no older copy sends one behind a later write."""

import re

from .event import Claim
from .lanes import Entry, Lane, Record
from .messages import Answer
from .state import MAX_ITEMS, State

# It bounds the streams that the file remembers.
_MAX_PAST = 16
# After so many failed calls, or once its shard is stuck, a farewell is left to the next opening or the next lineage.
MAX_MISSES = 8


def past_of(m: State) -> str:
    lineage = re.split(r"[^A-Za-z0-9_-]", m.told_under)[0]  # A gateway might tell one that would damage the file.
    return ",".join([lineage, *(f"{record.name.removeprefix(m.stream_prefix)}:{record.through}" for record in m.ended)])


def recall(m: State, text: str) -> dict[str, Record]:
    """Takes what past_of has returned, and returns its streams by name."""
    m.told_under, *words = text.split(",")
    m.ended = [Record(m.stream_prefix + tag, through=int(through)) for tag, through in (word.split(":") for word in words)]
    return {record.name: record for record in m.ended}


def remember(m: State, e: Entry) -> None:
    """This is for a write that has ended."""
    record = e.record
    if not m.has_file or not record.name.startswith(m.stream_prefix):
        return
    if not m.ended:
        m.told_under = e.answered_under or m.lineage
    record.through = max(record.through, e.number)
    if record not in m.ended:
        m.ended, record.misses = [*m.ended, record][-_MAX_PAST:], 0


def owed_farewells(m: State) -> list[Record]:
    """The streams whose farewells must come before the next write."""
    if m.told_under == m.lineage:
        return []
    if m.telling_under != m.lineage:
        m.telling_under = m.lineage
        for record in m.ended:
            record.misses = record.retry_at = record.told_below = 0
    if not (untold := [record for record in m.ended if record.told_under != m.lineage]):
        m.told_under = m.lineage
    return [record for record in untold if record.misses < MAX_MISSES]


def note_fence(m: State, answer: Answer | None) -> None:
    """This is for an answer that has settled nothing. Farewells are tried for as long as any shard is fenced."""
    if answer and answer.cause == "RESTORING":
        m.fenced_under = m.lineage
        for record in m.ended:
            record.misses = 0


def owed_cancel(m: State, lane: Lane) -> Record | None:
    """A stream whose farewell is not yet made, and which needs a cancel in the lane's shard. That would be a false sign of its unsent writes there."""
    if m.told_under == m.lineage:
        return None
    for record in m.ended:
        overdue = record.told_under != m.lineage and (m.fenced_under == m.lineage or record.misses >= MAX_MISSES)
        if overdue and record.cancelled_in.get(lane.shard) != m.lineage and record is not m.own and all(e.record is not record for e in lane.writes):
            return record
    return None


def farewell(m: State, record: Record) -> Claim:
    """It lists the stream's unsettled writes up to the last that has ended, and then the number after that."""
    numbers = [record.told_below] if record.told_below else []
    numbers += sorted(e.number for e in m.entries.values() if e.record is record and record.told_below < e.number < record.through)
    return Claim("", m.next_seq(), m.lineage, [*numbers, record.through + 1][:MAX_ITEMS], farewell=True, continued=bool(record.told_below))


def farewell_made(m: State, record: Record, made: Claim) -> None:
    """Leaves the stream untold if a long backlog has filled the farewell."""
    if len(made.numbers) < MAX_ITEMS or made.numbers[-1] > record.through:
        record.told_under = made.lineage
    elif made.lineage == m.lineage:
        record.told_below, record.misses = made.numbers[-1], 0


def heed_farewell(m: State, record: Record, made: Claim) -> None:
    """Gives up the writes that have ended in another copy of the file. One that has an id still gets that id's result."""
    listed, above = set(made.numbers), made.numbers[0] if made.continued else 0
    for e in m.entries.values():
        if e.record is record and above < e.number < made.numbers[-1] and e.number not in listed:
            e.given_up = True
