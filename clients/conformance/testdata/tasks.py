"""Writes from more of asyncio's tasks than the queue has places."""

import asyncio
import os
import ssl

from waybill import Client, add

tls = ssl.create_default_context(cafile=os.environ["CA"])


async def start(client, count):
    tasks = [asyncio.create_task(client.awrite(f"parcel/{n % 3}", [add("scans", 1)])) for n in range(count)]
    await asyncio.sleep(0)
    return tasks


async def main():
    with Client("scanner-17", ["http://127.0.0.1:1"]) as offline:
        tasks = await start(offline, 10_002)  # A full queue must not block the loop.
    assert {outcome.cause for outcome in await asyncio.gather(*tasks)} == {"NOT_SENT"}

    with Client("scanner-17", [os.environ["NODE"]], tls=tls, token=os.environ["TOKEN"]) as client:
        tasks = await start(client, 10_500)
        tasks[0].cancel()  # Its write goes on.
        for n, task in enumerate(tasks[1:], 1):
            assert (await task).results == [n // 3 + 1], n

        # The call gives a write its place, however it is awaited. as_completed starts its coroutines in any order.
        calls = [client.awrite("in order", [add("scans", 1)]) for _ in range(3)]
        asyncio.create_task(calls[0]).cancel()  # Before its first step.
        assert (await calls[2]).results == [3]
        assert (await calls[1]).results == [2]


asyncio.run(main())
