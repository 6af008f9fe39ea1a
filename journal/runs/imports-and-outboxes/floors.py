"""Real nodes run an hour fast, a restore sets the time back, a recovery loses the claims, and a backup of an outbox is opened.
Usage: floors.py [parts] [older] [late] [twice] [right-time] [format-8]. CLOCKS is the library that test/known/probes/clocks/preload.c builds.
With late, the nodes are 40 s fast, and the write's own shard is recovered once that time has come. With twice, a second restore comes last."""
import struct
import os
import shutil
import sys
import time
from gateway import Gateway, copy, fates
from lib import Cluster, T, run
from waybill import add, part

if "format-8" in sys.argv:
    os.environ["WAYBILL_FOUNDING_FORMAT"] = "8"
SHAPE, gate = ("--shards", "2", "--window", "3s"), Gateway()
c = Cluster(0, "--nodes", "1", *SHAPE)
run("backup", "--to", T + "/backup", c.addr)
AHEAD = 0 if "right-time" in sys.argv else 40 if "late" in sys.argv else 3600
open(T + "/clock", "wb").write(struct.pack("4q", AHEAD * 10**9, 0, 0, 0))
c.kill(c.nodes[0])
os.environ |= {"CLOCK_FILE": T + "/clock", "LD_PRELOAD": os.environ["CLOCKS"]}
c.start(c.nodes[0])
del os.environ["LD_PRELOAD"]
c.ready()
print("ahead by", round(int(c.ask("/v1/time")[1]["now"]) / 1e6 - time.time()), "s")


def shard(key):
    return c.settle("/v1/route", key=key).get("shard", 0)


keys = {shard(f"k{i}"): f"k{i}" for i in range(20)}
online, offline = lambda path, body: c.nodes[0], lambda path, body: None
gate.to = online
while True:  # The stream's name decides where its claims are, and its first write must leave no floor in the other shard.
    box, claims = gate.open("file"), shard("first")
    if shard("\ufdd0outbox/" + box.wait(box.put("first", [add("n", 1)])).outcome.id.client) == claims:
        break
    box.close()
    shutil.rmtree(T + "/file")
with box:
    key = keys[1 - claims]
    parts = [part(next(f"p{i}" for i in range(20) if shard(f"p{i}") != claims), [add("cod", 40)])] * ("parts" in sys.argv)
    box.wait(box.put("first" if "older" in sys.argv else key, [add("n", 1)]))
    gate.to = offline
    time.sleep(8)
    for _ in range(20):
        box.put(key, [add("cod", 40)], parts=parts)
copy("file", "older")
if "older" in sys.argv:  # The first 16 writes go under the fast time, and leave their floor to the last four.

    def one_batch(path: str, body: bytes) -> dict:
        if b'"cod"' in body:
            gate.to = offline
        return c.nodes[0]

    gate.to = one_batch
    with gate.open("file") as box:
        print(fates(box, range(3, 19)))
copy("file", "newer")
c.stop()
floor_passes = time.time() + AHEAD

gate.to, c = offline, Cluster(0, "--nodes", "5", *SHAPE)
run("restore", "--from", T + "/backup", "--beside-old", c.addr)
run("shard", "move", str(claims), "--to", "n3,n4,n5", c.addr)
run("shard", "move", str(1 - claims), "--to", "n1,n2,n3", c.addr)
c.kill(c.nodes[2])
gate.to = online
with gate.open("older") as box:
    print("after the restore:", fates(box, range(3, 23)))


def recover() -> None:
    for n in c.nodes[3:]:
        c.kill(n)
        shutil.rmtree(n["dir"])
    for n in c.nodes[2:]:
        if n is not c.nodes[2] or not recoveries:
            c.start(n)
    while run("shard", "recover", "--accept-loss", "--old-machines-off", c.addr, check=False).returncode:
        time.sleep(0.5)
    recoveries.append(time.time())


recoveries: list[float] = []
recover()
if "late" in sys.argv:
    time.sleep(max(floor_passes - time.time(), 0))
    run("shard", "move", str(claims), "--to", "n1,n2,n3", c.addr)
    run("shard", "move", str(1 - claims), "--to", "n3,n4,n5", c.addr)
    recover()
if "twice" in sys.argv:
    run("backup", "--to", T + "/second", c.addr)
    c.stop()
    c = Cluster(0, "--nodes", "3", *SHAPE)
    run("restore", "--from", T + "/second", "--beside-old", c.addr)
before = c.settle("/v1/record", key=key)
with gate.open("newer") as box:
    print("after the recovery:", fates(box, range(3, 23)))
after = c.settle("/v1/record", key=key)
print("BUG" if after["counters"]["cod"] != "800" else "OK", before, after)
