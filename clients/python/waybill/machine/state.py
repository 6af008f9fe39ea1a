"""All that the machine knows, and what follows from that alone."""

from collections import deque
from typing import Callable

from ..keys import hash_of
from .lanes import Entry, Flight, Lane, Record, by_number
from .messages import MILLISECOND, SECOND, Answer, Output

# The limit after a silence. Its 8 KiB take under 2 s at 40 kbit/s.
_FIRST_LIMIT = 16
# For how long an answer shows that the cluster is in reach, counted from its request: the device may have slept since.
FIRST_PATIENCE = 5 * SECOND
# A node's limits on a batch.
MAX_ITEMS, MAX_REQUEST = 1000, 2 << 20


class State:
    def __init__(self, name: str, max_in_flight: int, jitter: int, tag: Callable[[], str], epoch: int) -> None:
        self.name, self.max_in_flight, self.jitter, self.tag, self.epoch = name, max_in_flight, jitter, tag, epoch
        self.now = 0
        # The tilde makes shards remember a stream's highest id after they have dropped its outcomes.
        self.stream_prefix = f"{name}/~"
        # The streams of the writes that have ended, the latest last. Only a file has copies, and so needs them.
        self.ended: list[Record] = []
        self.has_file = False
        # The lineage in which their records lack no farewell, and the one that their misses count for.
        self.told_under = self.telling_under = ""
        # The last lineage in which a shard was found fenced. Writes then wait for no farewell, and cancels stand in for those.
        self.fenced_under = ""
        # The unsettled writes by number, and by shard. No lane is empty after a step.
        self.entries: dict[int, Entry] = {}
        self.lanes: dict[int, Lane] = {}
        # By shard and oldest first, the unsettled writes that have a part there and another home.
        self.visitors: dict[int, deque[Entry]] = {}
        # That of new writes.
        self.own = self.new_stream()
        # The limit bounds the weight of unanswered ids, which is used. Lanes that are not late may pass it by spare.
        self.limit = self.first_limit = min(_FIRST_LIMIT, max_in_flight)
        self.used = self.spare = 0
        self.flights: dict[int, Flight] = {}
        self.last_call = 0
        # The writes that the next step saves, and that step as it is made.
        self.changed: dict[int, Entry] = {}
        self.out = Output()

        # A greeting was answered, and no silence, refused token or other lineage has come since.
        self.greeted = self.writable = False
        self.shards, self.window, self.lineage = 1, 0, ""
        # The shards that the greeting called stuck, until they answer. A recovery would end their ids as LOST, so they get none.
        self.dead: set[int] = set()
        # A node read cluster_time between asked_at and heard_at.
        self.cluster_time = self.asked_at = self.heard_at = 0
        self.patience = FIRST_PATIENCE
        # The highest seq that this opening has given or taken, or time that it was told.
        self.high = 0
        # The highest id that the file knows a shard to have recorded. Cluster time has all but reached it.
        self.recorded = 0
        # The token's last moments are from one cluster time to the other. Calls up to token_call had an earlier token.
        self.token_fades = self.token_ends = self.token_call = 0
        # The greeting under way, and whether a put waits for one.
        self.greeting: Flight | None = None
        self.wanted = False
        # The greetings in a row that failed, and why, if a node said so.
        self.missed = self.greet_at = 0
        self.refusal: Answer | None = None

    def new_stream(self) -> Record:
        return Record(self.stream_prefix + self.tag()[1:])

    def shard_of(self, key: str) -> int:
        return hash_of(key) % self.shards if self.shards > 1 else 0

    def enqueue(self, e: Entry) -> None:
        if (shard := self.shard_of(e.key)) not in self.lanes:
            self.lanes[shard] = Lane(shard)
        self.lanes[shard].writes.append(e)
        self.entries[e.number] = e
        e.home = shard
        if e.part_keys:
            e.visits = {self.shard_of(key) for key in e.part_keys} - {shard}
        for visited in e.visits:
            self.visitors.setdefault(visited, deque()).append(e)

    def forget(self, e: Entry) -> None:
        """This is for a write that has ended, or whose put has failed."""
        del self.entries[e.number]
        for shard in e.visits:
            self.visitors[shard].remove(e)

    def regroup(self, shards: int) -> None:
        """This is for when the number of shards is learnt. Calls for the old lanes are given up."""
        for flight in list(self.flights.values()):
            if not flight.record:
                self.land(flight)
        self.shards, self.lanes, self.visitors = shards, {}, {}
        for e in sorted(self.entries.values(), key=by_number):
            self.enqueue(e)

    def launch(self, flight: Flight) -> Flight:
        self.last_call += 1
        flight.call.id, flight.sent_at = self.last_call, self.now
        self.flights[self.last_call] = flight
        self.out.calls.append(flight.call)
        flight.occupy(True)
        return flight

    def land(self, flight: Flight) -> None:
        del self.flights[flight.call.id]
        flight.occupy(False)
        if flight is self.greeting:
            self.greeting = None

    def due(self, at: int) -> bool:
        """Whether a time has come. If not, it asks for a step then."""
        if at > self.now and (not self.out.wake_at or at < self.out.wake_at):
            self.out.wake_at = at
        return at <= self.now

    def pause(self, failures: int, why: Answer | None) -> int:
        """The wait after so many failures in a row. It is longer for what only a person can mend."""
        longest = 30 * SECOND if why and why.outcome != "UNKNOWN" else 2 * SECOND
        return failures and min(250 * MILLISECOND << min(failures - 1, 7), longest) * self.jitter // 1000

    def in_touch(self) -> bool:
        """Otherwise nothing but a greeting is sent."""
        return self.greeted and self.now - self.asked_at <= self.patience

    def lose_touch(self) -> None:
        self.greeted, self.limit = False, self.first_limit

    def earliest(self) -> int:
        """This and latest bound cluster time, which is steered by up to 1%."""
        since = self.now - self.heard_at
        return self.cluster_time + since - since // 50

    def latest(self) -> int:
        return self.cluster_time + self.now - self.asked_at

    def grace(self) -> int:
        return self.window // 15

    def far_ahead(self, seq: int) -> bool:
        """Whether cluster time has stepped back since seq was made. A new id need not be above such a one."""
        return seq > self.latest() + 5 * SECOND + self.window // 30

    def above(self, seq: int, other: int) -> int:
        return seq if other < seq or self.far_ahead(other) else other + 1

    def next_seq(self) -> int:
        return self.above(self.earliest(), self.high)

    def raise_high(self, seq: int) -> None:
        if self.far_ahead(self.high) or seq > self.high and not self.far_ahead(seq):
            self.high = seq

    def in_last_moments(self) -> bool:
        """An id that is made then may find the token ended, and would age until the next one came."""
        return self.latest() >= self.token_fades and self.cluster_time < self.token_ends

    def takes_ids(self, lane: Lane, ids: list[Entry]) -> bool:
        """Whether new ids would expire, or be fenced, together with those that the lane has."""
        if lane.in_trouble() or lane.shard in self.dead:
            return False
        seq, lineage = self.next_seq(), self.lineage
        oldest = seq - self.grace() // 2
        for e in ids:
            if e.answer and e.answer.is_decision():  # The next step ends it. A busy driver has puts before that.
                continue
            if e.answer or e.invalid or e.expired or e.listed_seq and e.listed_seq != e.seq or e.lineage != lineage or not oldest <= e.seq < seq:
                return False
        return True
