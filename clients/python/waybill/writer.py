"""The ids and the order of a client's own writes."""

import secrets
import threading
from dataclasses import dataclass
from typing import Callable

from . import settle
from .clock import uptime
from .errors import Refused, Unavailable
from .keys import seal_of
from .ops import Content
from .outcomes import NotApplied, Outcome, Unknown, WriteID
from .response import Response
from .transport import Patience, Transport
from .turns import Place, Ticket, Turns

_MAX_DOUBTS = 100_000


def new_tag() -> str:
    """What an identity adds to the client's name."""
    return secrets.token_hex(8)


def _is_batched(id: WriteID) -> bool:
    return id.client.rpartition("/")[2].startswith("~")


@dataclass
class _Doubt:
    """A write that ended as Unknown."""

    # It finds the shards, and has the number of the first call.
    ticket: Ticket
    # A later write has gone ahead, although this one could not be cancelled.
    overtaken: bool = False


class Writer:
    def __init__(self, name: str, transport: Transport):
        self._name, self._transport, self.turns = name, transport, Turns(transport)
        # The transport's monitor guards these.
        self._identity, self._last_seq, self._lineage = f"{name}/{new_tag()}", 0, ""
        self._doubts: dict[WriteID, _Doubt] = {}
        # The shards whose doubts are being cancelled for asynchronous writes.
        self._clearing: set[int] = set()

    def write(self, write: Content, deadline: float) -> Outcome:
        def call(place: Place) -> Outcome:
            try:
                self.turns.wait(place, deadline)
                outcome = self._send(id := self._stamp(place, deadline), write, place, deadline)
                # An id that was made before a restore can't apply after it.
                if isinstance(outcome, NotApplied) and outcome.cause == "NEVER_ARRIVED" and id.lineage != self._transport.clock.lineage:
                    return self._send(self._stamp(place, deadline), write, place, deadline)
                return outcome
            except (Unavailable, Refused) as error:
                self.turns.drop_later(place)
                return NotApplied(None, "NOT_SENT", error.reason)

        return self.turns.join(Place(write.key, write.part_keys, lacks_id=True, is_new_write=True), call)

    def new_id(self, key: str, deadline: float) -> WriteID:
        def call(place: Place) -> WriteID:
            self.turns.wait(place, deadline)
            return self._stamp(place, deadline)

        return self.turns.join(Place(key, takes_id=True), call)

    def retry(self, id: WriteID, write: Content, deadline: float) -> Outcome:
        def call(place: Place) -> Outcome:
            try:
                self.turns.wait(place, deadline)
                first_call = own.ticket if (own := self._doubts.get(id)) else place
                for its_id, doubt in self._doubts.copy().items():
                    if self._is_earlier(its_id, doubt.ticket, id, first_call) and self._could_cross(doubt, place, its_id.client == id.client, deadline):
                        self._shut_out(its_id, doubt, place, self._patience(its_id, place, deadline))
            except Unavailable as error:
                self._doubt(id, place)
                return Unknown(id, error.cause, error.reason)
            return self._send(id, write, place, deadline)

        return self.turns.join(Place(id.key, write.part_keys), call)

    def gate(self) -> Callable[[Ticket], bool]:
        """Returns what tells whether an asynchronous write that has been made by now must wait for an earlier plain one to its shards."""
        shards = self._transport.shards
        firsts = {shard: place.number for place in reversed(self.turns.line()) for shard in place.shards(shards)}
        doubted: dict[int, dict[WriteID, _Doubt]] = {}
        for id, doubt in self._doubts.copy().items():
            for shard in () if doubt.overtaken else doubt.ticket.shards(shards):
                doubted.setdefault(shard, {})[id] = doubt

        def must_wait(ticket: Ticket) -> bool:
            if not firsts and not doubted or not any(waits_in(shard, ticket) for shard in ticket.shards(shards)):
                return False
            for shard in ticket.shards(shards):  # Later writes to any of its shards wait with it.
                firsts[shard] = min(firsts.get(shard, ticket.number), ticket.number)
            return True

        def waits_in(shard: int, ticket: Ticket) -> bool:
            if firsts.get(shard, ticket.number) < ticket.number:
                return True
            if shard in doubted and shard not in self._clearing:
                self._clearing.add(shard)
                try:
                    threading.Thread(target=self._clear, args=(shard, ticket, doubted[shard]), name="waybill cancels", daemon=True).start()
                except RuntimeError:  # The system has no thread to spare.
                    self._clearing.discard(shard)
            return shard in doubted

        return must_wait

    def _clear(self, shard: int, ticket: Ticket, doubts: dict[WriteID, _Doubt]) -> None:
        try:
            for id, doubt in doubts.items():
                if self._could_cross(doubt, ticket, False, float("inf")):
                    self._shut_out(id, doubt, ticket, Patience(in_line=True))
        except Unavailable:
            self._transport.monitor.pause_until(uptime() + 1)
        finally:
            self._clearing.discard(shard)
            self.turns.wake_batches()

    def _stamp(self, place: Place, deadline: float) -> WriteID:
        clock = self._transport.clock
        while True:
            self._transport.refresh_clock(Patience(deadline))
            with self._transport.monitor:
                # An identity has one lineage, and its seq must not step back with the time.
                if clock.far_ahead(self._last_seq) or clock.lineage != self._lineage:
                    self._identity, self._last_seq, self._lineage = f"{self._name}/{new_tag()}", 0, clock.lineage
                identity = self._identity
            self._shut_out_doubts(identity, place, deadline)
            with self._transport.monitor:
                outdated = self.turns.outdated(place, self._lineage)
                if self._identity == identity and not outdated:  # A call to another shard may have taken a new one meanwhile.
                    return self._take_id(place)
            self.turns.wait_behind(outdated, place, deadline)

    def _take_id(self, place: Place) -> WriteID:
        """The caller holds the monitor."""
        for other in self.turns.line() if place.takes_id else ():
            if other.lacks_id and other.number < place.number:
                other.given_id = self._take_id(other)
        given, place.given_id, place.lacks_id = place.given_id, None, False
        if given is None:
            place.lineage = self._lineage
            self._last_seq = max(self._last_seq + 1, self._transport.clock.seq())
            return WriteID(self._identity, self._last_seq, place.key, self._lineage, seal_of(place.key))
        if given.client != self._identity:  # A new id would put it behind the later call's.
            raise Unavailable("TIMED_OUT", "the cluster's time or lineage has changed while the write waited with its id")
        return given

    def _shut_out_doubts(self, identity: str, place: Place, deadline: float) -> None:
        """Cancels the earlier writes that could apply after a new one."""
        for id, doubt in self._doubts.copy().items():
            if (given := place.given_id) and given.client == id.client and given.seq < id.seq:
                continue
            in_the_way = self._could_cross(doubt, place, id.client == identity, deadline) or len(self._doubts) >= _MAX_DOUBTS
            if not in_the_way:
                continue
            self._shut_out(id, doubt, place, self._patience(id, place, deadline))
            self._transport.refresh_clock(Patience(deadline))

    def _could_cross(self, doubt: _Doubt, ticket: Ticket, same_identity: bool, deadline: float) -> bool:
        """Whether two writes share a shard, and no owner orders them. An owner orders one identity's writes whose own keys are in its shard."""
        its = doubt.ticket
        if same_identity and not its.part_keys and not ticket.part_keys:
            return False
        shards = 1 if its.key == ticket.key else self._transport.learn_shards(deadline)
        is_ordered = same_identity and its.home(shards) == ticket.home(shards)
        return not is_ordered and not its.shards(shards).isdisjoint(ticket.shards(shards))

    def _is_earlier(self, doubt: WriteID, its_call: Ticket, id: WriteID, call: Ticket) -> bool:
        """An id from the future was made before time stepped back."""
        if _is_batched(doubt) != _is_batched(id):  # An asynchronous write may get its id after a later plain one.
            return its_call.number < call.number
        ahead = self._transport.clock.far_ahead(doubt.seq)
        return doubt.seq < id.seq if ahead == self._transport.clock.far_ahead(id.seq) else ahead

    def _shut_out(self, id: WriteID, doubt: _Doubt, ticket: Ticket, patience: Patience) -> None:
        """Settles a write for the sake of a later one, but never while the caller of an earlier call waits for it."""
        self.turns.wait_to_cancel(doubt.ticket, ticket, patience.deadline)
        if id not in self._doubts:
            return
        try:
            settle.cancel(self._transport, id, patience)
            self._doubts.pop(id, None)
        except Unavailable as error:
            if error.cause not in ("FORBIDDEN", "MALFORMED"):  # No later try would fare better.
                raise
            doubt.overtaken = True

    def _send(self, id: WriteID, write: Content, place: Place, deadline: float) -> Outcome:
        patience = self._patience(id, place, deadline)
        try:
            if self._doubt(id, place).overtaken:
                outcome = settle.cancel(self._transport, id, patience, write)
            else:
                outcome = settle.send(self._transport, id, write, patience)
        except Unavailable as error:
            return Unknown(id, error.cause, error.reason)
        for earlier in list(self._doubts):
            if (earlier.client, earlier.key) == (id.client, id.key) and earlier.seq <= id.seq:
                self._doubts.pop(earlier, None)
        return outcome

    def _doubt(self, id: WriteID, place: Place) -> _Doubt:
        return self._doubts.setdefault(id, _Doubt(Ticket(id.key, place.part_keys, place.number)))

    def _patience(self, id: WriteID, place: Place, deadline: float) -> Patience:
        """A write whose time is far off does not keep the turn until then, and one that is stuck or locked keeps only its shards'."""

        def gives_up(last: Response) -> bool:
            if last.body.get("stuck") or last.cause == "LOCKED":
                self.turns.let_others_pass(place, deadline)
            return last.cause == "CLOCK_AHEAD" and self._transport.clock.far_ahead(id.seq)

        return Patience(deadline, gives_up)
