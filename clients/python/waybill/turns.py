"""Calls take turns, first come, first served. Only those of a shard that is stuck let other shards' pass."""

import itertools
import threading
from collections import Counter
from dataclasses import dataclass, field
from functools import cached_property
from typing import Callable, Iterable, TypeVar

from .clock import uptime
from .errors import Unavailable
from .keys import hash_of
from .outcomes import WriteID
from .transport import Transport

T = TypeVar("T")

# So many of the oldest asynchronous writes show which shard has filled their queue.
_OLDEST = 16


@dataclass(eq=False)
class Ticket:
    """Where a call stands among all of its client's, plain or asynchronous."""

    key: str
    part_keys: tuple[str, ...] = ()
    number: int = 0
    # It is that of an asynchronous write which passes a full queue.
    passes: bool = False
    dropped: bool = False

    @cached_property
    def hashes(self) -> list[int]:
        return [hash_of(key) for key in (self.key, *self.part_keys)]

    def home(self, count: int) -> int:
        return self.hashes[0] % count

    def shards(self, count: int) -> set[int]:
        """Those that the call changes."""
        return {each % count for each in self.hashes}


@dataclass(eq=False)
class Place(Ticket):
    """That of a plain call."""

    is_new_write: bool = False
    # It is that of a new write, which has no id yet.
    lacks_id: bool = False
    # It takes an id for a write that may have a part in any shard. After a restart only the seqs tell the order
    # of plain writes, so it first gives one to every earlier write that lacks it.
    takes_id: bool = False
    # What such a later call has given it, until it uses that.
    given_id: WriteID | None = None
    # That of the id of a new write, once it has one.
    lineage: str | None = None
    stuck: bool = False
    # Held while its call runs. C releases it, so no signal's handler can keep that from happening.
    running: "threading.Lock" = field(default_factory=threading.Lock)


class Turns:
    def __init__(self, transport: Transport) -> None:
        self._transport, self._monitor, self._numbers = transport, transport.monitor, itertools.count(1)
        self._line: list[Place] = []
        # The asynchronous writes that have no outcome, in order.
        self._batched: dict[Ticket, None] = {}
        # Their sender sets these: what has it look at the line again, and whether some of them are in trouble.
        self.wake_batches: Callable[[], None] = lambda: None
        self.batches_troubled = False
        # It also tells which shards it has found slow or stuck.
        self.slow_shards: set[int] = set()

    def join(self, place: Place, call: Callable[[Place], T]) -> T:
        """Runs a call with its place in the line."""
        try:
            with place.running:
                with self._monitor:
                    place.number = next(self._numbers)
                    self._line.append(place)
                return call(place)
        finally:
            with self._monitor:
                self._line = self.line()
                self._monitor.notify_all()
            self.wake_batches()

    def line(self) -> list[Place]:
        return [place for place in self._line if place.running.locked()]

    def awaited(self, tickets: Iterable[Ticket], some_pass: bool) -> set[Ticket]:
        """Returns those that pass a full queue, and those that one of them or a plain call waits for. The tickets come newest first."""
        shards, awaited = self._transport.shards, set()
        lasts = {shard: place.number for place in self.line() for shard in place.shards(shards)}
        for ticket in tickets if lasts or some_pass else ():
            its = ticket.shards(shards)
            if ticket.passes or any(ticket.number < lasts.get(shard, 0) for shard in its):
                awaited.add(ticket)
                lasts |= {shard: max(lasts.get(shard, 0), ticket.number) for shard in its}
        return awaited

    def avoids_slow_shard(self, ticket: Ticket) -> bool:
        """Whether most of the oldest asynchronous writes wait for one shard, or for slow ones, and the ticket's write would not."""
        with self._monitor:
            oldest = list(itertools.islice(self._batched, _OLDEST))
        shards = self._transport.shards
        counts = Counter(shard for other in oldest for shard in other.shards(shards))
        slow = {shard for shard, count in counts.items() if 2 * count > len(oldest)}
        if 2 * sum(not self.slow_shards.isdisjoint(other.shards(shards)) for other in oldest) > len(oldest):
            slow |= self.slow_shards
        return bool(slow) and slow.isdisjoint(ticket.shards(shards))

    def join_batched(self, ticket: Ticket, offer: Callable[[], None]) -> None:
        """The offer comes first, so that a signal's handler can leave no ticket that never ends."""
        with self._monitor:
            ticket.number = next(self._numbers)
            offer()
            self._batched[ticket] = None

    def end_batched(self, tickets: Iterable[Ticket]) -> None:
        with self._monitor:
            for ticket in tickets:
                self._batched.pop(ticket, None)
            if self._line:
                self._monitor.notify_all()

    def wait(self, place: Place, deadline: float) -> None:
        """Returns when the call has the turn, and the earlier asynchronous writes to its shards have their outcomes."""
        self._wait_until(place, lambda: self._has_turn(place), deadline)
        if not (batched := list(self._batched)) or batched[0].number > place.number:
            return
        shards = self._transport.learn_shards(deadline)
        own = place.shards(shards)
        earlier = [t for t in batched if t.number < place.number and own & t.shards(shards)]

        def all_ended() -> bool:
            """An invalid one may end before an earlier one that needs a new id."""
            while earlier and earlier[-1] not in self._batched:
                earlier.pop()
            return not earlier

        self.wake_batches()
        self._wait_until(place, all_ended, deadline, behind_batches=True)

    def wait_to_cancel(self, doubt: Ticket, ticket: Ticket, deadline: float) -> None:
        """A cancel also shuts out the earlier writes of its shard. So it waits for the calls there that are ahead of the ticket."""
        if not (ahead := [other for other in self.line() if other.number < ticket.number]):
            return
        shards = self._transport.learn_shards(deadline)
        self.wait_behind([other for other in ahead if other.home(shards) == doubt.home(shards)], ticket, deadline)

    def outdated(self, place: Place, lineage: str) -> list[Place]:
        """The earlier writes whose ids are of another lineage. They may be issued again, so a call for an id must wait for them."""
        if not place.takes_id:
            return []
        return [other for other in self.line() if other.is_new_write and other.number < place.number and other.lineage not in (None, lineage)]

    def wait_behind(self, ahead: list[Place], ticket: Ticket, deadline: float) -> None:
        if ahead and isinstance(ticket, Place):
            self.let_others_pass(ticket, deadline)
        self._wait_until(ticket, lambda: not any(other.running.locked() for other in ahead), deadline)

    def let_others_pass(self, place: Place, deadline: float) -> None:
        if not place.stuck:
            self._transport.learn_shards(deadline)
            with self._monitor:
                place.stuck = True
                self._monitor.notify_all()

    def drop_later(self, place: Place) -> None:
        """Ends the writes to its keys that wait behind one that was not sent."""
        with self._monitor:
            if not place.dropped:  # Else those that came since are issued again, in order.
                keys = {place.key}
                for later in self._line[self._line.index(place) :]:
                    if later.is_new_write and keys & (its := {later.key, *later.part_keys}):
                        later.dropped, keys = True, keys | its
                self._monitor.notify_all()

    def _wait_until(self, place: Ticket, done: Callable[[], bool], deadline: float, behind_batches: bool = False) -> None:
        while True:
            with self._monitor:
                # A signal's handler may keep a call that ends from waking the others, so they look each second.
                if self._monitor.wait_until(lambda: place.dropped or done(), min(deadline, uptime() + 1)):
                    break
            if self._monitor.closed or uptime() >= deadline:
                raise Unavailable("TIMED_OUT", "the time ran out behind an earlier call, or the client is closed")
            if behind_batches and self.batches_troubled and isinstance(place, Place):
                self.let_others_pass(place, deadline)
        if place.dropped:
            raise Unavailable("TIMED_OUT", "an earlier write to this key was not sent, and this one would have overtaken it")

    def _has_turn(self, place: Place) -> bool:
        shards, stuck = self._transport.shards, set[int]()
        for other in self._line:
            if not other.running.locked():
                continue
            is_behind = stuck and stuck & other.shards(shards)
            if not is_behind and (other is place or not other.stuck):
                return other is place
            stuck |= other.shards(shards)
        return False
