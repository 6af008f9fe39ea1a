"""Outboxes send writes with parts over a lossy link, while nodes fail and their files are put back to earlier copies.
Each hand-over applies only if it comes after its own collections and before the next ones. Usage: outboxes.py SEED"""
import random
import shutil
import sys
import threading
import time
from gateway import Gateway, copy
from lib import Cluster, FAULTS, T, bad
from waybill import add, append, move, part, Applied

random.seed(int(sys.argv[1]))
c, gate = Cluster(0, "--shards", "8"), Gateway()
gate.to, gate.loses, going, ROUNDS, harms = lambda path, body: random.choice(c.nodes), 0.1, True, 25, []


def harm() -> None:
    while going:
        time.sleep(3)
        harms.append(c.harm())


def drive(d: int) -> None:
    folder, results = f"d{d}", {}
    with gate.open(folder) as box:
        for i in range(ROUNDS):
            box.put(f"parcel/{d}/{i}", [move("state", "", "delivered")], parts=[part(f"driver/{d}", [add("cash", 40, max=40)])])
            box.put(f"driver/{d}", [add("cash", 2, min=42, max=42)])
            box.put("depot", [add("cash", 42), append("log", f"{d} {i}")], parts=[part(f"driver/{d}", [add("cash", -42, min=0, max=0)])])
            box.put(f"driver/{d}", [add("cash", 1000)], parts=[part(f"parcel/{d}/{i}", [add("n", 1), move("state", "", "lost")])])
    copies = []
    for life in range(8):
        copies.append(f"{folder}-{life}")
        copy(folder, copies[-1])
        if life % 3 == 2:
            shutil.rmtree(f"{T}/{folder}")
            copy(random.choice(copies), folder)
        with gate.open(folder) as box:
            time.sleep(random.uniform(0, 3))
    for name in (folder, copies[1]):
        with gate.open(name) as box:
            for n in range(1, 4 * ROUNDS + 1):
                o = box.wait(n, timeout=200).outcome
                good = (
                    isinstance(o, Applied)
                    if n % 4
                    else (getattr(o, "failed_key", 0), getattr(o, "failed_op", 0), getattr(o, "current", 0))
                    == (f"parcel/{d}/{n // 4 - 1}", 1, "delivered")
                )
                if not good or results.setdefault(n, o) != o:
                    bad(name, n, o, results.get(n))
    done.append(d)


done: list[int] = []
harmer, drivers = threading.Thread(target=harm), [threading.Thread(target=drive, args=(d,)) for d in range(6)]
for t in [harmer] + drivers:
    t.start()
for t in drivers:
    t.join()
going = False
harmer.join()
depot = c.settle("/v1/record", key="depot")
if len(done) != 6 or depot["counters"]["cash"] != str(6 * ROUNDS * 42) or depot["histories"]["log"] != str(6 * ROUNDS):
    bad(done, depot)
print(harms, depot, len(FAULTS), "faults")
