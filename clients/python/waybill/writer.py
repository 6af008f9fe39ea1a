"""The ids and the order of a client's own writes."""

import secrets

from . import settle
from .errors import Refused, Unavailable
from .keys import seal_of
from .ops import Content
from .outcomes import NotApplied, Outcome, Unknown, WriteID
from .transport import Patience, Transport
from .turns import Place, Turns

_MAX_DOUBTS = 100_000


def new_tag() -> str:
    """What an identity adds to the client's name."""
    return secrets.token_hex(8)


class Writer:
    def __init__(self, name: str, transport: Transport):
        self._name, self._transport, self._turns = name, transport, Turns(transport.monitor)
        # These are guarded by the turn, but that any thread may add a doubt.
        self._identity, self._last_seq, self._lineage = f"{name}/{new_tag()}", 0, ""
        # The writes that ended as Unknown, and whether a later one has gone ahead although they could not be cancelled.
        self._doubts: dict[WriteID, bool] = {}

    def write(self, write: Content, deadline: float) -> Outcome:
        def call(place: Place) -> Outcome:
            try:
                self._turns.wait(place, deadline)
                outcome = self._send(id := self._stamp(write.key, deadline), write, deadline)
                # An id that was made before a restore can't apply after it.
                if isinstance(outcome, NotApplied) and outcome.cause == "NEVER_ARRIVED" and id.lineage != self._transport.clock.lineage:
                    return self._send(self._stamp(id.key, deadline), write, deadline)
                return outcome
            except (Unavailable, Refused) as error:
                self._turns.drop_later(place)
                return NotApplied(None, "NOT_SENT", error.reason)

        return self._turns.join(write.key, call)

    def new_id(self, key: str, deadline: float) -> WriteID:
        def call(place: Place) -> WriteID:
            self._turns.wait(place, deadline)
            return self._stamp(key, deadline)

        return self._turns.join(None, call)

    def retry(self, id: WriteID, write: Content, deadline: float) -> Outcome:
        def call(place: Place) -> Outcome:
            try:
                self._turns.wait(place, deadline)
                for doubt in list(self._doubts):
                    if self._would_pass(id, doubt):
                        self._shut_out(doubt, deadline)
            except Unavailable as error:
                self._doubts.setdefault(id, False)
                return Unknown(id, error.cause, error.reason)
            return self._send(id, write, deadline)

        return self._turns.join(None, call)

    def _stamp(self, key: str, deadline: float) -> WriteID:
        clock = self._transport.clock
        self._transport.refresh_clock(Patience(deadline))
        # An identity has one lineage, and its seq must not step back with the time.
        if clock.far_ahead(self._last_seq) or clock.lineage != self._lineage:
            self._identity, self._last_seq, self._lineage = f"{self._name}/{new_tag()}", 0, clock.lineage
        self._shut_out_doubts(key, deadline)
        self._last_seq = max(self._last_seq + 1, clock.seq())
        return WriteID(self._identity, self._last_seq, key, self._lineage, seal_of(key))

    def _shut_out_doubts(self, key: str, deadline: float) -> None:
        """A new write shuts out the earlier ones of its identity. For those of another, which could apply after it, that takes a cancel."""
        for id in list(self._doubts):
            in_the_way = id.key == key and id.client != self._identity or len(self._doubts) >= _MAX_DOUBTS
            if not in_the_way:
                continue
            self._shut_out(id, deadline)
            self._transport.refresh_clock(Patience(deadline))

    def _would_pass(self, id: WriteID, doubt: WriteID) -> bool:
        """Whether doubt is an earlier write to id's key, of another identity. One from the future was made before time stepped back."""
        if doubt.key != id.key or doubt.client == id.client:
            return False
        ahead = self._transport.clock.far_ahead(doubt.seq)
        return doubt.seq < id.seq if ahead == self._transport.clock.far_ahead(id.seq) else ahead

    def _shut_out(self, id: WriteID, deadline: float) -> None:
        try:
            settle.cancel(self._transport, id, self._patience(id, deadline))
            del self._doubts[id]
        except Unavailable as error:
            if error.cause != "FORBIDDEN":
                raise
            self._doubts[id] = True

    def _send(self, id: WriteID, write: Content, deadline: float) -> Outcome:
        patience = self._patience(id, deadline)
        try:
            if self._doubts.setdefault(id, False):
                outcome = settle.cancel(self._transport, id, patience)
            else:
                outcome = settle.send(self._transport, id, write.json, patience)
        except Unavailable as error:
            return Unknown(id, error.cause, error.reason)
        for earlier in list(self._doubts):
            if (earlier.client, earlier.key) == (id.client, id.key) and earlier.seq <= id.seq:
                del self._doubts[earlier]
        return outcome

    def _patience(self, id: WriteID, deadline: float) -> Patience:
        """A write whose time is far off does not keep the turn until then."""
        return Patience(deadline, lambda last: last.cause == "CLOCK_AHEAD" and self._transport.clock.far_ahead(id.seq))
