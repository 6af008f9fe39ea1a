"""Exits 7 if a quick consumer is overtaken, and 8 if it finds a gap."""
import http.client
import json
import os
import sys
import time
from typing import Any

SHARDS, BATCH, RATE, SPEED, SECONDS = 64, 40, 200, 2.2, 130


def connect() -> http.client.HTTPConnection:
    return http.client.HTTPConnection('127.0.0.1', int(os.environ['PORT']), timeout=60)


def ask(node: http.client.HTTPConnection, path: str, body: Any = None) -> Any:
    node.request('POST' if body else 'GET', path, body and json.dumps(body))
    return json.load(node.getresponse())


def write() -> None:
    node = connect()
    keys = {ask(node, f'/v1/route?key=p/{n}').get('shard', 0): f'p/{n}' for n in range(20 * SHARDS)}
    ops = [{'add': {'field': 'n', 'amount': 1}}, {'append': {'field': 'h', 'event': 'x' * 1000}}]
    began = time.monotonic()
    for sent in range(0, SECONDS * RATE, BATCH):
        time.sleep(max(0, began + sent / RATE - time.monotonic()))
        batch = enumerate([keys[SHARDS - 1 - sent // RATE // 5]] * BATCH, time.time_ns() // 1000)
        ask(node, '/v1/writes', {'writes': [{'client': 'w', 'seq': seq, 'key': key, 'ops': ops} for seq, key in batch]})


def consume() -> int:
    node, cursor, count, began = connect(), '', 0, time.monotonic()
    totals: dict[str, int] = {}
    while True:
        page = ask(node, '/v1/changes', {'cursor': cursor, 'maxBytes': 256 << 10})
        if page.get('cause') == 'TRIMMED':
            speed = count / (time.monotonic() - began) / RATE
            print(f"at {speed:.1f} times the writers' rate: {page['reason']}")
            return 7 if speed > 2 else 0
        if 'cause' in page:
            time.sleep(.2)
            continue
        for change in page['changes']:
            total = int(change['results'][0]['total'])
            if totals.get(change['key'], total - 1) != total - 1:
                return 8
            totals[change['key']] = total
        cursor, count = page['cursor'], count + len(page['changes'])
        if not page.get('more'):
            print(f'caught up after {count} changes')
            return 0
        time.sleep(max(0, began + count / (RATE * SPEED) - time.monotonic()))


if sys.argv[1] == 'write':
    write()
else:
    sys.exit(consume())
