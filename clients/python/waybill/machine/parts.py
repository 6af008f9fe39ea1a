"""A write with parts visits other shards than its home, where no owner keeps its order. So the machine keeps that order."""

from .lanes import Entry
from .state import State


def would_cross(m: State, e: Entry) -> bool:
    """Whether an earlier write has another home, and shares a shard with e. Then e gets no id yet."""
    if not m.visitors:
        return False
    others = [next((other for other in m.visitors.get(shard, ()) if other.home != e.home or other is e), e) for shard in (e.home, *e.visits)]
    others += [lane.writes[0] for shard in e.visits if (lane := m.lanes.get(shard))]
    return any(other.number < e.number for other in others)
