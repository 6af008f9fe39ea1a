"""Calls take turns, first come, first served."""

import threading
from dataclasses import dataclass, field
from typing import Callable, TypeVar

from .clock import uptime
from .errors import Unavailable
from .monitor import Monitor

T = TypeVar("T")


@dataclass(eq=False)
class Place:
    # The key of a new write, or None for another call.
    key: str | None
    dropped: bool = False
    # Held while its call runs. C releases it, so no signal's handler can keep that from happening.
    running: "threading.Lock" = field(default_factory=threading.Lock)


class Turns:
    def __init__(self, monitor: Monitor):
        self._monitor = monitor
        self._line: list[Place] = []

    def join(self, key: str | None, call: Callable[[Place], T]) -> T:
        """Runs a call with its place in the line."""
        place = Place(key)
        try:
            with place.running:
                with self._monitor:
                    self._line.append(place)
                return call(place)
        finally:
            with self._monitor:
                self._line = [other for other in self._line if other.running.locked()]
                self._monitor.notify_all()

    def wait(self, place: Place, deadline: float) -> None:
        with self._monitor:
            # A signal's handler may keep a call that ends from waking the others, so they look each second.
            while not self._monitor.wait_until(lambda: place.dropped or self._is_first(place), min(deadline, uptime() + 1)):
                if self._monitor.closed or uptime() >= deadline:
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

    def _is_first(self, place: Place) -> bool:
        for other in self._line:
            if other.running.locked():
                return other is place
        return False
