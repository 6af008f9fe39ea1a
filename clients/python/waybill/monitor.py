"""Waits that a deadline or a close ends."""

import sys
import threading
import time
from typing import TYPE_CHECKING, Callable

from .clock import uptime


class Monitor(threading.Condition):
    if TYPE_CHECKING:
        def _is_owned(self) -> bool:
            ...
    else:  # Condition's own are in Python, where a signal's handler could raise and leave the lock held.
        __enter__ = property(lambda self: self._mutex.__enter__)
        __exit__ = property(lambda self: self._mutex.__exit__)

    def __init__(self) -> None:
        self._mutex = threading.RLock()
        super().__init__(self._mutex)
        self.closed = False

    def close(self) -> None:
        with self:
            self.closed = True
            self.notify_all()

    def wait_until(self, done: Callable[[], object], deadline: float) -> bool:
        """Returns whether done came true first. The caller holds the monitor, once."""
        while not self.closed:
            if done():
                return True
            if (left := deadline - uptime()) <= 0:
                break
            if left > threading.TIMEOUT_MAX:
                self.wait()
            elif sys.version_info >= (3, 11):
                self.wait(left)
            else:  # Its timed waits go by the wall clock, and its sleep does not.
                self.release()
                try:
                    time.sleep(min(left, 0.01))
                finally:
                    self.acquire()
        return False

    def pause_until(self, deadline: float) -> None:
        with self:
            self.wait_until(lambda: False, deadline)
