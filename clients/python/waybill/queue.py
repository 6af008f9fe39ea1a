"""The outbox's file. clients/README.md gives the reasons for its settings."""

import contextlib
import json
import os
import secrets
import sqlite3
import threading
import weakref
import zlib
from typing import Iterator, NamedTuple

from . import files
from .errors import Damaged, InDoubt, Locked, OutboxFull

# Setting the journal's mode rolls back what a kill left. Only under an exclusive lock does that keep the journal, and so its room.
_SETTINGS = (
    "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = PERSIST; PRAGMA locking_mode = NORMAL; "
    "PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON"
)
_TABLES = [
    "CREATE TABLE IF NOT EXISTS writes ("
    "number INTEGER PRIMARY KEY AUTOINCREMENT, settled INTEGER NOT NULL, entry TEXT NOT NULL, checksum INTEGER NOT NULL)",
    "CREATE INDEX IF NOT EXISTS by_state ON writes (settled, number)",
]
_ADD_HEAD = [
    "CREATE TABLE IF NOT EXISTS head (head TEXT NOT NULL, checksum INTEGER NOT NULL)",
    "DELETE FROM head",
    "INSERT INTO head VALUES ('', 0)",
    "PRAGMA user_version = 2",
]
# The room that is kept for a commit's journal, for each write's id and result, and for each operation's part of that.
_COMMIT_ROOM, _WRITE_ROOM, _OP_ROOM = 32 << 10, 512, 32
# A longer row has pages of its own. SQLite would write the new ones before it freed the old.
_LARGE_ROW = 4000

Statement = tuple[str, tuple]


class _Head(NamedTuple):
    """One row that each commit changes. If it is not as this process left it, another has the file."""

    last: int
    count: int
    change: str
    owner: str

    def __str__(self) -> str:
        return " ".join(map(str, self))


def _checksum(*parts: object) -> int:
    return zlib.crc32(" ".join(map(str, parts)).encode())


# A forked process must close its copies of the connections, and would roll back a commit that was under way.
_no_fork = threading.RLock()
_open: "weakref.WeakSet[Queue]" = weakref.WeakSet()


def this_thread_is_in_a_queue() -> bool:
    return _no_fork._is_owned()


def _after_fork() -> None:
    global _no_fork
    _no_fork = threading.RLock()
    for queue in list(_open):
        queue._disconnect()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=lambda: _no_fork.acquire(), after_in_parent=lambda: _no_fork.release(), after_in_child=_after_fork)


class Queue:
    """Numbered entries. Each change is on disk when it returns. One thread may use it at a time."""

    def __init__(self, path: str):
        if os.fsdecode(path) in ("", ":memory:"):
            raise ValueError("an outbox needs a file")
        self._path = os.path.realpath(os.fsdecode(path))
        self._room, self._connections = files.Room(self._path), contextlib.ExitStack()
        # The head of a commit that failed, and may have been made all the same.
        self._doubted: _Head | None = None
        # It was made, and the disk may lack it.
        self._unsynced = False
        with _no_fork, self._naming_errors():
            try:
                self._connections.callback(files.lock(self._path).close)
                files.make_if_missing(self._path)
                self._db = files.connect(self._path, timeout=2)  # A backup may be reading it.
                self._connections.callback(self._db.close)
                try:
                    self._take_over()
                except sqlite3.OperationalError:
                    self._roll_back()
                    self._room.give(_COMMIT_ROOM)
                    self._take_over()
            except BaseException:
                self._disconnect()
                raise
            _open.add(self)

    def last(self) -> int:
        with _no_fork, self._naming_errors():
            self._confirm()
            self._check_head()
            return self._head.last

    def next_number(self) -> int:
        with _no_fork, self._naming_errors():
            try:
                self._confirm()
            except InDoubt as error:  # That is of an earlier change.
                raise OSError(f"the outbox's disk has failed: {error.__cause__}") from error
            return self._head.last + 1

    def add(self, number: int, entry: dict, most: int) -> None:
        # Blanks keep the room for its id and result inside the file, where no other program can take it.
        text = json.dumps(entry) + " " * (_WRITE_ROOM + 2 * len(json.dumps(entry["write"]["key"])) + _OP_ROOM * len(entry["write"]["ops"]))
        with _no_fork, self._naming_errors():
            count = self._head.count + 1
            if count > most:
                raise OutboxFull(f"the outbox holds {most} writes")
            # Rows that grow split their pages, so they may come to take twice as many.
            used = (self._value("PRAGMA page_count") - self._value("PRAGMA freelist_count")) * self._value("PRAGMA page_size")
            kept, row = self._room.size(), (number, text, _checksum(number, 0, text))
            try:
                self._room.keep(_COMMIT_ROOM + used + 2 * len(text) + _WRITE_ROOM * count, at_most=count == 1)
                self._change(("INSERT INTO writes VALUES (?, 0, ?, ?)", row), last=number, count=count)
            except InDoubt:
                raise
            except BaseException:
                self._room.cut_to(kept)  # Smaller writes may still fit.
                raise
            self._room.lengthen_journal(2 * _COMMIT_ROOM + len(text))

    def take_back(self, number: int) -> None:
        """Undoes an add that has raised, if it was made all the same. Nobody may have read it."""
        with _no_fork, self._naming_errors():
            self._confirm()
            if self._head.last == number:
                self._change_with_room(("DELETE FROM writes WHERE number = ?", (number,)), last=number - 1, count=self._head.count - 1)

    def update(self, number: int, entry: dict) -> None:
        with _no_fork, self._naming_errors():
            size = self._value("SELECT length(entry) FROM writes WHERE number = ?", number) or 0
            text, settled = json.dumps(entry).ljust(size), int("outcome" in entry)
            row = (settled, text, _checksum(number, settled, text), number)
            empty = [("UPDATE writes SET entry = '' WHERE number = ?", (number,))] if size > _LARGE_ROW else []
            self._change_with_room(*empty, ("UPDATE writes SET settled = ?, entry = ?, checksum = ? WHERE number = ?", row))

    def select(self, condition: str, *args: int, limit: int = 1) -> list[tuple[int, dict]]:
        query = f"SELECT number, settled, entry, checksum FROM writes WHERE {condition} ORDER BY number LIMIT ?"
        with _no_fork, self._naming_errors():
            self._confirm()
            self._check_head()
            rows = self._db.execute(query, (*args, limit)).fetchall()
        for number, settled, text, checksum in rows:
            if checksum != _checksum(number, settled, text):
                raise Damaged(f"write {number} in the outbox is damaged")
        return [(number, json.loads(text)) for number, _, text, _ in rows]

    def forget(self, number: int) -> None:
        with _no_fork, self._naming_errors():
            self._confirm()
            if self._value("SELECT count(*) FROM writes WHERE number = ? AND settled = 1", number):
                self._change_with_room(("DELETE FROM writes WHERE number = ?", (number,)), count=self._head.count - 1)

    def close(self) -> None:
        with _no_fork:
            with contextlib.suppress(sqlite3.Error, InDoubt, Locked):  # Then it is free once this process ends.
                self._change_with_room(owner="-")
            self._disconnect()

    def _disconnect(self) -> None:
        _open.discard(self)
        self._connections.close()

    @contextlib.contextmanager
    def _naming_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.DatabaseError as error:
            if type(error) is sqlite3.DatabaseError:  # Python's class for a corrupt file.
                raise Damaged(f"{self._path} is damaged: {error}") from error
            if "disk is full" in str(error):
                raise OutboxFull(str(error)) from error
            raise

    def _take_over(self) -> None:
        """Checks the file, and commits. A killed program can leave a commit that only the kernel holds."""
        self._db.executescript(_SETTINGS)
        self._db.execute("BEGIN IMMEDIATE")
        version = self._value("PRAGMA user_version")
        if version not in (0, 1, 2) or self._value("PRAGMA integrity_check") != "ok":
            raise Damaged(f"{self._path} is damaged, or is from a later release")
        for statement in _TABLES if version == 0 else []:
            self._db.execute(statement)
        count, highest = self._db.execute("SELECT count(*), coalesce(max(number), 0) FROM writes").fetchone()
        if version == 2:
            text, checksum = self._db.execute("SELECT head, checksum FROM head").fetchone() or ("", -1)
            if checksum != _checksum(text) or int(text.split()[1]) != count:
                raise Damaged(f"{self._path} is damaged")
            last, _, _, owner = text.split()
            if files.runs_elsewhere(owner):
                raise Locked(f"process {owner.partition(':')[0]} has {self._path} open")
        else:
            last = max(highest, self._value("SELECT coalesce(max(seq), 0) FROM sqlite_sequence"))
            for statement in _ADD_HEAD:
                self._db.execute(statement)
        self._head = _Head(int(last), count, secrets.token_hex(8), files.process())
        self._commit(self._head)

    def _confirm(self) -> None:
        """Nothing is read from a commit that failed, until a later one has put it on disk."""
        try:
            if self._doubted:
                self._roll_back()  # A signal's handler may have ended the first try.
            if self._doubted and self._value("SELECT head FROM head") == str(self._doubted):
                self._head, self._unsynced = self._doubted, True
            self._doubted = None
            if self._unsynced:
                self._try_change()
                self._unsynced = False
        except (sqlite3.Error, Locked) as error:
            raise InDoubt(f"the outbox's disk failed in a commit: {error}") from error

    def _change_with_room(self, *statements: Statement, **head: int | str) -> None:
        try:
            self._change(*statements, **head)
        except sqlite3.OperationalError:
            self._room.give(_COMMIT_ROOM)
            self._change(*statements, **head)

    def _change(self, *statements: Statement, **head: int | str) -> None:
        """Raises InDoubt, or else an error means that nothing has changed."""
        self._confirm()
        before = self._head
        try:
            self._try_change(*statements, **head)
        except sqlite3.Error:
            self._confirm()
            if self._head == before:
                raise

    def _try_change(self, *statements: Statement, **changes: int | str) -> None:
        head = self._head._replace(change=secrets.token_hex(8), **changes)
        try:
            self._db.execute("BEGIN IMMEDIATE")
            self._check_head()
            for statement in statements:
                self._db.execute(*statement)
            self._doubted = head
            self._commit(head)
            self._head, self._doubted = head, None
        finally:
            self._roll_back()

    def _commit(self, head: _Head) -> None:
        self._db.execute("UPDATE head SET head = ?, checksum = ?", (str(head), _checksum(head)))
        self._db.execute("COMMIT")

    def _roll_back(self) -> None:
        if self._db.in_transaction:
            self._db.execute("ROLLBACK")

    def _check_head(self) -> None:
        if self._value("SELECT head FROM head") != str(self._head) or self._value("PRAGMA user_version") != 2:
            raise Locked(f"another process has taken {self._path}, or it has been replaced")

    def _value(self, query: str, *args: int) -> int | str | None:
        rows = self._db.execute(query, args).fetchall()
        return rows[0][0] if rows else None
