"""The worker for Python's library. worker.go has the protocol, and README.md the modes."""

import asyncio
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from waybill import Applied, Client, Op, Outbox, Outcome, add, append

KEYS, PACED_RATE, PUTTERS, VAN_PARCELS, VAN_EVENTS = 1000, 250, 64, 200, 5


def check(n: int, outcome: Outcome) -> None:
    assert isinstance(outcome, Applied) and outcome.results == [n // KEYS + 1] * 2, (n, outcome)


class Trial:
    def __init__(self, mode: str, address: str, name: str, count: str, event: str) -> None:
        self.name, self.count, self.event, self.run = name, int(count), event, getattr(self, mode)
        self.client = Client("bench", [f"http://{address}"])
        self.waits: list[float] = []
        if mode == "backlog":
            with Outbox(name, Client("bench", ["http://127.0.0.1:1"])) as offline:
                self.put(offline)

    def write(self, n: int) -> tuple[str, list[Op]]:
        return f"{self.name}/{n % KEYS}", [add("n", 1), append("history", self.event)]

    def flood(self) -> None:
        for n, future in enumerate([self.client.write_async(*self.write(n)) for n in range(self.count)]):
            check(n, future.result())

    def tasks(self) -> None:
        async def send(first: int) -> None:
            for n in range(first, self.count, KEYS):
                check(n, await self.client.awrite(*self.write(n)))

        async def send_all() -> None:
            await asyncio.gather(*map(send, range(KEYS)))

        asyncio.run(send_all())

    def paced(self) -> None:
        began, ended, futures = time.monotonic(), {}, []
        for n in range(self.count):
            time.sleep(max(began + n / PACED_RATE - time.monotonic(), 0))
            futures.append(self.client.write_async(*self.write(n)))
            futures[-1].add_done_callback(lambda future: ended.update({future: time.monotonic()}))
        for n, future in enumerate(futures):
            check(n, future.result())
            self.waits.append(ended.get(future, time.monotonic()) - began - n / PACED_RATE)

    def van(self) -> None:
        keys = [self.write(n)[0] for n in range(VAN_PARCELS)]
        for _ in range(self.count):
            began = time.monotonic()
            records = self.client.get_all(keys, last=VAN_EVENTS)
            self.waits.append(time.monotonic() - began)
            assert all(record and [e.event for e in record.events["history"].events] == [self.event] * VAN_EVENTS for record in records)

    def backlog(self, put: bool = False) -> None:
        with Outbox(self.name, self.client) as outbox:
            if put:
                self.put(outbox)
            for number in range(1, self.count + 1):
                settled = outbox.wait(number)
                check(int(settled.note), settled.outcome)

    def puts(self) -> None:
        self.backlog(put=True)

    def put(self, outbox: Outbox) -> None:
        """Each key has one thread, which keeps its order."""

        def work(thread: int) -> None:
            for turn in range(0, self.count, KEYS):
                for n in range(turn + thread, turn + KEYS, PUTTERS):
                    outbox.put(*self.write(n), note=str(n))

        with ThreadPoolExecutor(PUTTERS) as pool:
            list(pool.map(work, range(PUTTERS)))


for order in sys.stdin:
    trial = Trial(*order.split())
    print(flush=True)
    next(sys.stdin)
    with trial.client:
        trial.run()
    print(*(round(wait * 1e6) for wait in trial.waits), flush=True)
