"""Writes to a dead shard fill the queue. A plain write to another must go on, after the asynchronous one before it."""

import asyncio
import os
import ssl

from waybill import Applied, Client, add

client = Client("scanner-17", [os.environ["NODE"]], tls=ssl.create_default_context(cafile=os.environ["CA"]), token=os.environ["TOKEN"])
dead, live = os.environ["DEAD"], os.environ["LIVE"]
assert client.write_async(live, [add("scans", 1)]).result(60).results == [1]
for _ in range(10_000):
    client.write_async(dead, [add("scans", 1)])
earlier = client.awrite(live, [add("scans", 1)])
outcome = client.write(live, [add("scans", 1)], timeout=60)
assert isinstance(outcome, Applied) and outcome.results == [3], outcome
assert asyncio.run(asyncio.wait_for(earlier, 60)).results == [2]
