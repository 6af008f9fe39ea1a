"""A queue of writes on the device's own disk."""

import os
import threading
from dataclasses import dataclass
from typing import Iterable

from . import outcomes
from .checks import integer, text
from .client import Client
from .clock import deadline_in, uptime
from .delivery import Courier
from .errors import InDoubt, Locked, Unavailable
from .monitor import Monitor
from .ops import FollowUp, Op, content
from .outcomes import Outcome, WriteID
from .queue import Queue, this_thread_is_in_a_queue
from .turns import Place, Turns

# The client waits out the network by itself. Pauses grow only for a refusal, and for the disk.
_FIRST_PAUSE, _MAX_PAUSE = 0.25, 30.0
# A refusal of one shard's writes must not keep new ones to other shards waiting for longer than this.
_MAX_SHARD_PAUSE = 3.0
_REFUSALS = ("UNAUTHENTICATED", "FORBIDDEN", "MALFORMED", "EXPIRED")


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
    """Takes writes while offline, and applies each once and in order, however often the program is killed.

    It sends on a thread of its own, and closes the client when it is closed. Only the process that opened it may use it,
    so open it after any fork. Don't restore the file from a backup or copy it to another device: see docs/clients/outbox.md.
    """

    def __init__(self, path: str | os.PathLike, client: Client, *, max_writes: int = 100_000):
        self._max_writes, self._client, self._pid = integer(max_writes, 0), client, os.getpid()
        self._courier = Courier(client._name, client._parts().transport, self._save)
        self._queue = Queue(os.fspath(path))
        # Guards the queue.
        self._changed = Monitor()
        self._puts, self._putting = Turns(Monitor()), _Putting()
        # Why writes are not going out, or None. Being offline counts only after 30 s.
        self.trouble: Exception | None = None
        # The shards that are stuck, the shards of the keys that wait for them, and those that may be passed if they are stuck.
        self._stuck: dict[int, Unavailable] = {}
        self._shards: dict[str, int] = {}
        self._passable: set[int] = set()
        threading.Thread(target=self._send, name="waybill outbox", daemon=True).start()

    def put(self, key: str, ops: Iterable[Op], *, then: Iterable[FollowUp] = (), note: str = "") -> int:
        """Queues a write and returns its number, once it is on disk. The note comes back with its result.

        If it raises anything but InDoubt, it has queued nothing. That holds for what a signal's handler raises in it, too.
        But a handler may as well run just after it has returned, so if one raises, ask last before you put the write again.
        """
        entry = {"write": content(key, ops, then), "note": text(note), "client": self._courier.new_identity()}
        self._check_caller()
        number = 0  # It is set for as long as the write may be in the file.

        def add(place: Place) -> int:
            nonlocal number
            self._puts.wait(place, float("inf"))
            with self._changed:
                self._changed.notify_all()  # Also if it ends in doubt.
                number = self._queue.next_number()
                try:
                    self._queue.add(number, entry, self._max_writes)
                except InDoubt:
                    raise
                except BaseException:  # A signal that comes in the commit's syncs is handled once they have succeeded.
                    self._queue.take_back(number)
                    number = 0
                    raise
            return number

        try:
            with self._putting.lock:
                return self._puts.join(None, add)
        except BaseException as error:
            if not number or isinstance(error, InDoubt):
                raise
            raise InDoubt(f"the put was interrupted, and could not be taken back: {error!r}") from error

    def last(self) -> int:
        """The number of the latest write, which tells whether a put that was killed or in doubt took effect."""
        self._check_caller()
        with self._changed:
            return self._queue.last()

    def wait(self, number: int, *, timeout: float | None = None) -> Settled:
        """Returns one write's result, when it has one."""
        self._check_caller()
        with self._changed:
            if self._changed.wait_until(lambda: "outcome" in self._entry(number), deadline_in(timeout)):
                return _settled(number, self._entry(number))
        if self._changed.closed:
            raise ValueError("the outbox is closed")
        raise TimeoutError(f"write {number} has no result yet" + (f": {self.trouble}" if self.trouble else ""))

    def results(self, limit: int = 100) -> list[Settled]:
        """Returns the oldest results. Each comes again, also after a restart, until it is forgotten."""
        self._check_caller()
        with self._changed:
            return [_settled(*row) for row in self._queue.select("settled = 1", limit=integer(limit))]

    def forget(self, number: int) -> None:
        self._check_caller()
        with self._changed:
            self._queue.forget(integer(number))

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
        return self._putting.lock.locked() or self._changed._is_owned() or this_thread_is_in_a_queue()

    def _entry(self, number: int) -> dict:
        for _, entry in self._queue.select("number = ?", integer(number)):
            return entry
        raise KeyError(f"the outbox has no write {number}")

    def _save(self, number: int, entry: dict) -> None:
        with self._changed:
            self._queue.update(number, entry)
            self._changed.notify_all()

    def _send(self) -> None:
        pause = _FIRST_PAUSE
        while not self._changed.closed:
            try:
                with self._changed:
                    self._changed.wait_until(lambda: self._queue.select("settled = 0"), float("inf"))
                self._go_round()
                pause = _FIRST_PAUSE
            except Exception as error:
                with self._changed:
                    self.trouble = None if self._changed.closed else error
                    self._changed.notify_all()
                if isinstance(error, Unavailable) and error.cause not in _REFUSALS and not self._client._closed:
                    pause = _FIRST_PAUSE
                elif self._stuck:
                    pause = min(pause, _MAX_SHARD_PAUSE)
                self._changed.pause_until(uptime() + pause)
                pause = min(2 * pause, _MAX_PAUSE)

    def _go_round(self) -> None:
        """Sends what is queued, in order. A shard that is stuck is passed over, with all of its later writes.

        It may have been stuck only in an outage of all. So before a write passes it, it gets another try, in the order of the queue.
        """
        stuck, passable = self._stuck, self._passable
        passable.intersection_update(stuck)
        retried = next(iter(stuck), None)  # Only one, as each costs seconds.
        stuck.pop(retried, None)

        def may_go(shard: int | None) -> bool:
            nonlocal number, retried
            if stuck and shard is None:
                raise next(iter(stuck.values()))
            if retried is not None and shard == retried:  # The others may be back too.
                retried = None
                passable.clear()
            if again := stuck.keys() - passable:
                for other in again:
                    del stuck[other]
                passable.update(again)
                number = 0
                return False
            if shard in stuck:
                self._shards[key] = shard
            return shard not in stuck

        number, last = 0, self.last()
        while rows := self._unsettled(number, last):
            [(number, entry)] = rows
            key = entry["write"]["key"]
            if stuck and key not in self._shards and (shard := self._courier.shard_of(key)) in stuck:
                self._shards[key] = shard
            if self._shards.get(key) in stuck:
                continue
            try:
                self._courier.deliver(number, entry, may_go)
            except Unavailable as error:
                if error.shard is None or error in stuck.values():
                    raise
                self._shards[key], self.trouble = error.shard, stuck.setdefault(error.shard, self._courier.explain(number, entry, error))
            if "outcome" in entry:
                if self._shards.get(key) in passable:  # An outage has ended, and whatever fails from now on may be in the next.
                    passable.intersection_update(stuck)
                if not stuck:
                    self.trouble = None
        if stuck:
            raise next(iter(stuck.values()))
        self._shards = {}

    def _unsettled(self, after: int, last: int) -> list[tuple[int, dict]]:
        with self._changed:
            return self._queue.select("settled = 0 AND number > ? AND number <= ?", after, last)


def _settled(number: int, entry: dict) -> Settled:
    fields = entry["outcome"] | {"id": WriteID(**entry["id"])}
    kind = getattr(outcomes, fields.pop("kind"))
    return Settled(number, entry["note"], kind(**fields))
