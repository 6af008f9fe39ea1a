"""Has each hostile token begin large writes over HTTP and never end them, and then sends another client's large write."""

import http.client
import json
import os
import ssl
import time

trust = ssl.create_default_context(cafile=os.environ["KEYS"] + "/ca.pem")
hostile = os.environ["HOSTILE"].split()


def connect():
    return http.client.HTTPSConnection("127.0.0.1", int(os.environ["PORT"]), context=trust, timeout=10)


def write():
    ops = [{"append": {"field": "photos", "event": "\1" * 60_000}}] * 4  # Escapes make that 1.4 MB.
    link = connect()
    link.request("POST", "/v1/write", json.dumps({"client": "scanner/1", "seq": int(time.time() * 1e6), "key": "parcel", "ops": ops}), {"Authorization": "Bearer " + os.environ["VICTIM"]})
    return json.load(link.getresponse())


assert write()["outcome"] == "APPLIED"
held = []
for size in (1_900_000, 500_000):
    for token in hostile:
        for _ in range(7):
            link = connect()
            try:
                link.request("POST", "/v1/write", b" " * size, {"Authorization": "Bearer " + token, "Content-Length": size + 1})
            except OSError:
                continue
            held.append(link)
time.sleep(0.5)
answer = write()
print("OK: the large write was applied" if answer.get("outcome") == "APPLIED" else f"BUG: beside {len(hostile)} hostile tokens, a large write got {answer}")
