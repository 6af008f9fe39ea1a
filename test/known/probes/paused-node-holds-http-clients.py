import json
import os
import signal
import time

import waybill

with open(f"{os.environ['T']}/cluster.json") as file:
    nodes = json.load(file)["nodes"]


def timed_write(client: waybill.Client) -> float:
    began = time.monotonic()
    outcome = client.write("parcel", [waybill.add("cod", 40)], timeout=60)
    assert isinstance(outcome, waybill.Applied), outcome
    return time.monotonic() - began


client = waybill.Client("scanner", [node["http"] for node in nodes])
timed_write(client)
longest = 0.0
# The client draws its node, and may change it, so each is paused in turn.
for node in nodes * 4:
    if not os.environ["CONTROL"]:
        os.kill(node["pid"], signal.SIGSTOP)
    # Once this write has applied, the failover is over.
    timed_write(waybill.Client("witness", [other["http"] for other in nodes if other is not node]))
    longest = max(longest, timed_write(client))
    os.kill(node["pid"], signal.SIGCONT)
    if longest > 10:
        break
verdict = "BUG" if longest > 10 else "OK"
print(f"{verdict}: the longest write took {longest:.3f} s, while the shard served")
