"""A client's asynchronous writes: an outbox with no file. As it can have no copy to agree with, its claims need no node."""

import threading
from concurrent.futures import Future
from queue import SimpleQueue

from .dispatcher import Dispatcher, Put, id_of, result_of
from .machine import Answer, Reply, Save
from .monitor import Monitor
from .ops import Content
from .outcomes import NotApplied, Outcome, Unknown
from .transport import Transport

# A write takes one place, and one more for each so many bytes.
_PLACES, _PLACE_BYTES = 10_000, 4096
_CLOSED = "the client is closed"


class _Promise(Put):
    def __init__(self, write: Content) -> None:
        super().__init__(write)
        self.places = 1 + write.size // _PLACE_BYTES
        self.state: Save | None = None
        self.future: Future[Outcome] = Future()
        self.future.set_running_or_notify_cancel()  # A write can't be cancelled by its future.

    def end(self) -> None:
        if self.state and self.state.result:
            self.future.set_result(result_of(self.state, self.state.result))
        elif self.state and self.state.has_id():
            self.future.set_result(Unknown(id_of(self.state), "TIMED_OUT", _CLOSED))
        else:
            self.future.set_result(NotApplied(None, "NOT_SENT", _CLOSED))


class Batcher(Dispatcher[_Promise]):
    def __init__(self, name: str, transport: Transport) -> None:
        super().__init__(name, transport)
        # It guards the places that all unsettled writes take. Those that the machine has take `held`.
        self._room, self._taken, self._held = Monitor(), 0, 0
        self._unsettled: dict[int, _Promise] = {}
        self._last = 0
        self._ended: SimpleQueue[list[_Promise] | None] = SimpleQueue()
        self.thread.start()

    def write(self, write: Content, *, wait: bool) -> Future[Outcome]:
        """The wait for room has no time-out: if this write were refused, a later one to its key could pass it."""
        put = _Promise(write)
        with self._room:
            if wait and self._taken >= _PLACES:
                self._room.wait_until(lambda: self._taken < _PLACES, float("inf"))
            self._taken += put.places
            self.offer(put)
        return put.future

    def stop(self) -> None:
        super().stop()
        self._room.close()

    def _run(self) -> None:
        threading.Thread(target=self._complete, name="waybill outcomes", daemon=True).start()
        super()._run()

    def _step(self) -> int:
        machine = self._machine or self._start_machine([])
        while self._waiting and self._held < _PLACES and not self._must_wait(machine, self._waiting[0]):
            self._last += 1
            put = self._unsettled[self._last] = self._waiting.popleft()
            self._held += put.places
            machine.put(self._now, self._last, put.write.key, put.write.size)
        out = machine.step(self._now)
        for save in out.saves:
            self._unsettled[save.number].state = save
        for call in out.calls:
            if call.kind in ("claim", "read"):  # Each claim wins, and the record has nothing to tell.
                self._answer(machine, call, Reply(answers=[Answer("APPLIED")]))
            else:
                self._call(machine, call, [self._unsettled[item.number].write for item in call.items])
        self.trouble = self._trouble_of(machine, out)
        if not (settled := [self._unsettled.pop(save.number) for save in out.saves if save.result]):
            return out.wake_at
        self._ended.put(settled)
        freed = sum(put.places for put in settled)
        self._held -= freed
        with self._room:
            self._taken -= freed
            self._room.notify_all()
        return self._now if self._waiting else out.wake_at

    def _refuse(self, puts: list[_Promise]) -> None:
        for put in puts:
            put.end()

    def _end(self) -> None:
        self._room.close()
        self._ended.put([*self._unsettled.values(), *self._waiting, *self._take_offered()])
        self._ended.put(None)
        self._waiting.clear()
        super()._end()

    def _complete(self) -> None:
        """Callbacks run here, where they hold up no sending."""
        while (puts := self._ended.get()) is not None:
            for put in puts:
                put.end()
