"""The outbox's dispatcher. Each of the machine's steps is one commit, which all the puts that have gathered share."""

import threading

from . import rows
from .dispatcher import Dispatcher, Put
from .errors import InDoubt, OutboxFull
from .machine import Machine, Output
from .monitor import Monitor
from .ops import Content
from .queue import Queue, Row
from .transport import Transport

# After a commit has failed, the next try waits for so many microseconds, unless there is news.
_FIRST_PAUSE, _MAX_PAUSE = 100_000, 30_000_000


class FilePut(Put):
    def __init__(self, write: Content, note: str) -> None:
        super().__init__(write)
        self.note = note
        # It is set for as long as the write may be in the file.
        self.number = 0
        self.error: Exception | None = None
        # Its caller was interrupted. Unless it has ended, it will not be queued.
        self.withdrawn = False
        # It shares no commit, as one that it shared had no room.
        self.alone = False
        # Only there do signals' handlers run.
        self._on_main_thread = threading.current_thread() is threading.main_thread()
        # The caller holds `calling` while it waits for `pending`, and sets `heard` if it gets that undisturbed.
        self.calling, self.pending = threading.Lock(), threading.Lock()
        self._ended = self.heard = False
        self.pending.acquire()

    def end(self, error: Exception | None) -> None:
        if not self._ended:
            self._ended, self.error = True, error
            self.pending.release()

    def hand_over(self) -> bool:
        """Returns whether its caller keeps it. One that may yet be interrupted is woken first, as that can take milliseconds."""
        if self._on_main_thread:
            self.end(None)
            with self.calling:
                self.withdrawn = not self.heard
        return not self._on_main_thread or self.heard


class Keeper(Dispatcher[FilePut]):
    def __init__(self, name: str, transport: Transport, queue: Queue, changed: Monitor, max_writes: int) -> None:
        """The monitor guards the queue, and the numbers of puts."""
        super().__init__(name, transport)
        self._queue, self._changed, self._max_writes = queue, changed, max_writes
        self._pause, self._transport = 0, transport
        transport.recall_cluster(queue.cluster)
        # The writes that have ids, with their notes. The others are read from the file when they are needed.
        self._at_hand: dict[int, tuple[Content, str]] = {}
        self.thread.start()

    def is_sending(self, number: int) -> bool:
        """If so, the file is sound, and has no result for it. The caller holds the monitor."""
        return not self._pause and self._machine is not None and number in self._machine.entries

    def _refuse(self, puts: list[FilePut]) -> None:
        for put in puts:
            put.end(ValueError("the outbox is closed"))

    def _step(self) -> int:
        with self._changed:
            if self._changed.closed:
                return 0
            self._changed.notify_all()
            if not self._machine:
                self._at_hand.clear()
            try:
                machine = self._machine or self._start_machine(
                    (rows.state_in(*row) for row in self._queue.unsettled()), self._queue.heard, self._queue.past
                )
                puts = self._take_puts(machine)
            except Exception as error:
                while self._waiting:  # A doubt is of an earlier change.
                    self._waiting.popleft().end(OSError(f"the outbox's disk has failed: {error.__cause__}") if isinstance(error, InDoubt) else error)
                self._machine = None
                return self._fail(error)
            out = machine.step(self._now)
            self._queue.heard, self._queue.past = machine.last_heard(), machine.last_past()
            self._queue.cluster = self._transport.cluster_to_remember()
            try:
                kept = self._commit(out, puts)
            except Exception as error:
                return self._undo(machine, puts, error)
            if not kept:
                return self._put_back(machine, puts)
            for put in puts:
                put.end(None)
            try:
                writes = self._fetch([item.number for call in out.calls for item in call.items])
            except Exception as error:
                self._machine = None
                return self._fail(error)
        for call in out.calls:
            self._call(machine, call, [writes[item.number][0] for item in call.items])
        self.trouble, self._pause = self._trouble_of(machine, out), 0
        return self._now if puts and self._waiting else out.wake_at

    def _take_puts(self, machine: Machine) -> list[FilePut]:
        puts: list[FilePut] = []
        last, count = self._queue.last_and_count() if self._waiting else (0, 0)
        if self._waiting:  # That read let other threads run, above all those that the last commit woke.
            self._gather()
        while self._waiting and not (puts and (puts[0].alone or self._waiting[0].alone)):
            put = self._waiting[0]
            if count + len(puts) >= self._max_writes:
                put.end(OutboxFull(f"the outbox holds {self._max_writes} writes"))
            elif not put.withdrawn:
                if self._must_wait(machine, put):
                    break
                puts.append(put)
                put.number = last + len(puts)
                machine.put(self._now, put.number, put.write.key, put.write.part_keys, put.write.size)
            self._waiting.popleft()
        return puts

    def _commit(self, out: Output, puts: list[FilePut]) -> bool:
        """Returns False if the puts were taken back. A signal mostly comes in the commit's syncs, and its put must queue nothing."""
        older = out.saves[: len(out.saves) - len(puts)]
        found = self._fetch([save.number for save in older])
        changes = [Row(save.number, bool(save.result), rows.text_of(*found[save.number], save)) for save in older if save.number in found]
        additions = [Row(put.number, False, rows.new_text(put.write, put.note, save)) for put, save in zip(puts, out.saves[len(older) :])]
        if changes or additions:
            self._queue.save(changes, additions, has_parts=any(put.write.part_keys for put in puts))
        if not any(put.withdrawn for put in puts) and all(put.hand_over() for put in puts):
            found |= {put.number: (put.write, put.note) for put in puts}
            for save in out.saves:
                if save.has_id() and not save.result:
                    self._at_hand[save.number] = found[save.number]
                else:
                    self._at_hand.pop(save.number, None)
            return True
        try:
            self._queue.take_back(len(puts))
        except Exception as error:
            raise InDoubt(f"a put was interrupted, and could not be taken back: {error}") from error
        return False

    def _fetch(self, numbers: list[int]) -> dict[int, tuple[Content, str]]:
        read = self._queue.get([number for number in numbers if number not in self._at_hand])
        found = {number: (rows.content_in(row), row["note"]) for number, row in read.items()}
        return found | {number: self._at_hand[number] for number in numbers if number in self._at_hand}

    def _undo(self, machine: Machine, puts: list[FilePut], error: Exception) -> int:
        if isinstance(error, OutboxFull) and len(puts) > 1:  # The smaller ones may fit.
            for put in puts:
                put.alone = True
            return self._put_back(machine, puts)
        in_doubt = isinstance(error, InDoubt)
        for put in puts:
            put.number = put.number if in_doubt else 0
            put.end(error)
        if in_doubt:
            self._machine = None  # The next starts from what the file turns out to have.
        else:
            machine.unsaved()
        return self._now if puts else self._fail(error)

    def _put_back(self, machine: Machine, puts: list[FilePut]) -> int:
        for put in reversed(puts):
            put.number = 0
            self._waiting.appendleft(put)
        machine.unsaved()
        return self._now

    def _fail(self, error: Exception) -> int:
        self.trouble, self._pause = error, min(max(2 * self._pause, _FIRST_PAUSE), _MAX_PAUSE)
        return self._now + self._pause
