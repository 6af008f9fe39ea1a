"""sqlite_rules.py RULE: no connection is open in a fork, and only the holder of the write lock touches the journal."""

import contextlib
import os
import sqlite3
import sys

from waybill import Client, Outbox, append

path, connections, appends = os.path.realpath(sys.argv[1] + ".db"), [], []


def is_open(connection):
    with contextlib.suppress(sqlite3.ProgrammingError):
        return connection.total_changes >= 0


def has_a_writer():
    with contextlib.closing(sqlite3.connect(path, timeout=0)) as other, contextlib.suppress(sqlite3.OperationalError):
        return not other.execute("BEGIN IMMEDIATE")
    return True


def watch(event, args):
    if event == "sqlite3.connect/handle":
        connections.append(args[0])
    elif event == "open" and args[0] == path + "-journal":
        appends.append(has_a_writer())


sys.addaudithook(watch)
with Outbox(path, Client("scanner-17", ["http://127.0.0.1:1"])) as outbox:
    outbox.put("queued", [append("history", "x" * 60_000)])
    if sys.argv[1] == "journal":
        assert appends and all(appends), "the journal was lengthened outside SQLite's lock"
    else:
        if os.fork() == 0:
            os._exit(0)
        os.wait()
        assert connections and not any(map(is_open, connections)), "the child got a connection"
        assert outbox.put("queued", [append("history", "after it")]) == 2
