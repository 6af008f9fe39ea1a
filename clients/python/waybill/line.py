"""The calls that a program may make in any number take turns at a few connections."""

import contextlib
import threading
from typing import Iterator

from .monitor import Monitor


class Line:
    """The first few in it have a place. A close ends their attempts, and so each of the others in turn."""

    def __init__(self, places: int):
        # It may only fall.
        self.places = places
        self._lock = threading.RLock()
        self._calls: list[Monitor] = []

    @contextlib.contextmanager
    def place(self, deadline: float, *, ahead: bool = False) -> Iterator[bool]:
        """Yields whether a place came before the deadline. With ahead, it passes those that wait."""
        call = Monitor()  # One for all would wake every thread at each answer.
        try:
            with self._lock:
                self._calls.insert(self.places if ahead else len(self._calls), call)
            with call:
                placed = call.wait_until(lambda: call in self._calls[: self.places], deadline)
            yield placed
        finally:
            with self._lock:
                if call in self._calls:
                    self._calls.remove(call)
                last_placed = self._calls[self.places - 1 : self.places]
            for other in last_placed:
                with other:
                    other.notify_all()
