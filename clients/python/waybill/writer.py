"""The ids and the order of a client's own writes."""

import secrets

from . import settle
from .errors import Refused, Unavailable
from .jam import Jam
from .outcomes import NotApplied, Outcome, Unknown, WriteID
from .response import Response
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
        self._identity, self._last_seq = f"{name}/{new_tag()}", 0
        # The writes that ended as Unknown, and whether a later one has gone ahead although they could not be cancelled.
        self._doubts: dict[WriteID, bool] = {}
        self._jam = Jam(self._identity, transport, self._turns)

    def write(self, write: dict, deadline: float) -> Outcome:
        def call(place: Place) -> Outcome:
            try:
                self._await_turn(place, deadline)
                id = self._stamp(place, deadline)
            except (Unavailable, Refused) as error:
                self._turns.drop_later(place)
                return NotApplied(None, "NOT_SENT", error.reason)
            return self._send(place, id, write, deadline)

        return self._turns.join(write["key"], call, write["key"])

    def new_id(self, key: str, deadline: float) -> WriteID:
        def call(place: Place) -> WriteID:
            self._await_turn(place, deadline)
            return self._stamp(place, deadline)

        return self._turns.join(None, call, key)

    def retry(self, id: WriteID, write: dict, deadline: float) -> Outcome:
        def call(place: Place) -> Outcome:
            try:
                self._await_turn(place, deadline)
            except Unavailable as error:
                self._doubts.setdefault(id, False)
                return Unknown(id, error.cause, error.reason)
            return self._send(place, id, write, deadline)

        return self._turns.join(None, call, id.key)

    def _await_turn(self, place: Place, deadline: float) -> None:
        self._turns.wait(place, deadline)
        self._jam.enter(place, deadline)

    def _stamp(self, place: Place, deadline: float) -> WriteID:
        clock = self._transport.clock
        self._transport.refresh_clock(Patience(deadline))
        if clock.far_ahead(self._last_seq):  # Time has stepped back, and an identity's seq must not.
            self._identity, self._last_seq = f"{self._name}/{new_tag()}", 0
        self._shut_out_doubts(place, deadline)
        self._last_seq = max(self._last_seq + 1, clock.now())
        return WriteID(self._identity, self._last_seq, place.about)

    def _shut_out_doubts(self, place: Place, deadline: float) -> None:
        """A new write shuts out the earlier ones of its identity. For those of another, which could apply after it, that takes a cancel."""
        for id in list(self._doubts):
            in_the_way = id.key == place.about and id.client != self._identity or len(self._doubts) >= _MAX_DOUBTS
            if not in_the_way:
                continue
            try:
                settle.cancel(self._transport, id, self._patience(place, id, deadline))
                del self._doubts[id]
            except Unavailable as error:
                if error.cause != "FORBIDDEN":
                    raise
                self._doubts[id] = True
            self._transport.refresh_clock(Patience(deadline))

    def _send(self, place: Place, id: WriteID, write: dict, deadline: float) -> Outcome:
        patience = self._patience(place, id, deadline)
        try:
            if self._doubts.setdefault(id, False):
                outcome = settle.cancel(self._transport, id, patience)
            else:
                outcome = settle.send(self._transport, id, write, patience)
        except Unavailable as error:
            return Unknown(id, error.cause, error.reason)
        for earlier in list(self._doubts):
            if (earlier.client, earlier.key) == (id.client, id.key) and earlier.seq <= id.seq:
                del self._doubts[earlier]
        return outcome

    def _patience(self, place: Place, id: WriteID, deadline: float) -> Patience:
        """A write whose time is far off does not keep the turn until then."""

        def gives_up(last: Response) -> bool:
            self._jam.refused(place, last, deadline)
            return last.cause == "CLOCK_AHEAD" and self._transport.clock.far_ahead(id.seq)

        return Patience(deadline, gives_up)
