"""A device queues 20 writes offline, which nobody ever sends. All clocks are right, and the file is never copied. Each write should apply.
Usage: backlog.py restore|restore-new-stream|interrupted|stranger [format-8] [control]. See ../outbox-floors.md. LIBRARY is the Python library."""
import collections
import os
import shutil
import subprocess
import sys
import time
from gateway import Gateway, fates
from lib import NEW, Cluster, T, run
from waybill import add

if "format-8" in sys.argv:
    os.environ["WAYBILL_FOUNDING_FORMAT"] = "8"
STORY, CONTROL = sys.argv[1], "control" in sys.argv
FLAGS = ["--old-machines-off"] * (b"machines-off" in run("shard", "recover", "--help").stdout)  # 1.3.0 lacks that flag.
SHAPE, gate = ("--shards", "4", "--window", "3s"), Gateway()
c = Cluster(0, "--nodes", "5", *SHAPE)
online, offline = lambda path, body: c.nodes[0], lambda path, body: None


def shard(key: str) -> int:
    return c.settle("/v1/route", key=key).get("shard", 0)


def lineage() -> str:
    return c.ask("/v1/time", node=c.nodes[0])[1]["lineage"]


def place(doomed: list[int]) -> None:
    for s in range(4):
        run("shard", "move", str(s), "--to", "n3,n4,n5" if s in doomed else "n1,n2,n3", c.addr)


def recover(interruptions: int = 0) -> None:
    for n in c.nodes[3:]:
        c.kill(n)
        shutil.rmtree(n["dir"])
    for n in c.nodes[2:]:
        if not n["pid"]:
            c.start(n)
    command = ["shard", "recover", "--accept-loss", *FLAGS, c.addr]
    while interruptions:  # The operator stops the command once it has begun its work, and runs it again.
        before, attempt = lineage(), subprocess.Popen([NEW, *command], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while attempt.poll() is None and lineage() == before:
            pass
        attempt.kill()
        attempt.wait()
        interruptions -= lineage() != before
        print("lineage", lineage())
        time.sleep(2)
    while run(*command, check=False).returncode:
        time.sleep(0.5)
    print("lineage", lineage())
    c.ready()


gate.to = online
box = gate.open("file")
claims = shard("\ufdd0outbox/" + box.wait(box.put("first", [add("n", 1)])).outcome.id.client)
home, other, _ = (s for s in range(4) if s != claims)
key = next(f"k{i}" for i in range(99) if shard(f"k{i}") == home)
if STORY != "restore-new-stream":
    box.wait(box.put(key, [add("n", 1)]))
if STORY.startswith("restore"):
    if not CONTROL:  # This recovery loses nothing, and touches neither the writes' shard nor that of the claims.
        place([other])
        recover()
    if STORY == "restore-new-stream":
        box.close()
        time.sleep(130)
        box = gate.open("file")
    box.wait(box.put(key, [add("n", 1)]))
    run("backup", "--to", T + "/backup", c.addr)
elif STORY == "interrupted":
    place([home, claims])
    time.sleep(1)
    c.kill(c.nodes[2])
time.sleep(1)
box.wait(box.put(key, [add("n", 1)]))
gate.to = offline
time.sleep(8)
numbers = [box.put(key, [add("cod", 40)]) for _ in range(20)]
box.close()
if STORY == "interrupted":
    time.sleep(61)
    recover(0 if CONTROL else 2)
else:
    c.stop()
    c = Cluster(0, "--nodes", "3", *SHAPE)
    if STORY != "stranger":
        run("restore", "--from", T + "/backup", "--beside-old", c.addr)
gate.to, began = online, time.time()
with gate.open("file") as box:
    results = collections.Counter(fates(box, range(numbers[0], numbers[-1] + 1)).split())
counters = c.settle("/v1/record", key=key).get("counters", {})
print("OK" if counters.get("cod") == "800" else "BUG", dict(results), counters, f"in {time.time() - began:.0f} s")
