"""A queue of writes on the device's own disk."""

import os
import sys
import threading
from dataclasses import dataclass
from typing import Iterable

from . import rows
from .checks import integer, text
from .client import Client
from .clock import deadline_in
from .errors import InDoubt, Locked
from .keeper import FilePut, Keeper
from .monitor import Monitor
from .ops import FollowUp, Op, Part, content
from .outcomes import Outcome
from .queue import Entry, Queue, this_thread_is_in_a_queue


@dataclass(frozen=True)
class Settled:
    """The end of a queued write. Its outcome is never Unknown."""

    number: int
    note: str
    outcome: Outcome


class _Putting(threading.local):
    def __init__(self) -> None:
        # Held through this thread's put. C releases it, so no signal's handler can keep that from happening.
        self.lock = threading.Lock()


class Outbox:
    """Takes writes while offline, and applies each once, and each key's in order, however often the program is killed.

    It sends on a thread of its own, and closes the client when it is closed. Only the process that opened it may use it,
    so open it after any fork. docs/clients/outbox.md says what a restored or a copied file does.
    """

    def __init__(self, path: str | os.PathLike, client: Client, *, max_writes: int = 100_000):
        max_writes, self._client, self._pid = integer(max_writes, 0), client, os.getpid()
        self._queue = Queue(os.fspath(path))
        # Guards the queue.
        self._changed, self._putting = Monitor(), _Putting()
        try:
            self._keeper = Keeper(client._name, client._parts().transport, self._queue, self._changed, max_writes)
        except ValueError:
            self._queue.close()
            raise

    @property
    def trouble(self) -> Exception | None:
        """Why writes are not going out. Being offline counts only after 30 s."""
        return None if self._changed.closed else self._keeper.trouble

    def put(self, key: str, ops: Iterable[Op], *, then: Iterable[FollowUp] = (), parts: Iterable[Part] = (), note: str = "") -> int:
        """Queues a write and returns its number, once it is on disk. The note comes back with its result. Threads' puts share a sync.

        If it raises anything but InDoubt, it has queued nothing. That holds for what a signal's handler raises in it, too.
        But a handler may as well run just after it has returned, so if one raises, ask last before you put the write again.
        """
        put = FilePut(content(key, ops, then, parts), text(note))
        self._check_caller()
        if sys.is_finalizing():
            raise RuntimeError("Python is ending, and has stopped the outbox's thread")
        try:
            with self._putting.lock, put.calling:
                self._keeper.offer(put)
                put.pending.acquire()
                put.heard = True
        except BaseException as error:
            put.withdrawn = True
            try:
                with self._changed:  # A commit that has the put ends first.
                    pass
            finally:
                if put.number:
                    raise InDoubt(f"the put was interrupted, and could not be taken back: {error!r}") from error
            raise
        if put.error:
            raise put.error
        return put.number

    def last(self) -> int:
        """The number of the latest write, which tells whether a put that was killed or in doubt took effect."""
        self._check_caller()
        with self._changed:
            return self._queue.last_and_count()[0]

    def wait(self, number: int, *, timeout: float | None = None) -> Settled:
        """Returns one write's result, when it has one."""
        number, row = integer(number), {}

        def has_result() -> bool:
            nonlocal row
            return not self._keeper.is_sending(number) and "outcome" in (row := self._row(number))

        self._check_caller()
        with self._changed:
            if self._changed.wait_until(has_result, deadline_in(timeout)):
                return _settled(number, row)
        if self._changed.closed:
            raise ValueError("the outbox is closed")
        raise TimeoutError(f"write {number} has no result yet" + (f": {self.trouble}" if self.trouble else ""))

    def results(self, limit: int = 100) -> list[Settled]:
        """Returns the oldest results. Each comes again, also after a restart, until it is forgotten."""
        self._check_caller()
        with self._changed:
            return [_settled(*row) for row in self._queue.settled(integer(limit))]

    def forget(self, number: int, *more: int) -> None:
        """Drops results, with one sync for all."""
        self._check_caller()
        with self._changed:
            self._queue.forget([integer(each) for each in (number, *more)])

    def close(self) -> None:
        """Stops sending. What is unsettled goes on when the file is next opened.

        If a signal's handler calls it in the midst of another call, it returns at once, and the file is closed when that call has ended.
        """
        if os.getpid() == self._pid and self._interrupts_a_call():
            threading.Thread(target=self.close, name="waybill close", daemon=False).start()
            return
        self._client.close()
        if os.getpid() == self._pid:
            self._changed.close()
            self._keeper.stop()
            with self._changed:
                self._queue.close()

    def __enter__(self) -> "Outbox":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _check_caller(self) -> None:
        if os.getpid() != self._pid:
            raise Locked("this outbox was opened before a fork, and is the parent's: open it in the process that uses it")
        if self._interrupts_a_call():
            raise RuntimeError("reentrant call: a signal's handler or a finalizer can't use an outbox in the midst of another call")

    def _interrupts_a_call(self) -> bool:
        """The guards keep out only other threads. A signal's handler or a finalizer runs on the one that holds them."""
        held = self._putting.lock.locked() or self._changed._is_owned() or this_thread_is_in_a_queue()
        return held or threading.current_thread() is self._keeper.thread

    def _row(self, number: int) -> Entry:
        if row := self._queue.one(number):
            return row
        raise KeyError(f"the outbox has no write {number}")


def _settled(number: int, row: Entry) -> Settled:
    return Settled(number, row["note"], rows.outcome_in(row))
