"""1.0.0 and 1.1.0 made no claims, so only the cluster's data can show whether one has sent a write since the file was saved."""

from .lanes import Entry
from .messages import Answer, Item
from .state import MAX_REQUEST


def doubted(e: Entry, item: Item) -> Item:
    """Has the search for a write of 1.1.0 ask for its event too. Only there is a stream one write's own."""
    item.doubted = e.release == "1.1.0" and not (e.seq or e.lineage or e.undoubted) and e.size <= MAX_REQUEST // 2
    return item


def refuses_doubt(item: Item, answer: Answer) -> bool:
    """Whether a node would not take the write in a look-up. A plain one must do then."""
    return item.doubted and (answer.out_of_scope or answer.cause in ("MALFORMED", "TOO_LARGE"))
