"""A write's floor is an id that its shard has recorded, and never a time. A node may tell a time that is fast."""

from .lanes import Entry, Lane
from .messages import SECOND
from .state import State


def _recorded_seq(e: Entry) -> int:
    """The seq of the write's id if its shard has recorded that id, or has passed it. Otherwise 0."""
    if not e.answer or e.answer.cause == "NEVER_ARRIVED" or e.answer.outcome == "INVALID" and not e.cancelled:
        return 0
    return e.seq


def _is_marked(e: Entry) -> bool:
    return e.record.name.rpartition("/")[2].startswith("~")


def _older_floor(m: State, e: Entry) -> int:
    """A stream without the mark is that of 1.3.0 or an earlier library. Those let a write's id stand for its floor."""
    return 0 if _is_marked(e) or m.far_ahead(e.seq) else e.seq


def _lower_floors(m: State, lane: Lane, e: Entry) -> None:
    """A shard that has evaluated a write below its floor has lost that floor's record. The write's id then takes the floor's place."""
    evaluated = e.answer is not None and (e.answer.outcome == "APPLIED" or e.answer.cause == "CONDITION_FAILED")
    if not evaluated or e.seq >= e.floor or not _is_marked(e):
        return
    for other in lane.writes:
        if other.record is e.record and other.floor > e.seq:
            other.floor = e.seq
            m.changed[other.number] = other
    e.record.floors.pop(lane.shard, None)


def pass_floor(m: State, lane: Lane, count: int) -> int:
    """Returns the floor that the lane's first writes leave to their stream's later ones, and gives that floor to the next."""
    record = lane.writes[0].record
    for e in lane.writes[:count]:
        _lower_floors(m, lane, e)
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


def above_id(m: State, seq: int, earlier: int) -> int:
    """An id that no shard would take now has no record: it never arrived, or a restore has dropped it and set the time back."""
    # The very next ids are those that another copy of the file, or a dropped history, would have given to other writes.
    return seq if earlier < seq or m.far_ahead(earlier - lead(m)) else earlier + 1 + m.latest() % SECOND


def unused_seq(m: State, lanes: list[Lane]) -> int:
    """A seq above the ids that the lanes' writes have had. Each may be looked up again, so no other write may get it."""
    seq = m.next_seq()
    for lane in lanes:
        for e in lane.writes:
            if not e.seq:
                break
            seq = above_id(m, seq, e.seq)
    return seq


def note_step_back(m: State) -> None:
    """If the time is far behind the ids that were given, new writes start another stream, so that none gets an earlier write's id."""
    if m.far_ahead(m.high):
        m.own = m.new_stream()
    if m.far_ahead(m.recorded):
        m.recorded = 0
