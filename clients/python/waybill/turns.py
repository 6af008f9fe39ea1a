"""Calls take turns, first come, first served."""

from dataclasses import dataclass
from typing import Callable, TypeVar

from .errors import Unavailable
from .monitor import Monitor

T = TypeVar("T")


@dataclass(eq=False)
class Place:
    # The key of a new write, or None for another call.
    key: str | None
    dropped: bool = False


class Turns:
    def __init__(self, monitor: Monitor):
        self._monitor = monitor
        self._line: list[Place] = []

    def join(self, key: str | None, call: Callable[[Place], T]) -> T:
        """Runs a call with its place in the line. A signal's handler could end a with statement's clean-up before it began."""
        place = Place(key)
        try:
            with self._monitor:
                self._line.append(place)
            result = call(place)
            self._leave(place)
            return result
        except BaseException:
            self._leave(place)
            raise

    def wait(self, place: Place, deadline: float) -> None:
        with self._monitor:
            if not self._monitor.wait_until(lambda: place.dropped or self._line[0] is place, deadline):
                raise Unavailable("TIMED_OUT", "the time ran out behind an earlier call, or the client is closed")
            if place.dropped:
                raise Unavailable("TIMED_OUT", "an earlier write to this key was not sent, and this one would have overtaken it")

    def drop_later(self, place: Place) -> None:
        """Ends the writes to its key that wait behind one that was not sent."""
        with self._monitor:
            if not place.dropped:  # Else those that came since are issued again, in order.
                for later in self._line[self._line.index(place) :]:
                    later.dropped |= later.key == place.key
                self._monitor.notify_all()

    def _leave(self, place: Place) -> None:
        with self._monitor:
            self._line = [other for other in self._line if other is not place]
            self._monitor.notify_all()
