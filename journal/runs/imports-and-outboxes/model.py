"""Random writes against an exact model while nodes fail. Usage: model.py SEED SECONDS [upgrade] [wipe]"""
import datetime
import sys
import threading
import atexit
import random
import subprocess
import time
from lib import Cluster, FAULTS, NEW, OLD, T, bad, lines, run

seed, seconds, upgrade, wipe = int(sys.argv[1]), int(sys.argv[2]), "upgrade" in sys.argv, "wipe" in sys.argv
random.seed(seed)
c = Cluster(0, "--shards", "8", program=OLD if upgrade else NEW)
nine, going, counts = not upgrade, True, {}
ODD = ["", " ", "a b ", '"', "\\", "\n", "\x00", "\u2028", "é😀", "\x7f\x9b", "<&>", "\ufeff", "\ufffd", "\u202e"]
FIELDS = {"add": ["c", "c\n"], "set": ["s", "S "], "append": ["h", 'h"', "\x00h"]}
FIELDS.update(move=FIELDS["set"], trim=FIELDS["append"], delete=sum(FIELDS.values(), []))


def count(what: str) -> None:
    counts[what] = counts.get(what, 0) + 1


def make(r: random.Random, record: dict, conditions: bool, expire: bool, large: bool) -> list[dict]:
    ops = []
    for _ in range(r.choice([1, 1, 2, 3, 6])):
        kind = r.choice(
            ["add"] * 6 + ["set"] * 3 + ["append"] * 16 + ["trim", "move", "move"] + ["delete"] * (r.random() < 0.4) + ["expire"] * expire
        )
        if kind == "expire":
            if not any("expire" in op for op in ops):
                ops.append({kind: {"ttlSeconds": r.choice([0, 86400, 10**8])}})
            continue
        op = {"field": r.choice(FIELDS[kind if r.random() > 0.03 else "delete"])}
        now = record.get(op["field"], [None, 0])
        if kind == "add":
            op["amount"] = r.choice([0, 1, -7, 4000, 2**62, -(2**63)])
            if conditions and r.random() < 0.2:
                op[r.choice(["min", "max"])] = r.choice([0, 5000])
        elif kind == "move" and conditions:
            op.update({"from": now[1] if now[0] == "set" and r.random() < 0.6 else "", "to": r.choice(ODD)})
        elif kind in ("set", "move"):
            kind, op["to"] = "set", r.choice(ODD + ["x" * 128])
        elif kind == "append":
            op["event"] = r.choice(ODD) + r.randbytes(r.choice([0, 3, 20, 20, 100] + [5000] * large)).hex()
        elif kind == "trim":
            op["before"] = r.choice([1, 2, 5, 9] + [10**6] * (r.random() < 0.2))
        ops.append({kind: op})
    if r.random() < 0.01:
        ops = [{"delete": {"field": f}} for f in FIELDS["delete"]] + (ops if r.random() < 0.5 else [])
    return ops


def apply(before: dict, ops: list[dict], id: tuple[str, str]) -> tuple[dict | None, int, dict | None]:
    """Returns the new record, or None with the failed operation and its field's value. The deadline is the field None."""
    record = {f: list(v) for f, v in before.items()}
    for i, one in enumerate(ops):
        ((kind, op),) = one.items()
        if kind == "expire":
            record.pop(None, 0)
            if op["ttlSeconds"]:
                record[None] = ["expire"]
            continue
        field, wants = op["field"], {"move": "set", "trim": "append"}.get(kind, kind)
        if kind == "delete":
            record.pop(field, 0)
            continue
        if kind == "trim" and field not in record:
            continue
        empty = {"add": ["add", 0], "set": ["set", ""], "append": ["append", 0, ()]}[wants]
        v = record.setdefault(field, list(empty))
        fails = (
            v[0] != wants
            or kind == "move"
            and v[1] != op["from"]
            or kind == "add"
            and not op.get("min", -(2**63)) <= v[1] + op["amount"] <= op.get("max", 2**63 - 1)
        )
        if fails:
            was = before.get(field, empty)
            return None, i, {{"add": "total", "set": "state", "append": "position"}[was[0]]: str(was[1])}
        if kind == "add":
            v[1] += op["amount"]
        elif wants == "set":
            v[1] = op["to"]
        elif kind == "append":
            v[1] += 1
            v[2] += ((str(v[1]), op["event"], *id),)
        else:
            v[2] = tuple(e for e in v[2] if int(e[0]) >= op["before"])
    if not set(record) - {None}:
        expires = [i for i, op in enumerate(ops) if "expire" in op]
        return (None, expires[-1], None) if expires else ({}, 0, None)
    return record, 0, None


def events(page: dict) -> tuple:
    return tuple((e["position"], e.get("event", ""), e["client"], e["seq"]) for e in page.get("events", []))


def exported(*flags: str) -> dict:
    state = {}
    for line in lines(run("export", "--events", *flags).stdout):
        assert line["key"] not in state
        state[line["key"]] = (
            {f: ["add", int(v)] for f, v in line.get("counters", {}).items()}
            | {f: ["set", v] for f, v in line.get("states", {}).items()}
            | {f: ["append", int(v), events(line["events"][f])] for f, v in line.get("histories", {}).items()}
            | ({None: ["expire"]} if "expiresAt" in line else {})
        )
    return state


def digest(state: dict, keys: list[str]) -> int:
    return hash(tuple(frozenset((f, tuple(v)) for f, v in state.get(k, {}).items()) for k in keys))


class Worker(threading.Thread):
    def __init__(self, n: int) -> None:
        super().__init__(daemon=True)
        self.r, self.client, self.state, self.sent = random.Random(seed * 100 + n), f"w{n}{ODD[n + 1]}", {}, []
        self.keys = [f"w{n}/{odd}" for odd in self.r.sample(ODD, 5)]
        self.all = self.keys + ["then/" + k for k in self.keys]
        self.seen, self.large = {digest({}, self.all)}, n < 2

    def write(self) -> None:
        r, exact = self.r, nine
        key, *others = r.sample(self.keys, r.choice([1, 1, 2, 3]) if nine else 1)
        id = self.client, str(time.time_ns() // 1000)
        w = {"client": id[0], "seq": id[1], "key": key, "ops": make(r, self.state.get(key, {}), True, True, self.large)}
        if others:
            w["with"] = [{"key": k, "ops": make(r, self.state.get(k, {}), True, False, self.large)} for k in others]
        if r.random() < 0.5:
            w["then"] = [{"key": "then/" + key, "ops": make(r, {}, False, True, False)}]
        answer = c.settle("/v1/write", w)
        if answer["outcome"] == "INVALID":
            return count("invalid: " + answer["reason"][-40:])
        self.sent.append((w, answer))
        after = {p["key"]: apply(self.state.get(p["key"], {}), p["ops"], id) for p in [w] + w.get("with", [])}
        if all(a[0] is not None for a in after.values()):
            if answer["outcome"] != "APPLIED":
                return bad("not applied", w, answer)
            after |= {p["key"]: apply(self.state.get(p["key"], {}), p["ops"], id) for p in w.get("then", [])}
            self.state |= {k: a[0] for k, a in after.items() if a[0] is not None}
            self.seen.add(digest(self.state, self.all))
            return count("applied")
        count("failed part" if "failedPart" in answer else "failed")
        want, told = after[answer.get("failedKey", key)], (None, answer.get("failedOp"), answer.get("current"))
        if answer.get("cause") != "CONDITION_FAILED" or told != want and (exact or told != (None, None, None)):
            bad("failure", want, answer, w)

    def retry(self) -> None:
        w, answer = self.r.choice(self.sent)
        count("retries")
        if (again := c.settle("/v1/write", w)) != answer:
            bad("retry", answer, again)
        found = c.settle("/v1/outcome", client=w["client"], seq=w["seq"], key=w["key"])
        if any(found.get(f) != answer.get(f) for f in ("outcome", "failedOp", "failedPart", "current")):
            bad("look-up", answer, found)

    def read(self) -> None:
        key, field = self.r.choice(self.keys), self.r.choice(FIELDS["append"])
        v = self.state.get(key, {}).get(field)
        if not v or v[0] != "append":
            return
        how, start, got = self.r.choice(["from", "cursor"]), self.r.choice([0, 0, v[1], v[1] + 5, max(v[1] - 1, 1)]), ()
        query = {"from": start} if how == "from" else {"cursor": "new", "from": start}
        while True:
            page = c.settle("/v1/history", key=key, field=field, order="newest", limit=self.r.choice([1, 7, 1000]), **query)
            got += events(page)
            if "next" not in page:
                break
            query = {"from": page["next"]} if how == "from" else {"cursor": page["cursor"]}
        count("backward reads " + page.get("cause", ""))
        if got != tuple(e for e in reversed(v[2]) if not start or int(e[0]) <= start) or page.get("cause", "TRIMMED") != "TRIMMED":
            bad("backwards", how, start, v[1], [e[0] for e in got], [e[0] for e in v[2]], page)

    def run(self) -> None:
        try:
            while going:
                self.write()
                if self.sent and self.r.random() < 0.15:
                    self.retry()
                if nine and self.r.random() < 0.1:
                    self.read()
        except Exception as e:
            bad("worker", repr(e))


def stamp(micros: int) -> str:
    at = datetime.datetime.fromtimestamp(micros // 10**6, datetime.timezone(datetime.timedelta(hours=-5)))
    return at.replace(microsecond=micros % 10**6).isoformat()


def follow(program: str) -> subprocess.Popen:
    return subprocess.Popen(
        [program, "backup", "--follow", "--to", T + "/backup", "--interval=300ms", c.addr],
        stdout=subprocess.DEVNULL,
        stderr=open(T + "/follow.log", "ab"),
    )


follower, workers, cuts, tails = follow(c.program), [Worker(n) for n in range(10)], [], []
atexit.register(lambda: follower.kill())
time.sleep(2)
began = time.time()
for w in workers:
    w.start()
if upgrade:
    time.sleep(5)
    cuts.append(time.time_ns() // 1000 - 10**6)
    for n in c.nodes:
        c.kill(n)
        c.start(n, NEW)
        c.ready()
        time.sleep(1)
    follower.kill()
    follower = follow(NEW)
    time.sleep(3)
    run("upgrade", "finalize", c.addr)
    time.sleep(2)
    nine = True
while time.time() < began + seconds:
    time.sleep(1.5)
    cuts.append(time.time_ns() // 1000 - 300_000)
    count(c.harm(wipe))
    since = random.randrange(int(began * 1e6), time.time_ns() // 1000)
    tails.append((since, run("changes", "--from", stamp(since), "--cursor-file", f"{T}/{since}", c.addr, check=False)))
going = False
for w in workers:
    w.join()
time.sleep(4)
print(counts, flush=True)
model = {k: v for w in workers for k, v in w.state.items() if v}
if (live := exported(c.addr)) != model:
    bad("export", [k for k in model | live if model.get(k) != live.get(k)])


def by_shard(changes: list[dict]) -> list[dict]:
    return sorted(changes, key=lambda change: change.get("shard", 0))


whole = lines(run("changes", c.addr).stdout)
for since, first in tails:
    rest = run("changes", "--from", stamp(since), "--cursor-file", f"{T}/{since}", c.addr, check=False)
    want = [change for change in whole if int(change["time"]) >= since]
    if first.returncode or rest.returncode or by_shard(lines(first.stdout + rest.stdout)) != by_shard(want):
        bad("changes", since - began * 1e6, len(want), len(lines(first.stdout)), len(lines(rest.stdout)), first.stderr, rest.stderr)
print(len(tails), "starts at a time, in", len(whole), "changes", flush=True)
text = run("export", "--events", c.addr).stdout
follower.terminate()
follower.wait()
c.stop()

open(T + "/live", "wb").write(text)
fresh = Cluster(100, "--shards", "5")
for _ in range(3):
    killed = subprocess.Popen([NEW, "import", T + "/live", fresh.addr], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    killed.stderr.readline()
    time.sleep(random.uniform(0, 0.02))
    killed.kill()
    fresh.harm()
print(run("import", T + "/live", fresh.addr).stdout)
if exported(fresh.addr) != model:
    bad("the import differs")
fresh.stop()
queued = 0
for cut in cuts[:1] + random.sample(cuts[1:], min(7, len(cuts) - 1)):
    done = run("export", "--events", "--from", T + "/backup", "--at", stamp(cut), check=False)
    if done.returncode:
        print("no cut:", done.stderr[-200:])
        continue
    open(T + "/cut", "wb").write(done.stdout)
    queued += done.stdout.count(b'\n{"queued"')
    fresh = Cluster(100, "--nodes", "1", "--shards", "3")
    run("import", T + "/cut", fresh.addr)
    state = exported(fresh.addr)
    for w in workers:
        if digest(state, w.all) not in w.seen:
            bad("a cut is of no moment", cut, w.client)
    fresh.stop()
print(queued, "queued in the cuts;", len(FAULTS), "faults")
sys.exit(bool(FAULTS))
