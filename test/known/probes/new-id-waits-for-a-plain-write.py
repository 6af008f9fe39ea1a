import os
import threading
import time

from waybill import Applied, Client, Unavailable, add

dead, sound, ops = os.environ["DEAD"], os.environ["SOUND"], [add("scans", 1)]
c = Client("hub-py", [f"http://127.0.0.1:{int(os.environ['PORT'])}"])
assert isinstance(c.write(sound, ops), Applied)
for _ in range(1 if os.environ["CONTROL"] else 2):
    threading.Thread(target=lambda: c.write(dead, ops, timeout=None), daemon=True).start()
time.sleep(8)
assert isinstance(c.write(sound, ops), Applied)
try:
    c.new_id(sound, timeout=15)
    print("OK: the call got its id")
except Unavailable as error:
    print(f"BUG: a call for a sound shard's id waited for 15 s: {error}")
