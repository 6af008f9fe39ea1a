"""Raises in a put wherever Python would run a signal's handler: as a function begins, and after a call to one in C."""

import faulthandler
import itertools
import signal
import socket
import sqlite3
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from waybill import Client, InDoubt, Outbox, OutboxFull, add
from waybill.keeper import Keeper


def put(outbox, nth):
    """Returns what the put raised, if it had so many such moments."""
    moments = itertools.count(1)

    def profile(_, event, function):
        if event in ("call", "c_return") and next(moments) == nth:
            raise KeyboardInterrupt(getattr(function, "__name__", ""))

    try:
        sys.setprofile(profile)
        outbox.put("queued", ops)
        sys.setprofile(None)
    except (KeyboardInterrupt, InDoubt) as error:
        return error
    except OutboxFull:
        sys.setprofile(None)
    return None


faulthandler.dump_traceback_later(300, exit=True)
connect, ops = lambda: Client("scanner-17", ["http://127.0.0.1:1"]), [add("cents", 1)]
with Outbox("outbox.db", connect()) as outbox, ThreadPoolExecutor(1) as other_thread:
    last = outbox.put("queued", ops)
    for nth in itertools.count(1):
        if not (raised := put(outbox, nth)):
            break
        assert isinstance(raised, KeyboardInterrupt) or raised.__cause__.args == ("__exit__",), "Ctrl-C must end the program until the put has ended"
        assert isinstance(raised, InDoubt) or outbox.last() == last, f"at moment {nth}, a put that raised has queued its write"
        last = other_thread.submit(outbox.put, "queued", ops).result()  # No lock or turn is left held.
    assert nth > 20
    last = outbox.last()
with Outbox("outbox.db", connect()) as outbox:
    assert outbox.last() == last

# Nor is one left by a put that is interrupted while it fails.
with Outbox("outbox.db", connect(), max_writes=1) as outbox, ThreadPoolExecutor(1) as other_thread:
    for nth in itertools.count(1):
        if not put(outbox, nth):
            break
        assert isinstance(other_thread.submit(outbox.put, "queued", ops).exception(), OutboxFull)
    assert nth > 10


def on_the_outboxs_thread(frame, event, function):
    """Sends Ctrl-C as the nth call to SQLite returns, in a step that has both puts."""
    while frame and frame.f_code is not Keeper._commit.__code__:
        frame = frame.f_back
    in_sqlite = event == "c_return" and isinstance(getattr(function, "__self__", None), sqlite3.Connection)
    if in_sqlite and frame and len(frame.f_locals["puts"]) == 2 and next(calls) == nth:
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
        time.sleep(0.1)


# A put spends its time in SQLite, which runs on the outbox's thread. There Ctrl-C must end the program, queue nothing, and spare other puts.
signal.signal(signal.SIGINT, signal.default_int_handler)  # A program that a shell starts in the background ignores it.
with socket.create_server(("127.0.0.1", 0)) as node, ThreadPoolExecutor(1) as other_thread:
    other_thread.submit(int).result()
    for nth in itertools.count(1):
        calls = itertools.count(1)
        threading.setprofile(on_the_outboxs_thread)
        with Outbox(f"busy-{nth}.db", Client("scanner-17", [f"http://127.0.0.1:{node.getsockname()[1]}"])) as outbox:
            beside = other_thread.submit(outbox.put, "beside", ops)  # Both wait for a greeting that has no answer, and share a commit.
            try:
                outbox.put("queued", ops)
                break
            except KeyboardInterrupt:
                assert beside.result() == outbox.last() == 1, f"after call {nth} to SQLite, a put that raised has queued its write"
    assert nth > 8
