"""Exits 7 if a quick consumer is overtaken."""
import base64
import http.client
import json
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

RATE, BATCH, SPEED, FILL_SECONDS = 100, 10, 2.3, 110


def post(path: str, body: Any) -> Any:
    node = http.client.HTTPConnection('127.0.0.1', int(os.environ['PORT']), timeout=60)
    node.request('POST', path, json.dumps(body))
    return json.load(node.getresponse())


def write() -> None:
    due = time.monotonic()
    while True:
        events = [base64.b64encode(os.urandom(3000)).decode() for _ in range(BATCH)]
        post('/v1/writes', {'writes': [
            {'client': 'w', 'seq': seq, 'key': f'k{random.randrange(999)}', 'ops': [{'append': {'field': 'h', 'event': event}}]}
            for seq, event in enumerate(events, time.time_ns() // 1000)]})
        due += BATCH / RATE
        time.sleep(max(0, due - time.monotonic()))


def is_overtaken(start: float) -> bool:
    time.sleep(start)
    cursor, count, began = '', 0, time.monotonic()
    while True:
        page = post('/v1/changes', {'cursor': cursor, 'maxBytes': 64 << 10})
        if not page.get('more'):
            speed = count / (time.monotonic() - began) / RATE
            print(f"{page.get('cause', 'caught up')} at {speed:.1f} times the writers' rate")
            return bool(page.get('cause') == 'TRIMMED' and speed > 2)
        cursor, count = page['cursor'], count + len(page.get('changes', []))
        time.sleep(max(0, began + count / (RATE * SPEED) - time.monotonic()))


threading.Thread(target=write, daemon=True).start()
with ThreadPoolExecutor(5) as pool:
    overtaken = list(pool.map(is_overtaken, [FILL_SECONDS + 2.5 * n for n in range(5)]))
sys.exit(7 if any(overtaken) else 0)
