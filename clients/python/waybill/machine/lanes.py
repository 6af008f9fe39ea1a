"""The unsettled writes, by shard, and the calls that are under way for them."""

from dataclasses import dataclass, field
from typing import NamedTuple
from operator import attrgetter
from typing import Collection

from .messages import Answer, Call, Item, Save, Write

# A large write counts as many small ones, so that a bound on writes is one on bytes too.
_WEIGHT_BYTES = 512

by_number = attrgetter("number")


class Floor(NamedTuple):
    """An id of a stream. It has no lineage if the stream has no mark, as no owner would lower it."""

    seq: int = 0
    lineage: str = ""


@dataclass(slots=True, eq=False)
class Record:
    """What is known of one stream's record of claims. It starts out empty: if that is wrong, the first claim fails."""

    name: str
    # How many claims are known, and the random value of the latest. A count alone would not do, as a restore repeats it.
    claims: int = 0
    last: str = ""
    # It must be read before it is relied on.
    stale: bool = False
    busy: bool = False
    claimed_at: int = 0
    failures: int = 0
    retry_at: int = 0
    trouble: Answer | None = None
    # The floor of a new write, by shard. It is kept only while the stream takes new writes.
    floors: dict[int, Floor] = field(default_factory=dict)
    # The highest number of its writes that have ended, the lineage of this opening's last farewell, and a count of failed calls.
    through: int = 0
    told_under: str = ""
    misses: int = 0
    # It is where its next farewell goes on, if the last had no room for all, or 0.
    told_below: int = 0
    # By shard, the lineage of the cancel that stands in for its farewell.
    cancelled_in: dict[int, str] = field(default_factory=dict)

    def known(self) -> bool:
        return not self.stale and not self.busy


class Entry(Save):
    """An unsettled write, with what a restart may forget."""

    __slots__ = (
        "record", "home", "visits", "weight", "is_new", "claimed", "listed_seq", "listed_lineage", "given_up", "absent_under", "undoubted",
        "answer", "answered_under", "invalid", "expired", "cancelled", "resend", "resends",
    )

    def __init__(self, w: Write, record: Record) -> None:
        super().__init__(
            w.number, w.key, w.size, record.name, w.client, w.seq, w.void, w.lineage, w.floor, w.former,
            w.since, w.release, w.heard, w.part_keys, w.floor_lineage,
        )
        self.record, self.weight = record, 1 + w.size // _WEIGHT_BYTES
        # The shard of its key, and the other shards that its parts are in.
        self.home = 0
        self.visits: Collection[int] = ()
        # Its put is not yet known to be on disk; a claim for it is under way.
        self.is_new = self.claimed = False
        # The last id that its stream's record is known to have for it.
        self.listed_seq, self.listed_lineage = 0, ""
        # The record forbids it any further id.
        self.given_up = False
        # The lineage under which its former id is known to have no result.
        self.absent_under = ""
        # A node would not take it in a look-up.
        self.undoubted = False
        # These are about its present id: the last word, and a refusal of the write, which a cancel must bear out.
        self.answer: Answer | None = None
        self.invalid: Answer | None = None
        self.expired = False
        # That cancel has left a record.
        self.cancelled = False
        # The lineage at its answer. A device that is out of touch settles the write later, perhaps under another.
        self.answered_under = ""
        # One more copy may tell what a look-up could not: that a cancel was of an invalid write, or the values of its parts.
        self.resend = False
        # The look-ups that were passed over for those values.
        self.resends = 0

    def is_listed(self) -> bool:
        """Whether the record has an id for it that it has not taken."""
        return self.listed_seq != 0 and self.listed_seq != self.seq

    def never_arrived(self, answer: Answer) -> bool:
        """Whether its id is dead, and hints at no other. The identities of 1.0.0 had other writes too."""
        return answer.cause in ("NEVER_ARRIVED", "AFTER_FAILED") or answer.cause == "SUPERSEDED" and self.client != ""

    def needs_record(self, answer: Answer) -> bool:
        """Whether the answer may be outdated by an id that another copy of the file has claimed."""
        return not answer.is_decision() and not self.never_arrived(answer)

    def item(self, after: int = 0) -> Item:
        return Item(self.number, self.client or self.stream, self.seq, self.lineage, after)

    def save(self) -> Save:
        return Save(
            self.number, self.key, self.size, self.stream, self.client, self.seq, self.void, self.lineage, self.floor, self.former,
            self.since, self.release, self.heard, self.part_keys, self.floor_lineage, self.result,
        )


def weight_of(entries: list[Entry]) -> int:
    return sum([e.weight for e in entries])


@dataclass(slots=True)
class Search:
    """What a lane has learnt by a look-up above a floor, which any later record of the stream shows in."""

    # None while the look-up is of the first write's former id.
    record: Record | None = None
    floor: int = 0
    lineage: str = ""
    done: bool = False
    found: bool = False
    # These are from an answer that showed no sign.
    kept_from: int = 0
    claims_lost: int = 0
    # The time above which a second look-up is made, or 0. Only such a look-up finds a sign of a folded stream.
    again: int = 0
    # The id of another lineage that a search without a sign has relied on. It is looked up last.
    relied: Floor | None = None


@dataclass(slots=True, eq=False)
class Lane:
    """One shard's writes, in order. It has at most one call under way, and only its first stream's writes get ids."""

    shard: int
    writes: list[Entry] = field(default_factory=list)
    busy: bool = False
    late: bool = False
    # Its calls in a row that settled nothing, with an answer and without.
    failures: int = 0
    silences: int = 0
    retry_at: int = 0
    # Its ids may stay unanswered for long, so they do not count against the limit.
    stuck: bool = False
    trouble: Answer | None = None
    search: Search = field(default_factory=Search)
    # The writes that end as EXPIRED once the record says so.
    giving_up: list[Entry] = field(default_factory=list)

    def ids(self) -> list[Entry]:
        """The writes at the front that have ids."""
        record = self.writes[0].record
        for count, e in enumerate(self.writes):
            if not e.seq or e.void or e.record is not record:
                return self.writes[:count]
        return self.writes[:]

    def unanswered(self) -> list[Entry]:
        return [e for e in self.ids() if e.answer is None]

    def in_trouble(self) -> bool:
        """Such a lane is sent apart, so that it holds up no other, and gets no more ids."""
        return self.failures > 0 or self.silences > 1

    def is_slow(self) -> bool:
        """A short fault does not count. It may be the start of a disaster, which each further id would have to get through."""
        return self.failures > 2

    def looks_next(self) -> bool:
        """A gateway may refuse only this write, or lose its answers. So after two silences every other call is a look-up."""
        return self.silences > 0 and self.silences % 2 == 0

    def recover(self) -> None:
        self.failures, self.silences, self.retry_at, self.stuck, self.trouble = 0, 0, 0, False, None


@dataclass(slots=True, eq=False)
class Flight:
    """A call under way."""

    call: Call
    # The writes of its items or its claim, and the lane of each item.
    entries: list[Entry] = field(default_factory=list)
    lanes: list[Lane] = field(default_factory=list)
    # That of a claim or a read.
    record: Record | None = None
    # The stream of a cancel that stands in for a farewell.
    ended: Record | None = None
    # It is for lanes in trouble.
    apart: bool = False
    sent_at: int = 0

    def add(self, lane: Lane, e: Entry, item: Item) -> None:
        self.call.items.append(item)
        self.entries.append(e)
        self.lanes.append(lane)

    def occupy(self, busy: bool) -> None:
        for lane in self.lanes:
            lane.busy = busy
        if self.record:
            self.record.busy = busy
            for e in self.entries:
                e.claimed = busy
