"""The outbox's file. clients/README.md gives the reasons for its settings."""

import contextlib
import json
import os
import secrets
import sqlite3
import threading
import weakref
import zlib
from typing import Any, Iterator, NamedTuple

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
]
# Version 3 has claims, which an older library would not heed.
_VERSION = 3
# A file has this version from its first write with parts until it is empty. 1.3.0 would send such a write out of order.
_PARTS_VERSION = 4
# Java's and TypeScript's files have these tables too, and other rows. Those have no blank after a name.
_OWN_ROW = """SELECT EXISTS (SELECT 1 FROM writes WHERE entry GLOB '*"note": *')"""
# The room that is kept for a small commit's journal, and for each write's result.
_COMMIT_ROOM, _WRITE_ROOM = 32 << 10, 512
# A batch changes about so many bytes at most: the pages of 1,000 rows that lie apart.
_BATCH_ROOM = 4 << 20
_ROWS_AT_ONCE = 500
# A longer row has pages of its own. SQLite would write the new ones before it freed the old.
_LARGE_ROW = 4000
_ONE_ROW = (
    "SELECT number, settled, entry, writes.checksum FROM writes, head, pragma_user_version WHERE number = ? AND head = ? AND user_version >= ?"
)

Statement = tuple[str, list[tuple[int | str, ...]]]
Entry = dict[str, Any]


class Row(NamedTuple):
    number: int
    settled: bool
    text: str

    def values(self, size: int = 0) -> tuple[int | str, ...]:
        """A row never shrinks, as it may need its room again."""
        text = self.text.ljust(size)
        return int(self.settled), text, _checksum(self.number, int(self.settled), text), self.number


class _Head(NamedTuple):
    """One row that each commit changes. If it is not as this process left it, another has the file."""

    last: int
    count: int
    change: str
    owner: str

    def __str__(self) -> str:
        return " ".join(map(str, self))


def _parts(numbers: list[int]) -> Iterator[str]:
    return (",".join(map(str, numbers[at : at + _ROWS_AT_ONCE])) for at in range(0, len(numbers), _ROWS_AT_ONCE))


def _checksum(*parts: object) -> int:
    return zlib.crc32(" ".join(map(str, parts)).encode())


def _entry_of(number: int, settled: int, text: str, checksum: int) -> Entry:
    if checksum != _checksum(number, settled, text):
        raise Damaged(f"write {number} in the outbox is damaged")
    entry: Entry = json.loads(text.rstrip())
    return entry


# SQLite forbids a forked process to use a connection of its parent's, even to close it. So none is open in a fork.
_no_fork = threading.RLock()
_open: "weakref.WeakSet[Queue]" = weakref.WeakSet()


def this_thread_is_in_a_queue() -> bool:
    return _no_fork._is_owned()


def _before_fork() -> None:
    _no_fork.acquire()
    for queue in list(_open):
        queue._disconnect()


def _in_child() -> None:
    global _no_fork
    _no_fork = threading.RLock()
    for queue in list(_open):
        queue._lock.leave_to_parent()
    _open.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before_fork, after_in_parent=lambda: _no_fork.release(), after_in_child=_in_child)


class Queue:
    """Numbered entries. Each change is on disk when it returns. One thread may use it at a time."""

    def __init__(self, path: str):
        if os.fsdecode(path) in ("", ":memory:"):
            raise ValueError("an outbox needs a file")
        self._path = os.path.realpath(os.fsdecode(path))
        self._room, self._connection = files.Room(self._path), contextlib.ExitStack()
        self._connected = False
        # The highest id that the outbox knows a shard to have recorded. Each commit saves it.
        self.heard = 0
        # What the machine remembers of the writes that have ended. Each commit saves that too.
        self.past = ""
        # Which cluster the writes are for, as clusters.py has it. Each commit saves that as well.
        self.cluster = ""
        # The head of a commit that failed, and may have been made all the same.
        self._doubted: _Head | None = None
        # It was made, and the disk may lack it.
        self._unsynced = False
        with _no_fork, self._naming_errors():
            self._lock: files.Lock = files.Lock(self._path)
            _open.add(self)
            try:
                files.make_if_missing(self._path)
                try:
                    self._take_over()
                except sqlite3.OperationalError:
                    self._disconnect()
                    self._room.give(_COMMIT_ROOM)
                    self._take_over()
                self._lengthen_journal(0)
            except BaseException:
                self._release()
                raise

    def last_and_count(self) -> tuple[int, int]:
        with _no_fork, self._checked():
            return self._head.last, self._head.count

    def get(self, numbers: list[int]) -> dict[int, Entry]:
        """Leaves out those that the file lacks."""
        return dict(row for part in _parts(numbers) for row in self._select(f"number IN ({part})", _ROWS_AT_ONCE))

    def one(self, number: int) -> Entry | None:
        """As get. While all is well, a single query checks the head and reads the row, as each query locks the file anew."""
        with _no_fork, self._naming_errors():
            self._connect()
            self._confirm()
            rows = self._db.execute(_ONE_ROW, (number, str(self._head), _VERSION)).fetchall()
        return _entry_of(*rows[0]) if rows else self.get([number]).get(number)

    def settled(self, limit: int) -> list[tuple[int, Entry]]:
        return self._select("settled = 1", limit)

    def unsettled(self) -> Iterator[tuple[int, Entry]]:
        after = 0
        while rows := self._select(f"settled = 0 AND number > {after}", 64):
            yield from rows
            after = rows[-1][0]

    def save(self, changes: list[Row], additions: list[Row], *, has_parts: bool = False) -> None:
        """The additions have the next numbers. A change of a row that has been forgotten is left out."""
        with _no_fork, self._checked():
            query = "SELECT number, length(entry) FROM writes WHERE number IN ({})"
            sizes = dict(row for part in _parts([row.number for row in changes]) for row in self._db.execute(query.format(part)).fetchall())
            values = [row.values(sizes[row.number]) for row in changes if row.number in sizes]
            statements: list[Statement] = [
                ("UPDATE writes SET entry = '' WHERE number = ?", [(number,) for number, size in sizes.items() if size > _LARGE_ROW]),
                ("UPDATE writes SET settled = ?, entry = ?, checksum = ? WHERE number = ?", values),
                ("INSERT INTO writes (settled, entry, checksum, number) VALUES (?, ?, ?, ?)", [row.values() for row in additions]),
            ]
            if has_parts:
                statements.append((f"PRAGMA user_version = {_PARTS_VERSION}", [()]))
            if not additions:
                self._change_with_room(*statements)
                return
            count, kept, size = self._head.count + len(additions), self._room.size(), sum(len(row.text) for row in additions)
            try:
                # Rows that grow split their pages, so they may come to take twice as many.
                self._room.keep(_COMMIT_ROOM + self._used() + 2 * size + _WRITE_ROOM * count, at_most=not self._head.count)
                self._change(*statements, last=additions[-1].number, count=count)
            except InDoubt:
                raise
            except BaseException:
                self._room.cut_to(kept)  # Smaller writes may still fit.
                raise
            self._lengthen_journal(max(len(row.text) for row in additions))

    def take_back(self, count: int) -> None:
        """Undoes the last so many additions. Nobody may have read them."""
        with _no_fork, self._checked():
            last = self._head.last - count
            self._change_with_room(("DELETE FROM writes WHERE number > ?", [(last,)]), last=last, count=self._head.count - count)

    def forget(self, numbers: list[int]) -> None:
        with _no_fork, self._checked():
            query = "SELECT number FROM writes WHERE settled = 1 AND number IN ({})"
            if found := list({row for part in _parts(numbers) for row in self._db.execute(query.format(part)).fetchall()}):
                self._change_with_room(("DELETE FROM writes WHERE number = ?", found), count=self._head.count - len(found))

    def close(self) -> None:
        with _no_fork:
            with contextlib.suppress(sqlite3.Error, InDoubt, Locked, Damaged, OutboxFull), self._checked():  # Then it is free once this process ends.
                self._change_with_room(owner="-")
            self._release()

    def _select(self, condition: str, limit: int) -> list[tuple[int, Entry]]:
        with _no_fork, self._checked():
            rows = self._db.execute(f"SELECT number, settled, entry, checksum FROM writes WHERE {condition} ORDER BY number LIMIT ?", (limit,)).fetchall()
        return [(row[0], _entry_of(*row)) for row in rows]

    def _used(self) -> int:
        [(used,)] = self._db.execute("SELECT (page_count - freelist_count) * page_size FROM pragma_page_count, pragma_freelist_count, pragma_page_size")
        return int(used)

    def _lengthen_journal(self, largest_row: int) -> None:
        """Keeps room in it for a batch. If this fails, the room must do."""
        with contextlib.suppress(OSError, sqlite3.Error):
            if self._room.journal_lacks(size := _COMMIT_ROOM + min(self._used(), _BATCH_ROOM + largest_row)):
                try:
                    self._db.execute("BEGIN IMMEDIATE")  # Only the holder of this lock may write to the journal.
                    self._room.lengthen_journal(size + _COMMIT_ROOM)
                finally:
                    self._roll_back()

    def _connect(self) -> None:
        if not self._connected and self in _open:
            self._connection.close()
            self._db = files.connect(self._path, timeout=2, create=False)  # A backup may be reading it.
            self._connection.callback(self._db.close)
            self._db.executescript(_SETTINGS)
            self._connected = True

    def _disconnect(self) -> None:
        self._connected = False
        self._connection.close()

    def _release(self) -> None:
        _open.discard(self)
        self._disconnect()
        self._lock.release()

    @contextlib.contextmanager
    def _checked(self) -> Iterator[None]:
        """The caller takes the lock itself: a handler that raised could leave one held that was taken here."""
        with self._naming_errors():
            self._connect()
            self._confirm()
            self._check_head()
            yield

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
        self._connect()
        self._db.execute("BEGIN IMMEDIATE")
        version = self._value("PRAGMA user_version")
        if version not in (0, 1, 2, _VERSION, _PARTS_VERSION) or self._value("PRAGMA integrity_check") != "ok":
            raise Damaged(f"{self._path} is damaged, or is from a later release")
        for statement in _TABLES if version == 0 else []:
            self._db.execute(statement)
        count, highest = self._db.execute("SELECT count(*), coalesce(max(number), 0) FROM writes").fetchone()
        if count and not self._value(_OWN_ROW):
            raise Damaged(f"{self._path} is damaged, or is from another language's library")
        if version in (2, _VERSION, _PARTS_VERSION):
            text, checksum = self._db.execute("SELECT head, checksum FROM head").fetchone() or ("", -1)
            if checksum != _checksum(text) or int(text.split()[1]) != count:
                raise Damaged(f"{self._path} is damaged")
            last, _, change, owner = text.split()
            word, _, heard = change.partition("@")
            self.heard, self.past = int(heard or 0), word.partition("!")[2]
            self.cluster = word.partition("!")[0].partition("=")[2]
            if files.runs_elsewhere(owner):
                raise Locked(f"process {owner.partition(':')[0]} has {self._path} open")
        else:
            last = max(highest, self._value("SELECT coalesce(max(seq), 0) FROM sqlite_sequence"))
            for statement in _ADD_HEAD:
                self._db.execute(statement)
        self._db.execute(f"PRAGMA user_version = {_PARTS_VERSION if version == _PARTS_VERSION else _VERSION}")
        self._head = _Head(int(last), count, self._new_change(), files.process())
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
        head = self._head._replace(change=self._new_change(), **changes)  # type: ignore[arg-type]  # Each change has its field's type.
        try:
            self._db.execute("BEGIN IMMEDIATE")
            self._check_head()
            for statement in statements:
                self._db.executemany(*statement)
            self._doubted = head
            self._commit(head)
            self._head, self._doubted = head, None
        finally:
            self._roll_back()

    def _new_change(self) -> str:
        """The cluster, the past and the time are part of the head's random word, where older libraries pass them over."""
        return f"{secrets.token_hex(8)}={self.cluster}!{self.past}@{self.heard}"

    def _commit(self, head: _Head) -> None:
        if not head.count:
            self._db.execute(f"PRAGMA user_version = {_VERSION}")
        self._db.execute("UPDATE head SET head = ?, checksum = ?", (str(head), _checksum(head)))
        self._db.execute("COMMIT")

    def _roll_back(self) -> None:
        if self._db.in_transaction:
            self._db.execute("ROLLBACK")

    def _check_head(self) -> None:
        if self._value("SELECT head FROM head, pragma_user_version WHERE user_version >= ?", _VERSION) != str(self._head):
            raise Locked(f"another process has taken {self._path}, or it has been replaced")

    def _value(self, query: str, *args: int) -> int | str | None:
        rows = self._db.execute(query, args).fetchall()
        return rows[0][0] if rows else None
