"""Counts the writes that a consumer from `records` gets for a record that it lacks. Usage: PROGRAM PORT parts|plain"""
import http.client
import itertools
import json
import random
import subprocess
import sys
import tempfile
import threading
import time
from typing import Any

program, port, mode = sys.argv[1], int(sys.argv[2]), sys.argv[3]
ADD = {"add": {"field": "n", "amount": 1}}
names = itertools.count()


def post(link: http.client.HTTPConnection, path: str, body: dict[str, Any]) -> Any:
    link.request("POST", "/v1/" + path, json.dumps(body))
    return json.load(link.getresponse())


def write(link: http.client.HTTPConnection, body: dict[str, Any]) -> None:
    post(link, "write", {"client": f"c{next(names)}", "seq": time.time_ns() // 1000, **body})


def writer(keys: list[str], end: float) -> None:
    link = http.client.HTTPConnection("127.0.0.1", port)
    time.sleep(random.random())
    while time.time() < end:
        for key in keys:
            write(link, {"key": key, "ops": [ADD, {"expire": {"ttlSeconds": 1}}]})
        until = time.time() + 1.1
        while time.time() < until:
            if mode == "parts":
                write(link, {"key": "home" + keys[0], "ops": [ADD], "with": [{"key": k, "ops": [ADD]} for k in keys]})
            else:
                write(link, {"key": random.choice(keys), "ops": [ADD]})


with tempfile.TemporaryDirectory() as folder:
    node = subprocess.Popen(
        [
            program,
            "serve",
            "--name",
            "a",
            "--dir",
            folder + "/a",
            "--listen",
            f"127.0.0.1:{port}",
            "--founders",
            f"a=127.0.0.1:{port}",
            "--replicas",
            "1",
            "--shards",
            "2",
            "--insecure",
        ],
        stderr=subprocess.DEVNULL,
    )
    try:
        subprocess.run([program, "init", "--addr", f"127.0.0.1:{port}"], check=True, capture_output=True)
        end, copies, orphans = time.time() + 15, 0, 0
        writers = [threading.Thread(target=writer, args=([f"m/{i}/{j}" for j in range(4)], end)) for i in range(6)]
        for thread in writers:
            thread.start()
        link = http.client.HTTPConnection("127.0.0.1", port)
        while time.time() < end:
            cursor, held, copies = "", set(), copies + 1
            for _ in range(4):
                page = post(link, "changes", {"from": "RECORDS", "prefix": "m/", "cursor": cursor, "waitMillis": 20})
                cursor = page.get("cursor", cursor)
                for change in page.get("changes", []):
                    if "results" in change and int(change["results"][0]["total"]) > 1 and change["key"] not in held:
                        orphans += 1
                    held.add(change["key"])
        for thread in writers:
            thread.join()
        print(f"{mode}: {orphans} writes to a record that the consumer lacked, in {copies} copies")
    finally:
        node.terminate()
        node.wait()
sys.exit(orphans > 0)
