"""Uses an outbox in the midst of its own calls, wherever Python would run a signal's handler."""

import contextlib
import faulthandler
import gc
import itertools
import sys
import threading

from waybill import Client, InDoubt, Outbox, add

ops = [add("cents", 1)]


def open_outbox(path="outbox.db"):
    return Outbox(path, Client("scanner-17", ["http://127.0.0.1:1"]))


def interrupted(call, nth, handler):
    """Returns whether the call had so many moments."""
    moments = itertools.count(1)

    def profile(_, event, __):
        if event in ("call", "c_return") and next(moments) == nth:
            handler()

    gc.disable()  # Python drops what is raised in a collector's callback, so the program would not exit.
    with contextlib.suppress(SystemExit, InDoubt):
        sys.setprofile(profile)
        call()
    sys.setprofile(None)
    gc.enable()
    return next(moments) > nth


def put():
    confirmed.append(outbox.put("queued", ops))


def use():
    for call in (outbox.last, outbox.results, lambda: outbox.forget(1), put, other.last):
        with contextlib.suppress(RuntimeError):
            call()


def stop():
    outbox.close()
    sys.exit()


faulthandler.dump_traceback_later(120, exit=True)
confirmed = []
with open_outbox() as outbox, open_outbox("other.db") as other:
    for nth in itertools.count(1):
        if not interrupted(put, nth, use):
            break
    assert nth > 50
    assert sorted(confirmed) == list(range(1, outbox.last() + 1))

for nth in itertools.count(1):
    with open_outbox() as outbox:
        assert outbox.last() >= max(confirmed), f"at moment {nth - 1}, a put that returned was lost"
        if not interrupted(put, nth, stop):
            break
        for thread in threading.enumerate():
            if thread.name == "waybill close":
                thread.join()
assert nth > 50
