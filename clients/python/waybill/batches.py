"""A client's asynchronous writes: an outbox with no file. As it can have no copy to agree with, its claims need no node."""

import logging
import threading
from concurrent.futures import Future
from dataclasses import dataclass
from queue import SimpleQueue
from typing import Callable

from .dispatcher import Dispatcher, Put, id_of, result_of
from .errors import Unavailable
from .machine import Answer, Machine, Reply, Save
from .monitor import Monitor
from .ops import Content
from .outcomes import NotApplied, Outcome, Unknown
from .transport import Transport
from .turns import Ticket
from .writer import Writer

# A write takes one place, and one more for each so many bytes.
_PLACES, _PLACE_BYTES = 10_000, 4096
_CLOSED = "the client is closed"
# A wait for a plain write is looked into again after the one time, and is trouble after the other. Both are in microseconds.
_TICK, _PATIENCE = 1_000_000, 10_000_000


class _Future(Future[Outcome]):
    def add_done_callback(self, fn: Callable[[Future[Outcome]], object]) -> None:
        """Future catches only an Exception. Anything else, such as a CancelledError, would end the thread that ends all writes."""

        def guarded(future: Future[Outcome]) -> None:
            try:
                fn(future)
            except BaseException:
                if threading.current_thread() is threading.main_thread():  # It may be a signal's.
                    raise
                logging.getLogger("waybill").exception("a write's callback has raised")

        super().add_done_callback(guarded)


@dataclass
class _Pool:
    """The places that writes have ever taken, and freed."""

    taken: int = 0
    freed: int = 0

    def is_full(self) -> bool:
        return self.taken - self.freed >= _PLACES


class _Promise(Put):
    def __init__(self, write: Content, pool: _Pool) -> None:
        super().__init__(write)
        self.pool = pool
        self.places = 1 + write.size // _PLACE_BYTES
        self.state: Save | None = None
        self.ticket, self.future = Ticket(write.key, write.part_keys), _Future()
        self.future.set_running_or_notify_cancel()  # A write can't be cancelled by its future.

    def end(self) -> None:
        if self.state and self.state.result:
            self.future.set_result(result_of(self.state, self.state.result, self.write))
        elif self.state and self.state.has_id():
            self.future.set_result(Unknown(id_of(self.state), "TIMED_OUT", _CLOSED))
        else:
            self.future.set_result(NotApplied(None, "NOT_SENT", _CLOSED))


class Batcher(Dispatcher[_Promise]):
    def __init__(self, name: str, transport: Transport, writer: Writer) -> None:
        super().__init__(name, transport)
        self._writer, self._turns = writer, writer.turns
        # It guards the pools. The second is for the other shards, once slow ones have filled the first.
        self._room, self._pool, self._spare = Monitor(), _Pool(), _Pool()
        # The places of the writes that the machine has, and those among them that are of the second pool.
        self._held = self._held_spare = 0
        # These wait for a plain write. They are older than all in `waiting`.
        self._behind: list[_Promise] = []
        self._unsettled: dict[int, _Promise] = {}
        self._last = 0
        self._ended: SimpleQueue[list[_Promise] | None] = SimpleQueue()
        self._turns.wake_batches = lambda: self._news.put(None)
        self.thread.start()

    def write(self, write: Content, *, wait: bool) -> Future[Outcome]:
        """The write has its place in the order before the call waits for room, so no later one can pass it."""
        put = _Promise(write, self._pool)
        if self._pool.is_full() and self._turns.avoids_slow_shard(put.ticket):
            put.pool, put.ticket.passes = self._spare, True
        with self._room:
            ahead, put.pool.taken = put.pool.taken, put.pool.taken + put.places
        self._turns.join_batched(put.ticket, lambda: self.offer(put))
        if wait and ahead - put.pool.freed >= _PLACES:
            with self._room:
                self._room.wait_until(lambda: ahead - put.pool.freed < _PLACES, float("inf"))
        return put.future

    def stop(self) -> None:
        super().stop()
        self._room.close()

    def _run(self) -> None:
        threading.Thread(target=self._complete, name="waybill outcomes", daemon=True).start()
        super()._run()

    def _step(self) -> int:
        machine = self._machine or self._start_machine([])
        self._take_puts(machine)
        out = machine.step(self._now)
        for save in out.saves:
            self._unsettled[save.number].state = save
        for call in out.calls:
            if call.kind in ("claim", "read"):  # Each claim wins, and the record has nothing to tell.
                self._answer(machine, call, Reply(answers=[Answer("APPLIED")]))
            else:
                self._call(machine, call, [self._unsettled[item.number].write for item in call.items])
        late = self._behind and self._now - self._behind[0].since > _PATIENCE
        self.trouble = self._trouble_of(machine, out) or (Unavailable("WAITING", "an earlier plain write to the shard has no outcome yet") if late else None)
        self._turns.slow_shards = machine.slow_shards()
        self._turns.batches_troubled = self.trouble is not None
        wake_at = min(out.wake_at or self._now + _TICK, self._now + _TICK) if self._behind else out.wake_at
        if not (settled := [self._unsettled.pop(save.number) for save in out.saves if save.result]):
            return wake_at
        self._turns.end_batched(put.ticket for put in settled)
        self._ended.put(settled)
        self._held -= sum(put.places for put in settled)
        self._held_spare -= sum(put.places for put in settled if put.ticket.passes)
        with self._room:
            for put in settled:
                put.pool.freed += put.places
            self._room.notify_all()
        return self._now if self._waiting else wake_at

    def _take_puts(self, machine: Machine) -> None:
        self._waiting.extendleft(reversed(self._behind))
        self._behind = []
        if not self._waiting:
            return
        is_behind = self._writer.gate()
        while self._waiting and self._held < _PLACES and not self._must_wait(machine, self._waiting[0]):
            self._take(machine, self._waiting.popleft(), is_behind)
        # A slow shard's writes may hold all places, and must not keep a call to another waiting.
        some_pass = self._held_spare < min(self._spare.taken - self._spare.freed, _PLACES)
        if self._held >= _PLACES and (awaited := self._turns.awaited((put.ticket for put in reversed(self._waiting)), some_pass)):
            for _ in range(len(self._waiting)):
                if (put := self._waiting.popleft()).ticket in awaited:
                    self._take(machine, put, is_behind)
                else:
                    self._waiting.append(put)

    def _take(self, machine: Machine, put: _Promise, is_behind: Callable[[Ticket], bool]) -> None:
        if is_behind(put.ticket):
            self._behind.append(put)
            return
        self._last += 1
        self._unsettled[self._last] = put
        self._held += put.places
        self._held_spare += put.places if put.ticket.passes else 0
        machine.put(self._now, self._last, put.write.key, put.write.part_keys, put.write.size)

    def _refuse(self, puts: list[_Promise]) -> None:
        for put in puts:
            put.end()

    def _end(self) -> None:
        self._room.close()
        self._ended.put([*self._unsettled.values(), *self._behind, *self._waiting, *self._take_offered()])
        self._ended.put(None)
        self._waiting.clear()
        super()._end()

    def _complete(self) -> None:
        """Callbacks run here, where they hold up no sending."""
        while (puts := self._ended.get()) is not None:
            for put in puts:
                put.end()
