"""A claim, as an event in its stream's record: "K7Q2M4X9B3TA 1799070000123456 LINEAGE 1-16,20"."""

from itertools import groupby
from typing import NamedTuple

from .state import MAX_ITEMS

# It stands for the lineage in a claim that gives its writes up.
NO_MORE_IDS = "expired"
# Libraries that do not know this word take a farewell for a claim of no writes.
_FAREWELL, _CONTINUED = " farewell", " continued"


class Claim(NamedTuple):
    tag: str
    # The writes' ids count up from it.
    seq: int
    lineage: str
    numbers: list[int]
    # It gives no ids, and says that the writes below its last number have ended, apart from those that it lists.
    farewell: bool = False
    # A farewell that goes on from the one before says nothing of the writes below its first number.
    continued: bool = False

    def __str__(self) -> str:
        runs = ([number for _, number in run] for _, run in groupby(enumerate(self.numbers), lambda pair: pair[1] - pair[0]))
        ranges = (f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs)
        return f"{self.tag} {self.seq} {self.lineage} {','.join(ranges)}{_FAREWELL if self.farewell else ''}{_CONTINUED if self.continued else ''}"


def parse_claim(event: str) -> Claim:
    """Returns a claim of no writes if no outbox wrote the event."""
    continued, event = event.endswith(_CONTINUED), event.removesuffix(_CONTINUED)
    words = event.removesuffix(_FAREWELL).split(" ")
    empty = Claim(words[0], 0, "", [])
    if len(words) != 4 or not _number_of(words[1]):
        return empty
    numbers: list[int] = []
    for text in words[3].split(","):
        ends = text.split("-")
        first, last = _number_of(ends[0]), _number_of(ends[-1])
        if not first or last < first or len(numbers) + last - first >= MAX_ITEMS:
            return empty
        numbers += range(first, last + 1)
    return Claim(words[0], _number_of(words[1]), words[2], numbers, event.endswith(_FAREWELL), continued)


def _number_of(text: str) -> int:
    return int(text) if text.isascii() and text.isdecimal() and len(text) < 100 and int(text) < 2**53 else 0
