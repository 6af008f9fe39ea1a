"""Uses an outbox in the midst of its own calls, wherever Python would run a signal's handler."""

import contextlib
import faulthandler
import gc
import http.server
import itertools
import sys
import threading

from waybill import Client, InDoubt, Outbox, Unavailable, add

ops = [add("cents", 1)]


def open_outbox(path="outbox.db"):
    return Outbox(path, Client("scanner-17", ["http://127.0.0.1:1"]))


def interrupted(call, nth, handler, only=""):
    """Returns whether the call had so many moments, in the files whose names end so."""
    moments = itertools.count(1)

    def profile(frame, event, _):
        if event in ("call", "c_return") and frame.f_code.co_filename.endswith(only) and next(moments) == nth:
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


class Node(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.send_response_only(503)
        self.send_header("Content-Length", "0")
        self.end_headers()


def read():
    with contextlib.suppress(Unavailable):
        client.get("parcel", timeout=0.02)


# A handler that closes the outbox, and returns, in the midst of a call to its client or of another close.
node = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Node)
node.handle_error = lambda *_: None
threading.Thread(target=node.serve_forever, daemon=True).start()
for call in (read, lambda: outbox.close()):
    for nth in itertools.count(1):
        client = Client("scanner-17", [f"http://127.0.0.1:{node.server_port}"])
        with Outbox("idle.db", client) as outbox:
            if not interrupted(call, nth, outbox.close, only="/waybill/link.py"):
                break
    assert nth > 1
