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

# A shard with both n4 and n5 among its replicas is to die. That is over a third of them.
web = urllib.request.build_opener(urllib.request.ProxyHandler({}))
for live in (f"parcel/{i}" for i in range(1500)):
    if not {"n4", "n5"} <= set(json.load(web.open(f"{urls[0]}/v1/route?key={live}", timeout=10))["replicas"]):
        break
files = [f"{scratch}/outbox-{i}.db" for i in range(30)]
for path in files:
    with waybill.Outbox(path, waybill.Client("scanner", ["http://127.0.0.1:1"])) as outbox:
        outbox.put(live, [waybill.add("cod", 4000)])
for pid in sys.argv[2 if os.environ["CONTROL"] else 1 :]:
    os.kill(int(pid), signal.SIGKILL)
time.sleep(5)

outboxes = [waybill.Outbox(path, waybill.Client("scanner", urls[:3])) for path in files]
deadline = time.monotonic() + 20
while (waiting := sum(not outbox.results() for outbox in outboxes)) and time.monotonic() < deadline:
    time.sleep(0.1)
assert waiting < len(outboxes), "the write's own shard does not serve"
print(f"BUG: dead shards held up a live one for over 20 s, in {waiting} outboxes" if waiting else "OK: the live shard's writes went on")
