"""1.0.0 and 1.1.0 made no claims, so only the cluster's data can show whether one has sent a write since the file was saved."""

from .lanes import Entry
from .lookback import queued_at
from .messages import SECOND, Answer, Item
from .state import MAX_REQUEST, State

# It drew a new identity at each start.
_FIRST_RELEASE = "1.0.0"


def date(e: Entry, written: int, seqs: dict[str, int]) -> bool:
    """Returns whether e lacked all that could tell its age. seqs has that of each key's last id so far."""
    if e.seq:
        seqs[e.key] = e.seq
    if e.seq or e.since or e.floor and not e.release or not written:
        return False
    e.since = written
    if e.release == _FIRST_RELEASE:
        e.floor = seqs.get(e.key, 0)
    return True


def doubted(m: State, e: Entry, item: Item) -> Item:
    """Has the look-up of such a write ask that."""
    if not e.release or e.lineage or e.void or e.undoubted or e.size > MAX_REQUEST // 2:
        return item
    if e.seq:
        item.since = e.seq if e.release == _FIRST_RELEASE else 0
    elif e.since and e.release != _FIRST_RELEASE:
        item.since = queued_at(m, e)
    elif e.since and e.floor:
        item.since = e.floor + 1
    elif e.since:  # An equal write may have left just before, so this allows for the error of the clocks.
        at = queued_at(m, e)
        item.since = at + 2 * SECOND + m.latest() - m.earliest() + max(m.earliest() - at, 0) // 1000
    item.any_tag = item.since != 0 and e.release == _FIRST_RELEASE
    return item


def refuses_doubt(item: Item, answer: Answer) -> bool:
    """Whether a node would not take the write in a look-up. A plain one must do then."""
    return item.since != 0 and (answer.out_of_scope or answer.cause in ("MALFORMED", "TOO_LARGE"))


def end_doubts(m: State, first: Entry) -> None:
    """It is about to be sent. Its library would have sent it before the later ones of its key, and it must not pass for a sign of those."""
    if not first.release:
        return
    for e in m.lanes[m.shard_of(first.key)].writes:
        if e.release and e.key == first.key:
            e.release = ""
            m.changed[e.number] = e
