"""The outbox's file. clients/README.md gives the reasons for its settings."""

import json
import sqlite3
import zlib

from .errors import Damaged

_OPENING = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = DELETE;
PRAGMA synchronous = EXTRA;
PRAGMA fullfsync = ON;
CREATE TABLE IF NOT EXISTS writes (
    number INTEGER PRIMARY KEY AUTOINCREMENT, settled INTEGER NOT NULL, entry TEXT NOT NULL, checksum INTEGER NOT NULL);
CREATE INDEX IF NOT EXISTS by_state ON writes (settled, number);
PRAGMA user_version = 1;
"""


def _checksum(number: int, settled: int, text: str) -> int:
    return zlib.crc32(f"{number} {settled} {text}".encode())


class Queue:
    """Numbered entries. Each change is on disk when it returns. One thread may use it at a time."""

    def __init__(self, path: str):
        self._db = sqlite3.connect(path, timeout=0, isolation_level=None, check_same_thread=False)
        try:
            self._db.executescript(_OPENING)
            if self._db.execute("PRAGMA integrity_check").fetchone() != ("ok",):
                raise Damaged(f"{path} is damaged")
        except BaseException:
            self._db.close()
            raise

    def last(self) -> int:
        return self._db.execute("SELECT coalesce(max(seq), 0) FROM sqlite_sequence").fetchone()[0]

    def count(self) -> int:
        return self._db.execute("SELECT count(*) FROM writes").fetchone()[0]

    def save(self, number: int, entry: dict) -> None:
        text, settled = json.dumps(entry), int("outcome" in entry)
        self._db.execute("REPLACE INTO writes VALUES (?, ?, ?, ?)", (number, settled, text, _checksum(number, settled, text)))

    def select(self, condition: str, *args: int, limit: int = 1) -> list[tuple[int, dict]]:
        query = f"SELECT number, settled, entry, checksum FROM writes WHERE {condition} ORDER BY number LIMIT ?"
        entries = []
        for number, settled, text, checksum in self._db.execute(query, (*args, limit)).fetchall():
            if checksum != _checksum(number, settled, text):
                raise Damaged(f"write {number} in the outbox is damaged")
            entries.append((number, json.loads(text)))
        return entries

    def forget(self, number: int) -> None:
        self._db.execute("DELETE FROM writes WHERE number = ? AND settled = 1", (number,))

    def close(self) -> None:
        self._db.close()
