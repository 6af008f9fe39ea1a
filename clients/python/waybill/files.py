"""What lies around the outbox's file: its lock, its spare room, and the process that has it."""

import contextlib
import os
import sqlite3
from pathlib import Path

from .errors import Damaged, Locked, OutboxFull

_SMALLEST_DATABASE = 512
_ROOM_STEP = 4 << 10


def connect(path: str, timeout: float = 0) -> sqlite3.Connection:
    return sqlite3.connect(path, timeout=timeout, isolation_level=None, check_same_thread=False)


def lock(path: str) -> sqlite3.Connection:
    """SQLite's lock is one that every system has. It is on a file of its own, as a process loses it by reading that file."""
    held = connect(path + "-lock")
    try:
        held.executescript("PRAGMA journal_mode = MEMORY; BEGIN EXCLUSIVE")
    except sqlite3.Error as error:
        held.close()
        raise Locked(f"{path} can't be locked: {error}") from error
    return held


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

    def lengthen_journal(self, size: int) -> None:
        """SQLite keeps its journal, and ignores what lies behind the last commit's part. If this fails, the room must do."""
        with contextlib.suppress(OSError):
            if 0 < (length := os.path.getsize(self._journal)) < size:
                with open(self._journal, "ab") as file:
                    file.write(os.urandom(size - length + _ROOM_STEP))

    def give(self, size: int) -> None:
        """Frees so much and a quarter of the rest. All at once might go to another program."""
        self.cut_to(max(self.size() - size, 0) * 3 // 4)
