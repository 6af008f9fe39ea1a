"""Asks for the value that failed a condition with tokens that must not see it."""
import ssl
import http.client
import json
import random
import time
import urllib.parse
from lib import Any, Cluster, FAULTS, T, bad, run

c, KEYS = Cluster(0, "--shards", "2"), T + "/keys"


def shard(key):
    return c.settle("/v1/route", key=key).get("shard", 0)


twin = next(f"van/{i}" for i in range(30) if shard(f"van/{i}") == shard("secret/own"))
run("certs", "--keys", KEYS, *(n["name"] + "=127.0.0.1" for n in c.nodes))
for n in c.nodes:
    c.kill(n)
for n in c.nodes:
    n["argv"] = [a for a in n["argv"] if a != "--insecure"] + ["--certs", f"{KEYS}/nodes/{n['name']}"]
    c.start(n)


def issue(name, *flags):
    return run("token", "issue", "--keys", KEYS, name, *flags).stdout.decode().strip()


TOKENS = {
    "wide": issue("hub", "--role", "write"),
    "narrow": issue("hub", "--role", "write", "--prefix", "van/"),
    "narrow, only add": issue("hub", "--role", "write", "--prefix", "van/", "--ops", "add"),
    "other": issue("van", "--role", "write"),
    "reader": issue("hub", "--role", "read"),
}


def ask(token: str, path: str, body: Any = None, **query: Any) -> str:
    while True:
        link = http.client.HTTPSConnection(random.choice(c.nodes)["http"][7:], context=ssl.create_default_context(cafile=KEYS + "/ca.pem"))
        try:
            link.request(
                "POST" if body else "GET",
                path + ("?" + urllib.parse.urlencode(query) if query else ""),
                body and json.dumps(body),
                {"Authorization": "Bearer " + TOKENS[token]},
            )
            if "UNKNOWN" not in (text := link.getresponse().read().decode()):
                return text
        except OSError:
            pass
        time.sleep(0.2)


def new(key, *ops, **more):
    return {"client": "hub/a", "seq": time.time_ns() // 1000, "key": key, "ops": ops, **more}


move, add = {"move": {"field": "s", "from": "", "to": "x"}}, {"add": {"field": "n", "amount": 1}}
for key in ("secret/own", "secret/part"):
    ask("wide", "/v1/write", new(key, {"set": {"field": "s", "to": "SECRET"}}, {"append": {"field": "h", "event": "SECRET"}}))
asked = 0
for key, ops, more in (
    ("secret/own", move, {}),
    (twin, add, {"with": [{"key": "secret/part", "ops": [move]}]}),
    ("secret/own", move, {"with": [{"key": twin, "ops": [add]}]}),
):
    w = new(key, ops, **more)
    assert "SECRET" in ask("wide", "/v1/write", w)
    for token in list(TOKENS)[1:]:
        texts = []
        for k in {key, twin}:
            id = {"client": w["client"], "seq": w["seq"], "key": k}
            copies = [w | id, id | {"ops": [add]}, id | {"ops": w["ops"], "with": [{"key": "van/x", "ops": [move]}]}]
            texts += [ask(token, "/v1/write", copy) for copy in copies] + [ask(token, "/v1/writes", {"writes": copies})]
            texts += [ask(token, "/v1/cancel", id | extra) for extra in ({}, {"fateSuffices": True})]
            texts += [ask(token, "/v1/outcome", **id, **extra) for extra in ({}, {"trace": "true"}, {"fateSuffices": "true"})]
        asked += len(texts)
        for text in texts:
            if "SECRET" in text:
                bad(token, w, text)
if "SECRET" in ask("narrow", "/v1/history", key="secret/own", field="h", order="newest") + ask(
    "narrow", "/v1/changes", {"cursor": "2026-01-01T00:00:00Z"}
) + ask("narrow", "/v1/changes", {"cursor": "2026-01-01T00:00:00Z", "prefix": "van/"}):
    bad("a read passes its prefix")
assert "SECRET" in ask("wide", "/v1/changes", {"cursor": "2026-01-01T00:00:00Z"})
open(T + "/f", "w").write("key,n\na,1\n")
for token in ("wide", "narrow", "reader"):
    open(T + "/token", "w").write(TOKENS[token])
    for verb in (["export", "--events"], ["import", T + "/f"]):
        done = run(*verb, c.addr.replace("http", "https"), "--ca", KEYS + "/ca.pem", "--token-file", T + "/token", check=False)
        if not done.returncode or b"admin" not in done.stderr:
            bad(token, verb, done)
print(asked, "requests,", len(FAULTS), "faults")
