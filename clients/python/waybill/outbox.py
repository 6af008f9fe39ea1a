"""A queue of writes on the device's own disk, by the steps of docs/clients/outbox.md."""

import os
import threading
from dataclasses import asdict, dataclass
from typing import Iterable

from . import outcomes
from .client import Client
from .errors import OutboxFull, Unavailable
from .ops import FollowUp, Op, content
from .outcomes import NotApplied, Outcome, Unknown, WriteID
from .queue import Queue

# The client waits out the network by itself. These pauses are for what it gives up on, and for the disk.
_FIRST_PAUSE, _MAX_PAUSE = 0.25, 30.0


@dataclass(frozen=True)
class Settled:
    """The end of a queued write. Its outcome is never Unknown."""

    number: int
    note: str
    outcome: Outcome


class Outbox:
    """Takes writes while offline, and applies each once and in order, however often the program is killed.

    It sends on a thread of its own, and closes the client when it is closed. One process may have the file
    open. Never restore the file from a backup or copy it to another device: its writes would apply again.
    """

    def __init__(self, path: str | os.PathLike, client: Client, *, max_writes: int = 100_000):
        self._queue, self._client, self._max_writes = Queue(os.fspath(path)), client, max_writes
        # Guards the queue.
        self._changed = threading.Condition()
        self._closed = threading.Event()
        # What waiting may not mend, such as a refused token or a damaged file. Being offline is no trouble.
        self.trouble: Exception | None = None
        threading.Thread(target=self._send, name="waybill outbox", daemon=True).start()

    def put(self, key: str, ops: Iterable[Op], *, then: Iterable[FollowUp] = (), note: str = "") -> int:
        """Queues a write and returns its number, once it is on disk. The note comes back with its result."""
        entry = {"write": content(key, ops, then), "note": note}
        with self._changed:
            if self._queue.count() >= self._max_writes:
                raise OutboxFull(f"the outbox holds {self._max_writes} writes")
            number = self._queue.last() + 1
            self._save(number, entry)
        return number

    def last(self) -> int:
        """The number of the latest write, which tells whether a put that was killed took effect."""
        with self._changed:
            return self._queue.last()

    def wait(self, number: int, *, timeout: float | None = None) -> Settled:
        """Returns one write's result, when it has one."""
        with self._changed:
            if not self._changed.wait_for(lambda: "outcome" in self._entry(number), timeout):
                raise TimeoutError(f"write {number} has no result yet")
            return _settled(number, self._entry(number))

    def results(self, limit: int = 100) -> list[Settled]:
        """Returns the oldest results. Each comes again, also after a restart, until it is forgotten."""
        with self._changed:
            return [_settled(*row) for row in self._queue.select("settled = 1", limit=limit)]

    def forget(self, number: int) -> None:
        with self._changed:
            self._queue.forget(number)

    def close(self) -> None:
        """Stops sending. What is unsettled goes on when the file is next opened."""
        self._closed.set()
        self._client.close()
        with self._changed:
            self._queue.close()
            self._changed.notify_all()

    def __enter__(self) -> "Outbox":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _entry(self, number: int) -> dict:
        for _, entry in self._queue.select("number = ?", number):
            return entry
        raise KeyError(f"the outbox has no write {number}")

    def _save(self, number: int, entry: dict) -> None:
        with self._changed:
            self._queue.save(number, entry)
            self._changed.notify_all()

    def _send(self) -> None:
        pause = _FIRST_PAUSE
        while not self._closed.is_set():
            try:
                with self._changed:
                    [(number, entry)] = self._changed.wait_for(lambda: self._queue.select("settled = 0"))
                self._deliver(number, entry)
                self.trouble, pause = None, _FIRST_PAUSE
            except Exception as error:
                self.trouble = error
                self._closed.wait(pause)
                pause = min(2 * pause, _MAX_PAUSE)

    def _deliver(self, number: int, entry: dict) -> None:
        write = entry["write"]
        if "id" not in entry:
            entry["id"] = asdict(self._client.new_id(write["key"], timeout=None))
            self._save(number, entry)  # No copy leaves before its id is on disk.
        outcome = self._client.retry(WriteID(**entry["id"]), write["ops"], then=write["then"], timeout=None)
        if isinstance(outcome, Unknown):
            raise Unavailable(outcome.cause, outcome.reason)
        if isinstance(outcome, NotApplied) and outcome.cause == "NEVER_ARRIVED":
            del entry["id"]  # Nothing else allows a new id: any other refusal is a decision.
        else:
            entry["outcome"] = asdict(outcome) | {"kind": type(outcome).__name__}
        self._save(number, entry)


def _settled(number: int, entry: dict) -> Settled:
    fields = entry["outcome"] | {"id": WriteID(**entry["id"])}
    kind = getattr(outcomes, fields.pop("kind"))
    return Settled(number, entry["note"], kind(**fields))
