"""The thread that owns a machine. No signal's handler runs on it, so none can leave a step half made."""

import collections
import contextlib
import random
import sys
import threading
import time
from abc import ABC, abstractmethod
from queue import Empty, SimpleQueue
from typing import Generic, Iterable, NamedTuple, TypeVar

from .clock import uptime
from .courier import Courier, reply_of
from .errors import Unavailable
from .keys import seal_of
from .machine import PUT_WAIT, Answer, Call, Machine, Output, Reply, Write
from .ops import Content
from .outcomes import Outcome, WriteID, outcome_of
from .tokens import times_of
from .transport import Transport
from .writer import new_tag

_MAX_IN_FLIGHT = 1000
# Being offline is trouble after so many microseconds.
_NETWORK_PATIENCE = 30_000_000


def micros() -> int:
    return int(uptime() * 1e6)


def id_of(write: Write) -> WriteID:
    return WriteID(write.client or write.stream, write.seq, write.key, write.lineage, seal_of(write.key))


def result_of(write: Write, result: Answer, content: Content) -> Outcome:
    """The detail of a node's answer is its body."""
    return outcome_of(id_of(write), result.detail or {"outcome": result.outcome, "cause": result.cause, "reason": result.reason}, content)


class Put:
    def __init__(self, write: Content) -> None:
        self.write, self.since = write, micros()


class _Answered(NamedTuple):
    machine: Machine
    call: int
    at: int
    reply: Reply | None
    # Why, if there is no reply.
    reason: str


P = TypeVar("P", bound=Put)


class Dispatcher(ABC, Generic[P]):
    """Other threads may use offer, stop and trouble."""

    def __init__(self, name: str, transport: Transport) -> None:
        self._name, self._token, self._courier = name, transport.token, Courier(transport)
        self._clock = transport.clock
        # These are in C, so a handler may use them in the midst of another use.
        self._offered: SimpleQueue[P] = SimpleQueue()
        self._news: SimpleQueue[_Answered | None] = SimpleQueue()
        self._stopping = self._stopped = False
        self._waiting: collections.deque[P] = collections.deque()
        self._machine: Machine | None = None
        self._known_token: str | None = None
        # The last time that the machine was given.
        self._now = 0
        # Since when no call has been answered, and why.
        self._silence: tuple[int, str] | None = None
        self.trouble: Exception | None = None
        self.thread = threading.Thread(target=self._run, name="waybill sender", daemon=True)

    def offer(self, put: P) -> None:
        try:
            self._offered.put(put)
        finally:  # Also if a handler raises between the two.
            self._news.put(None)
        if self._stopped:
            self._refuse(self._take_offered())

    def stop(self) -> None:
        self._stopping = True
        self._news.put(None)

    @abstractmethod
    def _step(self) -> int:
        """Returns when the next is due if nothing happens, or 0."""

    @abstractmethod
    def _refuse(self, puts: list[P]) -> None:
        """Ends puts that the machine never had, as it has stopped. Any thread may call it."""

    def _end(self) -> None:
        self._stopped = True
        self._refuse([*self._waiting, *self._take_offered()])

    def _start_machine(self, writes: Iterable[Write], heard: int = 0, past: str | None = None) -> Machine:
        epoch = time.time_ns() // 1000 - micros()
        self._machine = Machine(self._name, _MAX_IN_FLIGHT, random.randint(750, 1250), new_tag, writes, epoch, heard, past)
        self._known_token = None
        self._note_token(self._machine)
        return self._machine

    def _must_wait(self, machine: Machine, put: P) -> bool:
        return self._now - put.since < PUT_WAIT and machine.should_wait(self._now, put.write.key)

    def _call(self, machine: Machine, call: Call, writes: list[Content]) -> None:
        def run() -> None:
            token, reply, reason = self._token.value, None, "the call failed"
            try:
                response = self._courier.send(call, writes)
                reply, reason = reply_of(call, response), response.reason
            finally:
                self._answer(machine, call, reply, reason)
            if response.cause == "UNAUTHENTICATED":
                self._courier.renew(token)
                self._news.put(None)

        try:
            threading.Thread(target=run, name="waybill call", daemon=True).start()
        except RuntimeError as error:  # The system has no thread to spare.
            self._answer(machine, call, None, str(error))

    def _answer(self, machine: Machine, call: Call, reply: Reply | None, reason: str = "") -> None:
        self._news.put(_Answered(machine, call.id, micros(), reply, reason))

    def _trouble_of(self, machine: Machine, out: Output) -> Exception | None:
        if not machine.entries:
            self._silence = None
        elif out.trouble:
            reason = out.trouble.reason
            if out.troubled:
                name = machine.entries[out.troubled].stream.rpartition("/")[0]
                renamed = f' was queued under the name "{name}", and' if out.trouble.cause == "FORBIDDEN" and name != self._name else ""
                reason = f"write {out.troubled}{renamed} waits: {reason}"
            elif self._courier.renewal_failure:
                reason += f"; {self._courier.renewal_failure}"
            return Unavailable(out.trouble.cause, reason)
        elif self._silence and self._now - self._silence[0] > _NETWORK_PATIENCE:
            return Unavailable("UNREACHABLE", self._silence[1])
        return None

    def _run(self) -> None:
        try:
            while not self._stopping:
                self._gather()
                wake_at = self._step()
                if self._waiting and (patience_ends := self._waiting[0].since + PUT_WAIT) > self._now:
                    wake_at = min(wake_at or patience_ends, patience_ends)
                self._take_news(wake_at)
        finally:
            self._end()

    def _gather(self) -> None:
        self._waiting += self._take_offered()
        self._now = max(self._now, micros())
        if self._machine:  # A backup keeps the order only if no id is earlier than a time that a plain call was told.
            self._machine.raise_high(self._clock.highest())

    def _take_news(self, wake_at: int) -> None:
        news = []
        while sys.version_info < (3, 11) and self._news.empty() and micros() < wake_at:  # Its timed waits go by the wall clock.
            time.sleep(0.002)
        with contextlib.suppress(Empty):
            news.append(self._news.get(timeout=max(wake_at - micros(), 0) / 1e6 if wake_at else None))
        news += [self._news.get() for _ in range(self._news.qsize())]
        if not (machine := self._machine):
            return
        self._note_token(machine)
        for answered in news:
            if answered and answered.machine is machine:
                self._now = max(self._now, answered.at)
                reply = answered.reply
                self._silence = None if reply and not reply.refusal else (self._silence[0] if self._silence else self._now, answered.reason)
                machine.answered(self._now, answered.call, reply)

    def _note_token(self, machine: Machine) -> None:
        if (token := self._token.value) != self._known_token:
            self._known_token = token
            machine.token(*times_of(token))

    def _take_offered(self) -> list[P]:
        puts = []
        with contextlib.suppress(Empty):
            for _ in range(self._offered.qsize()):
                puts.append(self._offered.get_nowait())
        return puts
