"""The events that a driver gives, and the step that follows them."""

from typing import Callable, Iterable, Sequence

from . import contact
from .answers import answers_of, items_answered
from .claim import claim, claim_answered, read_answered
from .floor import NO_FLOOR
from .lanes import Entry, Lane, Record, by_number, weight_of
from .late import await_late, note_late, spare_for
from .lookback import needs_search
from .messages import MILLISECOND, SECOND, Output, Reply, Write
from .parts import would_cross
from .past import owed_farewells, past_of, recall
from .send import send
from .settle import settle
from .state import State

# How long a put may wait for an answer that would give it an id, and so spare it a claim.
PUT_WAIT = 250 * MILLISECOND
# It is well under the 4 s after which a node first calls a shard stuck.
_LATE_CLAIM = SECOND
# It bounds what a restart must read: after so many, new writes get a new stream.
_MAX_CLAIMS = 1000
# A token's last moments are so long, or a quarter of its life, and a second more for the nodes' clocks.
_LAST_MOMENTS = 5 * SECOND


class Machine(State):
    """One opening of an outbox. Each `now` is from a clock that counts through sleep, and is never set."""

    def __init__(
        self, name: str, max_in_flight: int, jitter: int, tag: Callable[[], str], writes: Iterable[Write], epoch: int, heard: int,
        past: str | None,
    ) -> None:
        """The writes are in the order of their numbers. jitter scales each pause, in thousandths, and tag returns a new random text.

        epoch is what the device's wall clock read when `now` was 0, and heard what `last_heard` returned at the file's last commit.
        past is what `last_past` returned then, or None if there is no file.
        """
        super().__init__(name, max_in_flight, jitter, tag, epoch)
        self.recorded, self.has_file = heard, past is not None
        # The writes of the last step.
        self._saving: list[Entry] = []
        records = recall(self, past or "")
        for write in writes:
            if write.stream not in records:
                records[write.stream] = Record(write.stream) if write.stream else self.new_stream()
            self.enqueue(e := Entry(write, records[write.stream]))
            if not write.stream:
                self.changed[e.number] = e

    def last_heard(self) -> int:
        """The highest id that the file knows a shard to have recorded. The driver saves it with each commit."""
        return self.recorded

    def last_past(self) -> str:
        """A text with no blank and no "@". The driver saves it with each commit."""
        return past_of(self)

    def slow_shards(self) -> set[int]:
        """Those whose writes are known to wait for the shard itself, and not for the network."""
        if self.missed:
            return set()
        return self.dead | {lane.shard for lane in self.lanes.values() if lane.stuck or lane.late or lane.is_slow()}

    def token(self, issued: int, expires: int) -> None:
        """Calls now carry another token, with these times, or with 0 for none."""
        self.token_fades = self.token_ends = 0
        if expires:
            self.token_fades, self.token_ends = expires - min(_LAST_MOMENTS, max(expires - issued, 0) // 4), expires + SECOND
        self.greeted, self.token_call, self.greet_at = False, self.last_call, 0
        self.telling_under = ""
        for lane in self.lanes.values():
            lane.retry_at = lane.writes[0].record.retry_at = 0

    def should_wait(self, now: int, key: str) -> bool:
        """Whether an answer is on its way that would give a put its id. The driver asks again after each event, for up to PUT_WAIT."""
        self.now = now
        if (lane := self.lanes.get(self.shard_of(key))) and not (last := lane.writes[-1]).has_id():
            # Without this wait, a busy key would need claims for ever once it had needed one.
            return last.claimed and last.record is self.own and now - self.own.claimed_at < PUT_WAIT
        if self.in_touch() or self.missed:
            return False
        self.wanted = True
        return not self.greeting or now - self.greeting.sent_at < PUT_WAIT

    def put(self, now: int, number: int, key: str, part_keys: Sequence[str], size: int) -> None:
        """Queues a write. The next step saves it."""
        self.now = now
        # If the record's shard is dead, only the writes that are queued already need wait for it.
        if self.own.claims >= _MAX_CLAIMS or self.own.trouble and self.own.trouble.stuck:
            self.own = self.new_stream()
        shard = self.shard_of(key)
        e = Entry(Write(number, key, size, lineage=self.lineage, since=self.epoch + now, heard=self.recorded, part_keys=part_keys), self.own)
        e.is_new, (e.floor, e.floor_lineage) = True, self.own.floors.get(shard, NO_FLOOR)
        has_room = self.used - self._late_weight() < self.limit + spare_for(self, self.lanes.get(shard))
        may_have_id = has_room and self.in_touch() and self.writable and not self.in_last_moments() and self._takes_own_id(shard)
        self.enqueue(e)
        if may_have_id and not would_cross(self, e):
            self.high = e.seq = self.next_seq()
            self.used += e.weight
        self.changed[number] = e

    def answered(self, now: int, call: int, reply: Reply | None) -> None:
        """Ends a call, with None for silence."""
        self.now = now
        if not (flight := self.flights.get(call)):
            return
        self.land(flight)
        if flight.call.kind == "greet":
            contact.greeting_answered(self, flight, reply)
            return
        answers = answers_of(flight, reply)
        if reply and any(map(reply.refuses_token, answers)):
            self.greeted = False
        if not reply and not flight.apart:
            self.lose_touch()
        elif reply and not reply.refusal:
            contact.heard(self, flight, reply)
        if not flight.record:
            items_answered(self, flight, answers)
        elif flight.call.kind == "claim":
            claim_answered(self, flight, flight.record, answers[0])
        else:
            read_answered(self, flight, flight.record, reply, answers[0])

    def step(self, now: int) -> Output:
        """Returns what there is to do. It follows any number of events, and the time that the last step named."""
        self.now, self.out = now, Output()
        for e in self._saving:
            e.is_new = False
        lanes = self._settle_lanes() if self.in_touch() else []
        contact.greet(self)
        if self.in_touch():
            note_late(self, lanes)
            owed = owed_farewells(self)
            claim(self, lanes, owed)
            send(self, lanes, held=bool(owed) and self.fenced_under != self.lineage)
            await_late(self, lanes)
        self._note_trouble()
        self._saving, self.changed = sorted(self.changed.values(), key=by_number), {}
        self.out.saves = [e.save() for e in self._saving]
        return self.out

    def unsaved(self) -> None:
        """The last step's commit failed, and none of its calls was made. Its puts are dropped, and the next step has its other saves again."""
        for call in self.out.calls:
            self.land(flight := self.flights[call.id])
            if call.kind == "read" and flight.record:
                flight.record.stale = True
        for e in self._saving:
            if not e.is_new:
                self.changed[e.number] = e
                continue
            self.forget(e)
            lane = self.lanes[self.shard_of(e.key)]
            lane.writes.remove(e)
            if not lane.writes:
                del self.lanes[lane.shard]
            if e.record is self.own:  # Its number is given out again, and a copy of the file may have it all the same.
                self.own = self.new_stream()
        self._saving, self.out = [], Output()

    def _late_weight(self) -> int:
        """That of the claims that are late. Their shard may be dead, and a put that they kept from an id would wait for it too."""
        return sum(weight_of(f.entries) for f in self.flights.values() if f.call.kind == "claim" and self.now - f.sent_at > _LATE_CLAIM)

    def _takes_own_id(self, shard: int) -> bool:
        if not (lane := self.lanes.get(shard)):
            return shard not in self.dead
        if lane.writes[0].record is not self.own or not lane.writes[-1].has_id():
            return False
        return len(ids := lane.ids()) == len(lane.writes) and self.takes_ids(lane, ids)

    def _settle_lanes(self) -> list[Lane]:
        """Returns the lanes that still have writes, oldest first."""
        self.used = sum(weight_of(flight.entries) for flight in self.flights.values() if flight.call.kind == "claim")
        troubled = 0
        for lane in self._oldest_first():
            if not lane.busy:
                settle(self, lane)
            if not lane.writes:
                del self.lanes[lane.shard]
            elif not lane.writes[0].has_id() and not needs_search(self, lane):
                lane.recover()  # No call of its own is left that could show it.
            elif not lane.stuck and lane.is_slow():
                troubled += weight_of(lane.unanswered())
            elif not lane.stuck:
                self.used += weight_of(lane.unanswered())
        self.used += min(troubled, (self.limit + 1) // 2)  # Slow shards leave the rest to the others.
        return self._oldest_first()

    def _oldest_first(self) -> list[Lane]:
        return sorted(self.lanes.values(), key=lambda lane: lane.writes[0].number)

    def _note_trouble(self) -> None:
        out = self.out
        out.trouble = self.refusal
        for lane in () if self.refusal else self.lanes.values():
            first = lane.writes[0]
            if (trouble := lane.trouble or first.record.trouble) and (not out.trouble or first.number < out.troubled):
                out.trouble, out.troubled = trouble, first.number
