"""A write's floor is an id that its shard has recorded, and never a time. A node may tell a time that is fast."""

from .lanes import Entry, Floor, Lane
from .messages import SECOND
from .state import State

NO_FLOOR = Floor()


def _recorded_seq(e: Entry) -> int:
    """The seq of the write's id if its shard has recorded that id, or has passed it. Otherwise 0."""
    if not e.answer or e.answer.cause == "NEVER_ARRIVED" or e.answer.outcome == "INVALID" and not e.cancelled:
        return 0
    return e.seq


def is_marked(e: Entry) -> bool:
    return e.record.name.rpartition("/")[2].startswith("~")


def _id_as_floor(m: State, e: Entry) -> Floor:
    """A stream without the mark is that of 1.3.0 or an earlier library. Those let any id of a write stand for its floor."""
    if is_marked(e):
        return Floor(_recorded_seq(e), e.lineage or m.lineage)
    return Floor(_recorded_seq(e) if m.far_ahead(e.seq) else e.seq)


def lower_floors(m: State, lane: Lane, to: Floor) -> None:
    """This is for the writes of the lane's first stream. What they have heard from above the new floor is as doubtful as the old floor was."""
    record = lane.writes[0].record
    for e in lane.writes:
        if e.record is record and max(e.floor, e.heard) > to.seq:
            if e.floor > to.seq:
                e.floor, e.floor_lineage = to
            e.heard = min(e.heard, to.seq)
            m.changed[e.number] = e
    record.floors.pop(lane.shard, None)


def pass_floor(m: State, lane: Lane, count: int) -> Floor:
    """Returns the floor that the lane's first writes leave to their stream's later ones, and gives that floor to the next."""
    record = lane.writes[0].record
    for e in lane.writes[:count]:
        # A shard that has evaluated a write below its floor has lost that floor's record. The write's id then takes the floor's place.
        if e.seq < e.floor and e.answer and (e.answer.outcome == "APPLIED" or e.answer.cause == "CONDITION_FAILED") and is_marked(e):
            lower_floors(m, lane, _id_as_floor(m, e))
    left = record.floors.get(lane.shard, NO_FLOOR)
    for e in lane.writes[:count]:
        if e.floor > left.seq:
            left = Floor(e.floor, e.floor_lineage)
        if (own := _id_as_floor(m, e)).seq > left.seq:
            left = own
        m.recorded = max(m.recorded, _recorded_seq(e))
    if record is m.own:
        record.floors[lane.shard] = left
    if count < len(lane.writes) and (following := lane.writes[count]).record is record and left.seq > following.floor:
        following.floor, following.floor_lineage = left
        m.changed[following.number] = following
    return left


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
