"""Raises in a put wherever Python would run a signal's handler: as a function begins, and after a call to one in C."""

import faulthandler
import itertools
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor

from waybill import Client, InDoubt, Outbox, OutboxFull, add


def put(outbox, nth):
    """Returns what the put raised, if it had so many such moments, and whether that came out of SQLite."""
    moments, in_sqlite = itertools.count(1), False

    def profile(_, event, function):
        nonlocal in_sqlite
        if event in ("call", "c_return") and next(moments) == nth:
            in_sqlite = isinstance(getattr(function, "__self__", None), sqlite3.Connection)
            raise KeyboardInterrupt

    try:
        sys.setprofile(profile)
        outbox.put("queued", ops)
        sys.setprofile(None)
    except (KeyboardInterrupt, InDoubt) as error:
        return error, in_sqlite
    except OutboxFull:
        sys.setprofile(None)
    return None, False


faulthandler.dump_traceback_later(300, exit=True)
connect, ops = lambda: Client("scanner-17", ["http://127.0.0.1:1"]), [add("cents", 1)]
with Outbox("outbox.db", connect()) as outbox, ThreadPoolExecutor(1) as other_thread:
    last = outbox.put("queued", ops)
    for nth in itertools.count(1):
        raised, in_sqlite = put(outbox, nth)
        if not raised:
            break
        assert not in_sqlite or isinstance(raised, KeyboardInterrupt), "Ctrl-C must still end the program"
        assert isinstance(raised, InDoubt) or outbox.last() == last, f"at moment {nth}, a put that raised has queued its write"
        last = other_thread.submit(outbox.put, "queued", ops).result()  # No lock or turn is left held.
    assert nth > 50
    last = outbox.last()
with Outbox("outbox.db", connect()) as outbox:
    assert outbox.last() == last

# Nor is one left by a put that is interrupted while it fails.
with Outbox("outbox.db", connect(), max_writes=1) as outbox, ThreadPoolExecutor(1) as other_thread:
    for nth in itertools.count(1):
        if not put(outbox, nth)[0]:
            break
        assert isinstance(other_thread.submit(outbox.put, "queued", ops).exception(), OutboxFull)
    assert nth > 10
