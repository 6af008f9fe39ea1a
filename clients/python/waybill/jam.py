"""A call whose shard has no owner ends early if it holds up one that could go. Were it passed instead, it might apply out of order."""

from . import settle
from .clock import uptime
from .errors import Unavailable
from .outcomes import WriteID
from .response import Response
from .transport import Patience, Transport
from .turns import Place, Turns

# A call keeps its turn for so many seconds in any case. A failover is over sooner.
_STUCK = 3.0
# A shard that serves answers a look-up within this and four round trips. One that did not is not asked again for as long.
_QUICK = 1.0
# For so long after a call has given way, each asks about its shard first, as a node would hold its write for seconds.
_WARY = 60.0
# Many shards may be dead then, so a look-up gets less time, and a silent shard is left alone for longer.
_WARY_QUICK, _WARY_MEMORY = 0.25, 10.0


class Jam:
    """Only the call that has the turn uses this."""

    def __init__(self, client: str, transport: Transport, turns: Turns):
        self._client, self._transport, self._turns = client, transport, turns
        self._began, self._wary_until = 0.0, float("-inf")
        self._silent_until: dict[int, float] = {}

    def enter(self, place: Place, deadline: float) -> None:
        self._began = uptime()
        if self._began < self._wary_until:
            self._give_way(place, deadline)

    def refused(self, place: Place, last: Response, deadline: float) -> None:
        if last.cause == "NO_OWNER" and last.shard is not None and uptime() - self._began > _STUCK and self._turns.waiting():
            self._give_way(place, deadline)

    def _give_way(self, place: Place, deadline: float) -> None:
        if self._serves(place, deadline):
            return
        others = self._turns.waiting()
        one_can_go = any(other.served for other in others) or any(self._serves(other, deadline) for other in reversed(others))
        if one_can_go and not self._serves(place, deadline):  # All shards may have come back meanwhile.
            self._wary_until = uptime() + _WARY
            self._turns.drop_later(place)
            raise Unavailable("NO_OWNER", "its shard has no owner, and it held up a call to another")

    def _serves(self, place: Place, deadline: float) -> bool:
        asked = uptime()
        shard = self._transport.shard_of(place.about, Patience(deadline))
        now = uptime()
        if self._turns.waiting() and now < self._silent_until.get(shard, now):
            return False
        quick, memory = (_WARY_QUICK, _WARY_MEMORY) if now < self._wary_until else (_QUICK, _QUICK)
        try:
            soon = Patience(min(now + quick + 4 * (now - asked), deadline))
            settle.look_up(self._transport, WriteID(self._client, self._transport.clock.now(), place.about), soon)
        except Unavailable:
            if uptime() >= deadline or self._transport.monitor.closed:
                raise
            self._silent_until[shard] = uptime() + memory
            return False
        self._silent_until.pop(shard, None)
        place.served = True
        return True
