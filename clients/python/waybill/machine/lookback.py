"""A recovery or a restore may lose a claim, and older libraries made none. So a write of another lineage, or none, is looked for first."""

from .lanes import Entry, Lane, Search
from .messages import MILLISECOND, Answer, Item
from .state import State

_LEAST_REACH = 100 * MILLISECOND


def cleared(m: State, lane: Lane, e: Entry) -> bool:
    """Whether the record of claims is sure to list any id that e has had."""
    s = lane.search
    return e.lineage == m.lineage or s.done and not s.found and s.record is e.record and s.lineage == m.lineage


def was_found(m: State, lane: Lane) -> bool:
    first, s = lane.writes[0], lane.search
    return s.found and s.record is first.record and s.floor == first.floor and first.lineage != m.lineage


def needs_search(m: State, lane: Lane) -> bool:
    """This is for a lane without ids. The look-up also shows when a dead shard is back."""
    first = lane.writes[0]
    return not first.claimed and not first.is_listed() and not was_found(m, lane) and (not cleared(m, lane, first) or lane.shard in m.dead)


def search_item(m: State, lane: Lane) -> Item:
    """It has no lineage, so that the owner judges it by its records alone."""
    first, s = lane.writes[0], lane.search
    if first.former and first.absent_under != m.lineage:
        lane.search = Search(lineage=m.lineage)
        return Item(first.number, first.stream, first.former)
    too_old = first.floor == 0 or s.too_old and s.record is first.record and s.floor == first.floor
    lane.search = Search(first.record, first.floor, m.lineage, too_old)
    return Item(first.number, first.stream, max(first.floor + 1, m.earliest() - m.reach) if too_old else first.floor + 1)


def _former_answered(lane: Lane, answer: Answer) -> bool:
    """Gives the first write its former id back, if that has a result. If not, none behind it has applied, as they were strict."""
    e = lane.writes[0]
    if answer.outcome == "APPLIED" or answer.cause in ("CONDITION_FAILED", "CANCELLED"):
        e.seq, e.lineage, e.void, e.answer = e.former, "", False, answer
    elif answer.outcome == "UNKNOWN" and answer.cause != "STILL_OPEN":
        return False
    else:
        e.absent_under = lane.search.lineage
    return True


def search_answered(m: State, lane: Lane, seq: int, answer: Answer) -> bool:
    s = lane.search
    if not s.record:
        return _former_answered(lane, answer)
    if answer.cause == "LOST":  # Below a recovery's fence nothing is SUPERSEDED, so the owner names a later record.
        s.done, s.found = True, answer.position != 0
    elif answer.outcome == "EXPIRED":  # The device may have slept since it asked, so what is halved is the age that the id has now.
        half = (m.latest() - seq) // 2
        progress = not s.too_old or half >= _LEAST_REACH
        s.too_old, m.reach = True, min(m.reach, max(half, _LEAST_REACH))
        return progress
    elif answer.cause in ("NEVER_ARRIVED", "STILL_OPEN") or answer.outcome == "INVALID":
        s.done = True
    elif answer.outcome in ("APPLIED", "NOT_APPLIED"):
        s.done = s.found = True
    else:
        return False
    if s.found:  # The record may list the id by now.
        s.record.stale = True
    return True
