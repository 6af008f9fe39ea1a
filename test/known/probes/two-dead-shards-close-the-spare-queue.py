import os
import threading
import time

from waybill import Applied, Client, add

dead, sound, ops = os.environ["DEAD"].split()[: 1 if os.environ["CONTROL"] else 4], os.environ["SOUND"], [add("scans", 1)]
c = Client("hub-py", [f"http://127.0.0.1:{int(os.environ['PORT'])}"])
assert isinstance(c.write_async(sound, ops).result(30), Applied)
for i in range(10_000):
    c.write_async(dead[i % len(dead)], ops)
time.sleep(8)
applied = threading.Event()
threading.Thread(target=lambda: isinstance(c.write_async(sound, ops).result(), Applied) and applied.set(), daemon=True).start()
in_time = applied.wait(15)
assert isinstance(Client("other", [f"http://127.0.0.1:{int(os.environ['PORT'])}"]).write(sound, ops), Applied)
if in_time:
    print("OK: the sound shard's write applied")
else:
    print(f"BUG: beside {len(dead)} stuck shards, a sound shard's write still waited for room after 15 s, while another client's applied")
