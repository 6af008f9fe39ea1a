import json
import os
import signal
import threading
import time
import urllib.request

import waybill

with open(f"{os.environ['T']}/cluster.json") as file:
    nodes = {node["name"]: node for node in json.load(file)["nodes"]}
web = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def replicas(key):
    return json.load(web.open(f"{nodes['n1']['http']}/v1/route?key={key}", timeout=10))["replicas"]


victims = set(replicas("dead")[:2])
live = next(key for key in map("parcel/{}".format, range(200)) if not victims <= set(replicas(key)))
for name in victims:
    os.kill(nodes[name]["pid"], signal.SIGKILL)

ops = [waybill.add("cod", 4000)]
with waybill.Client("scanner", [node["http"] for name, node in nodes.items() if name not in victims]) as client:
    assert isinstance(client.write(live, ops), waybill.Applied)
    if not os.environ["CONTROL"]:
        threading.Thread(target=lambda: client.write("dead", ops, timeout=None), daemon=True).start()
        time.sleep(1)
    went = isinstance(client.write(live, ops, timeout=15), waybill.Applied)
    print("OK: the live shard's write went on" if went else "BUG: a dead shard held up a live one for 15 s")
