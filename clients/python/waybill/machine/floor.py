"""A write's floor is an id that its shard has recorded, and never a time. A node may tell a time that is fast."""

from .lanes import Entry, Lane
from .messages import SECOND
from .state import State


def _recorded_seq(e: Entry) -> int:
    """The seq of the write's id if its shard has recorded that id, or has passed it. Otherwise 0."""
    if not e.answer or e.answer.cause == "NEVER_ARRIVED" or e.answer.outcome == "INVALID" and not e.cancelled:
        return 0
    return e.seq


def _older_floor(m: State, e: Entry) -> int:
    """A stream without the mark is that of 1.3.0 or an earlier library. Those let a write's id stand for its floor."""
    return 0 if e.record.name.rpartition("/")[2].startswith("~") or m.far_ahead(e.seq) else e.seq


def pass_floor(m: State, lane: Lane, count: int) -> int:
    """Returns the floor that the lane's first writes leave to their stream's later ones, and gives that floor to the next."""
    record = lane.writes[0].record
    floor = record.floors.get(lane.shard, 0)
    for e in lane.writes[:count]:
        seq = _recorded_seq(e)
        floor, m.recorded = max(floor, e.floor, seq, _older_floor(m, e)), max(m.recorded, seq)
    if record is m.own:
        record.floors[lane.shard] = floor
    if count < len(lane.writes) and (following := lane.writes[count]).record is record and floor > following.floor:
        following.floor = floor
        m.changed[following.number] = following
    return floor


def lead(m: State) -> int:
    """How far ahead of cluster time an id may be when a shard records it."""
    return m.grace() + SECOND


def above_floor(m: State, seq: int, e: Entry) -> int:
    """A floor that no shard would take now is from before a restore that has set the time back, and has dropped its record."""
    return seq if m.far_ahead(e.floor - lead(m)) else max(seq, e.floor + 1)


def note_step_back(m: State) -> None:
    """If the time is far behind the ids that were given, new writes start another stream, so that none gets an earlier write's id."""
    if m.far_ahead(m.high):
        m.own = m.new_stream()
    if m.far_ahead(m.recorded):
        m.recorded = 0
