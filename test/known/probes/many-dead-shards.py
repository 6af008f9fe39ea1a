import json
import os
import signal
import sys
import time
import urllib.request

import waybill

scratch = os.environ["T"]
with open(f"{scratch}/cluster.json") as file:
    urls = [node["http"] for node in json.load(file)["nodes"]]

# One key for each shard. Those with both n4 and n5 among their replicas are to die.
web, dead, live = urllib.request.build_opener(urllib.request.ProxyHandler({})), {}, None
for key in (f"parcel/{i}" for i in range(1500)):
    route = json.load(web.open(f"{urls[0]}/v1/route?key={key}", timeout=10))
    if {"n4", "n5"} <= set(route["replicas"]):
        dead[route["shard"]] = key
    else:
        live = key
keys = list(dead.values())[:60]
assert len(keys) == 60, f"only {len(keys)} shards would die"
for pid in sys.argv[1:]:
    os.kill(int(pid), signal.SIGKILL)
time.sleep(5)

with waybill.Outbox(f"{scratch}/outbox.db", waybill.Client("scanner", urls[:3])) as outbox:
    for key in keys[:1] * len(keys) if os.environ["CONTROL"] else keys:
        outbox.put(key, [waybill.add("cod", 4000)])
    try:
        outbox.wait(outbox.put(live, [waybill.add("cod", 4000)]), timeout=20)
        print("OK: the live shard's write went on")
    except TimeoutError:
        print("BUG: dead shards held up a live one for over 20 s")
