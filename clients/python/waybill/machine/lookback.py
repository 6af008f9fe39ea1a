"""A recovery or a restore may lose a claim, and older libraries made none. So a write of another lineage, or none, is looked for first."""

from .floor import is_marked, lead, lower_floors
from .lanes import Entry, Floor, Lane, Search
from .messages import Answer, Item
from .state import State

# The lowest that a node takes.
_MIN_SEQ = 1_577_836_800_000_000


def _out_of_sight(m: State, s: Search, e: Entry) -> bool:
    """Whether e may have been sent with no claim to show for it, and too long ago for the search to find."""
    since = max(max(e.floor, e.heard if e.lineage else 0) - lead(m), 0)
    if e.since:  # Only its age is taken from the device's clock, and it is no younger than an id that it has had.
        queued = m.earliest() - (m.epoch + m.now - e.since)
        since = max(since, min(queued, e.seq or queued))
    since = since or e.seq  # Older libraries noted no age beside an id.
    return 0 < since < min(s.kept_from, s.claims_lost)


def cleared(m: State, lane: Lane, e: Entry) -> bool:
    """Whether the record of claims is sure to list any id that e has had."""
    s = lane.search
    no_sign = s.done and not s.found and s.record is e.record and s.lineage == m.lineage
    return e.lineage == m.lineage or no_sign and not _out_of_sight(m, s, e)


def was_found(m: State, lane: Lane) -> bool:
    """Whether the first write must be given up: the search has found a sign of it, or could not have."""
    first, s = lane.writes[0], lane.search
    found = s.found and s.floor == first.floor
    return s.record is first.record and first.lineage != m.lineage and (found or _out_of_sight(m, s, first))


def needs_search(m: State, lane: Lane) -> bool:
    """This is for a lane without ids. The look-up also shows when a dead shard is back."""
    first = lane.writes[0]
    return not first.claimed and not first.is_listed() and not was_found(m, lane) and (not cleared(m, lane, first) or lane.shard in m.dead)


def search_item(m: State, lane: Lane) -> Item:
    """The next look-up of a search. One that looks for a sign has no lineage, so that the owner judges it by its records alone."""
    first = lane.writes[0]
    if first.former and first.absent_under != m.lineage:
        lane.search = Search(lineage=m.lineage)
        return Item(first.number, first.stream, first.former)
    s = lane.search
    if not s.done and s.record is first.record and s.lineage == m.lineage:
        if s.relied:
            return Item(first.number, first.stream, s.relied.seq, s.relied.lineage)
        if s.again:
            return Item(first.number, first.stream, s.again + 1)
    lane.search = Search(first.record, first.floor, m.lineage)
    return Item(first.number, first.stream, max(first.floor + 1, _MIN_SEQ))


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


def _relied_on(m: State, lane: Lane) -> Floor | None:
    """The first write's floor, or else the id that has made it look young enough to be found, if that is of another lineage."""
    e, s = lane.writes[0], lane.search
    by_age = not e.floor and min(s.kept_from, s.claims_lost) > _MIN_SEQ and is_marked(e)
    relied = Floor(e.heard, e.lineage) if by_age else Floor(e.floor, e.floor_lineage)
    return relied if relied.seq >= _MIN_SEQ and relied.lineage not in ("", m.lineage) else None


def _relied_answered(m: State, lane: Lane, relied: Floor, answer: Answer) -> bool:
    """Ends the search, or has it begin again from lower down. Nodes of 1.3.0 name no such place."""
    if not answer.kept_from and answer.outcome == "UNKNOWN" and answer.cause != "STILL_OPEN":
        return False
    if 0 < answer.kept_from <= relied.seq:
        lower_floors(m, lane, Floor(answer.kept_from - 1, relied.lineage))
        lane.search = Search()
    else:
        lane.search.done = True
    return True


def search_answered(m: State, lane: Lane, answer: Answer) -> bool:
    s = lane.search
    if not s.record:
        return _former_answered(lane, answer)
    if s.relied:
        return _relied_answered(m, lane, s.relied, answer)
    if answer.outcome == "EXPIRED":  # An id that is forgotten or lost is never SUPERSEDED, so the owner names a later one.
        s.found, heard = answer.position != 0, lane.writes[0].heard
        s.kept_from, s.claims_lost = max(s.kept_from, answer.kept_from), max(s.claims_lost, answer.claims_lost)
        s.done = s.found or s.again != 0 or s.floor != 0 or not 0 < heard < min(s.kept_from, s.claims_lost)
        if not s.done:
            s.again = heard
    elif answer.cause in ("NEVER_ARRIVED", "STILL_OPEN") or answer.outcome == "INVALID":
        s.done = True
    elif answer.outcome in ("APPLIED", "NOT_APPLIED"):
        s.done = s.found = True
    else:
        return False
    if s.done and not s.found:
        s.relied = _relied_on(m, lane)
        s.done = not s.relied
    if s.found:  # The record may list the id by now.
        s.record.stale = True
    return True
