"""What only Python's futures have: callbacks that raise, and threads that wait for room."""

import asyncio
import logging
import os
import ssl
import sys
import threading
import time

from waybill import Client, add

logging.disable()
online = threading.Event()


def renew() -> str:
    online.wait()
    return os.environ["TOKEN"]


def waits_for_room(thread: threading.Thread) -> bool:
    frame = sys._current_frames()[thread.ident]
    return frame.f_code.co_name == "wait"


client = Client("scanner-17", [os.environ["NODE"]], tls=ssl.create_default_context(cafile=os.environ["CA"]), token="lapsed", renew_token=renew)
queued = [client.write_async("van", [add("bags", 1)]) for _ in range(10_000)]
heard = threading.Event()
queued[0].add_done_callback(lambda _: sys.exit())
queued[0].add_done_callback(lambda _: heard.set())

waited = []
caller = threading.Thread(target=lambda: waited.append(client.write_async("parcel", [add("scans", 1)])), daemon=True)
caller.start()
while not waits_for_room(caller):
    time.sleep(0.01)
later = client.awrite("parcel", [add("scans", 1)])
online.set()

assert heard.wait(60), "one callback kept the next from running"
assert asyncio.run(asyncio.wait_for(later, 60)).results == [2], "it passed a call that waited for room"
caller.join()
assert waited[0].result(60).results == [1]
