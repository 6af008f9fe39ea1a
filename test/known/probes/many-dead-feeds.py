import http.client
import json
import os
import signal
import ssl
import sys
import threading
import time

import waybill

with open(f"{os.environ['T']}/cluster.json") as file:
    urls = [node["http"] for node in json.load(file)["nodes"]]
tls, token = ssl.create_default_context(cafile=f"{os.environ['KEYS']}/ca.pem"), os.environ["TOKEN"]

# One key for each shard. Those with both n4 and n5 among their replicas are to die.
node, dead, live = http.client.HTTPSConnection(urls[0].removeprefix("https://"), context=tls, timeout=10), {}, None
for key in (f"parcel/{i}" for i in range(1500)):
    node.request("GET", f"/v1/route?key={key}", headers={"Authorization": f"Bearer {token}"})
    replicas = (route := json.load(node.getresponse())).get("replicas", [])
    if {"n4", "n5"} <= set(replicas):
        dead[route.get("shard", 0)] = key
    elif {"n1", "n2", "n3"} == set(replicas):
        live = key
    if live and len(dead) >= 60:
        break
node.close()
keys = list(dead.values())[:60]
assert live and len(keys) == 60, f"only {len(keys)} shards would die, or none would be left whole"

client = waybill.Client("scanner", urls[:3], tls=tls, token=token)


def follow(key, field):
    thread = threading.Thread(target=next, args=[client.follow(key, field)], daemon=True)
    thread.start()
    time.sleep(0.02)
    return thread


for key in keys[:1] * len(keys) if os.environ["CONTROL"] else keys:
    follow(key, "feed")
# More than can wait at a node, so that some are polled.
feeds = {f"feed{i}": follow(live, f"feed{i}") for i in range(5)}
time.sleep(13)
for pid in sys.argv[1:]:
    os.kill(int(pid), signal.SIGKILL)
time.sleep(5)

assert isinstance(client.write(live, [waybill.append(field, "delivered") for field in feeds]), waybill.Applied)
end = time.monotonic() + 15
for thread in feeds.values():
    thread.join(max(end - time.monotonic(), 0))
if any(thread.is_alive() for thread in feeds.values()):
    print("BUG: feeds on dead shards held up a live one for over 15 s")
else:
    print("OK: the live shard's feeds went on")
