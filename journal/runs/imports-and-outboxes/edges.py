"""Starts at a time beside trimmed logs and restores, and imports beside old nodes, feeds, parts and a restore. It prints what it sees."""
import datetime
import sys
import threading
import atexit
import json
import random
import subprocess
import time
from lib import Any, Cluster, NEW, OLD, T, lines, run


def stamp(at):
    return datetime.datetime.fromtimestamp(at, datetime.timezone.utc).isoformat()


def write(key: str, *ops: dict, **more: Any) -> dict:
    return c.settle("/v1/write", {"client": f"c{random.random()}", "seq": time.time_ns() // 1000, "key": key, "ops": ops, **more})


def show(name: str, *args: str, program: str = NEW) -> None:
    began, done = time.time(), run(*args, program=program, check=False)
    print(
        name,
        "->",
        done.returncode,
        done.stdout.count(b"\n"),
        "lines",
        round(time.time() - began, 1),
        "s",
        done.stdout[-150:],
        done.stderr[-200:],
        flush=True,
    )


ADD = {"add": {"field": "n", "amount": 1}}
open(T + "/big", "w").write(
    "".join(
        json.dumps(
            {"key": f"k{i}", "counters": {"n": 1000}, "events": {"h": {"events": [{"event": f"e{j}"} for j in range(60000 if i == 0 else 2)]}}}
        )
        + "\n"
        for i in range(30000)
    )
)

c = Cluster(0, "--shards", "4", program=OLD)
write("a", ADD, {"append": {"field": "h", "event": "x"}})
if "old" in sys.argv:
    show("export from 1.3.0", "export", "--events", c.addr)
if "old" in sys.argv:
    show("import into 1.3.0", "import", T + "/big", c.addr)
show("a time at 1.3.0", "changes", "--from", stamp(time.time() - 5), c.addr)
run("backup", "--to", T + "/old", c.addr, program=OLD)
show("its backup", "export", "--events", "--from", T + "/old")
c.stop()

c = Cluster(0, "--shards", "4", "--window", "3s", "--keep-log", "20s")
times, began = [], time.time()
while time.time() < began + 45:
    times.append(time.time())
    write(f"t{len(times)}", ADD)
    time.sleep(0.1)
for back in (60, 44, 35, 25, 15, 5):
    at = times[-1] - back
    show(f"{back} s back, {sum(t >= at for t in times)} due", "changes", "--from", stamp(at), c.addr)
show("with loss", "changes", "--from", stamp(began + 1), "--accept-loss", c.addr)
future = stamp(time.time() + 3)
show("the future", "changes", "--from", future, "--cursor-file", T + "/cursor", c.addr)
write("early", ADD)
time.sleep(3)
write("late", ADD)
show("only late is due", "changes", "--cursor-file", T + "/cursor", c.addr)
c.stop()

c = Cluster(0, "--shards", "4", "--window", "3s")
follower = subprocess.Popen(
    [NEW, "backup", "--follow", "--to", T + "/b", "--interval=100ms", c.addr], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
)
atexit.register(follower.kill)
time.sleep(2)
told, going, woken = [], True, []


def race() -> None:  # Each key must end as 1,000 plus its adds, or as its adds alone if the import names it.
    while going:
        a, b, d = (f"k{i}" for i in random.sample(range(1, 30000), 3))
        if write(a, ADD, then=[{"key": d, "ops": [ADD]}], **{"with": [{"key": b, "ops": [ADD]}]})["outcome"] == "APPLIED":
            told.extend((a, b, d))


threads = [threading.Thread(target=race) for _ in range(6)] + [
    threading.Thread(target=lambda: woken.append(c.ask("/v1/history", key="k0", field="h", wait="2500ms", limit=1)))
]
for t in threads:
    t.start()
importing = subprocess.Popen([NEW, "import", T + "/big", c.addr], stdout=subprocess.PIPE, stderr=open(T + "/said", "wb"))
while c.ask("/v1/record", key="k0")[0] != 200:
    time.sleep(0.005)
middle = time.time()
print(importing.communicate()[0])
going = False
for t in threads:
    t.join()
time.sleep(3)
said = open(T + "/said").read()


def state():
    return {r["key"]: r for r in lines(run("export", "--events", c.addr).stdout)}


wrong = [
    k for k, r in state().items() if int(r["counters"]["n"]) != told.count(k) + 1000 * ("events" in r) or ("events" in r) == (f'"{k}" exists' in said)
]
print(len(told), "racing adds, wrong:", wrong, "a waiting reader:", woken)
show("changes for 1.3.0's command", "changes", c.addr, program=OLD)
show("changes", "changes", c.addr)
follower.kill()
c.stop()
c = Cluster(0, "--shards", "4", "--window", "3s")
run("restore", "--from", T + "/b", "--at", stamp(middle), "--beside-old", c.addr)
print("restored in the middle:", len(state()), "records", c.settle("/v1/record", key="k0"))
show("again", "import", T + "/big", c.addr)
after = state()
print(len(after), "records, whole:", [e["event"] for e in after["k0"]["events"]["h"]["events"]] == [f"e{j}" for j in range(60000)])
show("a time before the restore", "changes", "--from", stamp(middle), c.addr)
at = time.time()
write("after", ADD)
show("a time after it", "changes", "--from", stamp(at), c.addr)
