import os
import time

from waybill import Applied, Client, add

slow, sound, ops = os.environ["SLOW"], os.environ["SOUND"], [add("scans", 1)]
hub, other = (Client(name, [f"http://127.0.0.1:{int(os.environ['PORT'])}"]) for name in ("hub-py", "other-py"))


def timed(c):
    began = time.monotonic()
    assert isinstance(c.write_async(sound, ops).result(), Applied)
    return int(1000 * (time.monotonic() - began))


for future in [hub.write_async(sound, ops) for _ in range(3000)]:  # Its batches have grown to their full size.
    future.result()
for _ in range(int(os.environ["BACKLOG"])):
    hub.write_async(slow, ops)
time.sleep(1)
print(timed(other), timed(hub))
