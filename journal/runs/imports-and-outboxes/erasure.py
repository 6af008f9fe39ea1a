"""Erases records whose states have failed conditions, and imported ones, and searches the nodes' files after erase-within."""
import json
import random
import subprocess
import time
from lib import Any, Cluster, T, run

c = Cluster(0, "--shards", "4", "--window", "3s", "--keep-outcomes", "6s", "--keep-log", "6s", "--erase-within", "135s")


def word():
    return "".join(random.choices("ghijklmnopqrstuvwxyz", k=24))


SECRETS = {
    name: word()
    for name in ("part's state", "own state", "imported key", "imported state", "imported event", "long history", "expiring event", "unfinished")
}
S = SECRETS


def write(key: str, *ops: dict, **more: Any) -> dict:
    return c.settle("/v1/write", {"client": "c", "seq": time.time_ns() // 1000, "key": key, "ops": ops, **more})


def found() -> list[str]:
    return [name for name, text in S.items() if subprocess.run(["grep", "-rqaF", text, c.dir]).returncode == 0]


def history(text, count):
    return {"h": {"events": [{"event": text, "seq": 1_700_000_000_000_000 + i, "client": "old"} for i in range(count)]}}


open(T + "/f", "w").write(
    "".join(
        json.dumps(line) + "\n"
        for line in [
            {"key": S["imported key"], "states": {"s": S["imported state"]}, "events": history(S["imported event"], 3)},
            {"key": "long", "events": history(S["long history"], 30000)},
            {"key": "expiring", "events": history(S["expiring event"], 3000), "expiresAt": int(time.time() + 10) * 10**6},
        ]
    )
)
del S["unfinished"]
run("import", T + "/f", c.addr)
write("bag", {"set": {"field": "s", "to": S["part's state"]}})
write("own", {"set": {"field": "s", "to": S["own state"]}})
move = {"move": {"field": "s", "from": "", "to": "x"}}
for i in range(300):
    assert (
        write(f"truck/{i}", {"add": {"field": "n", "amount": 1}}, **{"with": [{"key": "bag", "ops": [move]}]})["current"]["state"]
        == S["part's state"]
    )
    assert write("own", move)["current"]["state"] == S["own state"]
time.sleep(5)
print("before:", found(), flush=True)
for key in ("bag", "own", "long", S["imported key"]):
    assert write(key, {"delete": {"field": "s"}}, {"delete": {"field": "h"}})["outcome"] == "APPLIED"
end = time.time() + 135 + 10
while time.time() < end:
    write(f"truck/{random.randrange(300)}", {"append": {"field": "h", "event": "still at work"}})
    time.sleep(0.05)
print("after:", found())
