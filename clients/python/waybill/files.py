"""What lies around the outbox's file: its lock, its spare room, and the process that has it."""

import contextlib
import os
import sqlite3
import sys
from pathlib import Path

from .errors import Damaged, Locked, OutboxFull

if sys.platform == "win32":
    import msvcrt
else:
    import fcntl

_SMALLEST_DATABASE = 512
_ROOM_STEP = 4 << 10


def connect(path: str, timeout: float = 0, *, create: bool = True) -> sqlite3.Connection:
    uri = Path(path).as_uri() + ("" if create else "?mode=rw")
    return sqlite3.connect(uri, uri=True, timeout=timeout, isolation_level=None, check_same_thread=False)


class Lock:
    """It is on a file of its own, as SQLite loses its locks when the process closes that file elsewhere."""

    def __init__(self, path: str) -> None:
        try:
            with contextlib.ExitStack() as opened:
                self._file = opened.enter_context(open(path + "-lock", "ab", buffering=0))
                if sys.platform == "win32":
                    msvcrt.locking(self._file.fileno(), msvcrt.LK_NBLCK, 1)
                else:
                    fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                opened.pop_all()
        except (BlockingIOError, PermissionError) as error:
            raise Locked(f"{path} can't be locked: {error}") from error

    def release(self) -> None:
        if sys.platform != "win32" and not self._file.closed:
            fcntl.flock(self._file, fcntl.LOCK_UN)  # A child that has just been forked may still have the file open.
        self._file.close()

    def leave_to_parent(self) -> None:
        self._file.close()


def make_if_missing(path: str) -> None:
    """SQLite takes an empty file for a new one. So a new one is made whole, and an empty one is damage."""
    if not os.path.exists(path):
        for stale in ("-new", "-new-journal", "-journal"):
            Path(path + stale).unlink(missing_ok=True)
        with contextlib.closing(connect(path + "-new")) as new:
            new.executescript("PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON; PRAGMA user_version = 0")
        os.rename(path + "-new", path)
    if os.path.getsize(path) < _SMALLEST_DATABASE:
        raise Damaged(f"{path} is damaged: it has been emptied")


def process(pid: str = "self") -> str:
    """Names a running process as no other ever is. It is "-" if that has ended, or if this is not Linux."""
    try:
        stat, boot = Path(f"/proc/{pid}/stat").read_text("latin-1"), Path("/proc/sys/kernel/random/boot_id").read_text()
    except OSError:
        return "-"
    fields = stat.rpartition(")")[2].split()
    state, started = fields[0], fields[19]
    return "-" if state in "ZX" else f"{stat.split()[0]}:{started}:{boot.strip()}"


def runs_elsewhere(owner: str) -> bool:
    return owner not in ("-", process()) and owner == process(owner.partition(":")[0])


class Room:
    """A file of nothing, which keeps the room on the disk that sending will need."""

    def __init__(self, path: str):
        self._path, self._journal = path + "-room", path + "-journal"

    def size(self) -> int:
        return os.path.getsize(self._path) if os.path.exists(self._path) else 0

    def cut_to(self, size: int) -> None:
        with contextlib.suppress(OSError):
            if self.size() > size:
                os.truncate(self._path, size)

    def keep(self, size: int, *, at_most: bool = False) -> None:
        if at_most and self.size() > size + 2 * _ROOM_STEP:
            self.cut_to(size)
        try:
            with open(self._path, "ab") as file:
                while file.tell() < size:
                    file.write(os.urandom(_ROOM_STEP))  # Zeros may take no room.
        except OSError as error:
            raise OutboxFull(f"the disk lacks the room to send another write: {error}") from error

    def journal_lacks(self, size: int) -> bool:
        return os.path.getsize(self._journal) < size

    def lengthen_journal(self, size: int) -> None:
        """SQLite keeps its journal, and ignores what lies behind the last commit's part."""
        if 0 < (length := os.path.getsize(self._journal)) < size:
            with open(self._journal, "ab") as file:
                file.write(os.urandom(size - length))

    def give(self, size: int) -> None:
        """Frees so much and a quarter of the rest. All at once might go to another program."""
        self.cut_to(max(self.size() - size, 0) * 3 // 4)
