"""Raises in a put, as a signal's handler does, after each call that it makes to SQLite and as it lets go of the outbox."""

import itertools
import sqlite3
import sys

from waybill import Client, InDoubt, Outbox, add


def put_with_interrupt(outbox, is_moment, nth):
    """Returns what the put raised, or None if it had fewer such moments."""
    moments = itertools.count(1)

    def profile(frame, event, function):
        if is_moment(frame, event, function) and next(moments) == nth:
            raise KeyboardInterrupt

    before, raised = outbox.last(), None
    sys.setprofile(profile)
    try:
        outbox.put("queued", [add("cents", 1)])
    except (KeyboardInterrupt, InDoubt) as error:
        raised = error
    sys.setprofile(None)
    if not isinstance(raised, InDoubt):
        assert outbox.last() == before + (raised is None), f"moment {nth}: put raised {raised!r}, and last is {outbox.last()} after {before}"
    return raised


def after_sqlite(_, event, function):
    return event == "c_return" and isinstance(function.__self__, sqlite3.Connection)


def after_a_with(frame, event, _):
    return event == "return" and frame.f_code.co_name == "__exit__"


connect = lambda: Client("scanner-17", ["http://127.0.0.1:1"])
with Outbox("outbox.db", connect()) as outbox:
    for nth in itertools.count(1):
        if not (raised := put_with_interrupt(outbox, after_sqlite, nth)):
            break
        assert isinstance(raised, KeyboardInterrupt), "Ctrl-C must still end the program"
    assert nth > 3 and outbox.last() == 1
    for nth in itertools.count(1):
        if not put_with_interrupt(outbox, after_a_with, nth):
            break
    last = outbox.last()
with Outbox("outbox.db", connect()) as outbox:
    assert outbox.last() == last
