"""A shard may answer late without failing. Its lane would then hold all ids and all calls, as its writes are the oldest.

So late lanes are sent by themselves, in all calls but one, and the others may pass the limit by half.
"""

from .lanes import Lane, weight_of
from .messages import MILLISECOND
from .state import State

# A call may be out for so long before its lanes are late. They stay so until a call of theirs is quicker.
_LATE_CALL = 500 * MILLISECOND
# A lane of up to so many writes is never late. It can't hold up others for long, and each id beyond the limit is one more that a disaster could expire.
_SHORT_LANE = 64


def _has_backlog(lane: Lane) -> bool:
    return len(lane.writes) > _SHORT_LANE


def is_late(m: State, lane: Lane, sent_at: int) -> bool:
    return _has_backlog(lane) and m.now - sent_at >= _LATE_CALL


def note_late(m: State, lanes: list[Lane]) -> None:
    """This follows the count of what is used."""
    for flight in m.flights.values():
        if not flight.apart and m.now - flight.sent_at >= _LATE_CALL:
            for lane in flight.lanes:
                lane.late = _has_backlog(lane)
    m.spare = min(sum(weight_of(lane.unanswered()) for lane in lanes if lane.late and not lane.stuck and not lane.is_slow()), m.limit // 2)


def spare_for(m: State, lane: Lane | None) -> int:
    """By how much a lane may pass the limit."""
    return 0 if lane and lane.late else m.spare


def await_late(m: State, lanes: list[Lane]) -> None:
    """Asks for a step when a call turns late, if a lane may be waiting for its room."""
    if m.used >= m.limit and any(not lane.busy and not lane.late and not lane.in_trouble() for lane in lanes):
        for flight in m.flights.values():
            if not flight.apart and any(map(_has_backlog, flight.lanes)):
                m.due(flight.sent_at + _LATE_CALL)
