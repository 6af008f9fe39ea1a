"""A future's result for asyncio. Its own wrap_future wakes the loop once for each, though a batch ends hundreds at once."""

import asyncio
import threading
import weakref
from concurrent.futures import Future

from .outcomes import Outcome


class _Bell:
    """Wakes the tasks of one loop."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._due: list[asyncio.Future[None]] = []

    def ring(self, woken: asyncio.Future[None]) -> None:
        with self._lock:
            self._due.append(woken)
            if len(self._due) == 1:
                try:
                    woken.get_loop().call_soon_threadsafe(self._wake)
                except RuntimeError:  # The loop is closed.
                    self._due.clear()

    def _wake(self) -> None:
        with self._lock:
            due, self._due = self._due, []
        for woken in due:
            if not woken.cancelled():
                woken.set_result(None)


_bells: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Bell] = weakref.WeakKeyDictionary()


async def awaited(future: Future[Outcome]) -> Outcome:
    loop = asyncio.get_running_loop()
    bell, woken = _bells.get(loop) or _bells.setdefault(loop, _Bell()), loop.create_future()
    future.add_done_callback(lambda _: bell.ring(woken))
    await woken
    return future.result()
