"""The ids and the order of a client's own writes."""

import secrets
import threading
from typing import Callable

from . import settle
from .clock import uptime
from .errors import Refused, Unavailable
from .keys import hash_of, seal_of
from .ops import Content
from .outcomes import NotApplied, Outcome, Unknown, WriteID
from .response import Response
from .transport import Patience, Transport
from .turns import Place, Ticket, Turns

_MAX_DOUBTS = 100_000


def new_tag() -> str:
    """What an identity adds to the client's name."""
    return secrets.token_hex(8)


class Writer:
    def __init__(self, name: str, transport: Transport):
        self._name, self._transport, self.turns = name, transport, Turns(transport)
        # The transport's monitor guards these.
        self._identity, self._last_seq, self._lineage = f"{name}/{new_tag()}", 0, ""
        # The writes that ended as Unknown, and whether a later one has gone ahead although they could not be cancelled.
        self._doubts: dict[WriteID, bool] = {}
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

        return self.turns.join(Place(write.key, is_new_write=True), call)

    def new_id(self, key: str, deadline: float) -> WriteID:
        def call(place: Place) -> WriteID:
            self.turns.wait(place, deadline)
            return self._stamp(place, deadline)

        return self.turns.join(Place(key), call)

    def retry(self, id: WriteID, write: Content, deadline: float) -> Outcome:
        def call(place: Place) -> Outcome:
            try:
                self.turns.wait(place, deadline)
                for doubt in list(self._doubts):
                    if self._would_pass(id, doubt) and self._shares_shard(doubt, place, deadline):
                        self._shut_out(doubt, self._patience(doubt, place, deadline))
            except Unavailable as error:
                self._doubts.setdefault(id, False)
                return Unknown(id, error.cause, error.reason)
            return self._send(id, write, place, deadline)

        return self.turns.join(Place(id.key), call)

    def gate(self) -> Callable[[Ticket], bool]:
        """Returns what tells whether an asynchronous write that has been made by now must wait for an earlier plain one to its shard."""
        shards = self._transport.shards
        firsts = {place.hash % shards: place.number for place in reversed(self.turns.line())}
        doubted: dict[int, list[WriteID]] = {}
        for id, overtaken in self._doubts.copy().items():
            if not overtaken:
                doubted.setdefault(hash_of(id.key) % shards, []).append(id)

        def must_wait(ticket: Ticket) -> bool:
            if not firsts and not doubted:
                return False
            if firsts.get(shard := ticket.hash % shards, ticket.number) < ticket.number:
                return True
            if shard in doubted and shard not in self._clearing:
                self._clearing.add(shard)
                try:
                    threading.Thread(target=self._clear, args=(shard, ticket, doubted[shard]), name="waybill cancels", daemon=True).start()
                except RuntimeError:  # The system has no thread to spare.
                    self._clearing.discard(shard)
            return shard in doubted

        return must_wait

    def _clear(self, shard: int, ticket: Ticket, doubts: list[WriteID]) -> None:
        try:
            for id in doubts:
                if self._shares_shard(id, ticket, float("inf")):
                    self._shut_out(id, Patience(in_line=True))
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
                if self._identity == identity:  # A call to another shard may have taken a new one meanwhile.
                    self._last_seq = max(self._last_seq + 1, clock.seq())
                    return WriteID(identity, self._last_seq, place.key, self._lineage, seal_of(place.key))

    def _shut_out_doubts(self, identity: str, place: Place, deadline: float) -> None:
        """A new write shuts out the earlier ones of its identity. For those of another, which could apply after it, that takes a cancel."""
        for id in list(self._doubts):
            in_the_way = id.client != identity and self._shares_shard(id, place, deadline) or len(self._doubts) >= _MAX_DOUBTS
            if not in_the_way:
                continue
            self._shut_out(id, self._patience(id, place, deadline))
            self._transport.refresh_clock(Patience(deadline))

    def _shares_shard(self, id: WriteID, ticket: Ticket, deadline: float) -> bool:
        return id.key == ticket.key or (hash_of(id.key) - ticket.hash) % self._transport.learn_shards(deadline) == 0

    def _would_pass(self, id: WriteID, doubt: WriteID) -> bool:
        """Whether doubt is an earlier write than id, of another identity. One from the future was made before time stepped back."""
        if doubt.client == id.client:
            return False
        ahead = self._transport.clock.far_ahead(doubt.seq)
        return doubt.seq < id.seq if ahead == self._transport.clock.far_ahead(id.seq) else ahead

    def _shut_out(self, id: WriteID, patience: Patience) -> None:
        try:
            settle.cancel(self._transport, id, patience)
            self._doubts.pop(id, None)
        except Unavailable as error:
            if error.cause != "FORBIDDEN":
                raise
            self._doubts[id] = True

    def _send(self, id: WriteID, write: Content, place: Place, deadline: float) -> Outcome:
        patience = self._patience(id, place, deadline)
        try:
            if self._doubts.setdefault(id, False):
                outcome = settle.cancel(self._transport, id, patience)
            else:
                outcome = settle.send(self._transport, id, write.json, patience)
        except Unavailable as error:
            return Unknown(id, error.cause, error.reason)
        for earlier in list(self._doubts):
            if (earlier.client, earlier.key) == (id.client, id.key) and earlier.seq <= id.seq:
                self._doubts.pop(earlier, None)
        return outcome

    def _patience(self, id: WriteID, place: Place, deadline: float) -> Patience:
        """A write whose time is far off does not keep the turn until then, and one whose shard is stuck keeps only that shard's."""

        def gives_up(last: Response) -> bool:
            if last.body.get("stuck"):
                self.turns.let_others_pass(place, deadline)
            return last.cause == "CLOCK_AHEAD" and self._transport.clock.far_ahead(id.seq)

        return Patience(deadline, gives_up)
