"""speed.py PORT FOLDER. Each trial adds 1 and a 100-byte event to 1,000 keys in turn, so a write's place tells its results."""

import asyncio
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from delay import Delay
from waybill import Applied, Client, Op, Outbox, Outcome, add, append

KEYS = 1000


def check(n: int, outcome: Outcome) -> None:
    assert isinstance(outcome, Applied) and outcome.results == [n // KEYS + 1] * 2, (n, outcome)


class Trial:
    def __init__(self, name: str, round_trip: float) -> None:
        self.name, self.path, self.delay = name, f"{sys.argv[2]}/{name.replace('/', '')}", Delay(int(sys.argv[1]), round_trip)
        self.client = Client("bench", [self.delay.url])
        self.start()

    def start(self) -> None:
        self.began, self.cpu = time.monotonic(), time.process_time()

    def write(self, n: int) -> tuple[str, list[Op]]:
        return f"{self.name}/{n % KEYS}", [add("scans", 1), append("history", "x" * 100)]

    def flood(self, count: int) -> None:
        for n, future in enumerate([self.client.write_async(*self.write(n)) for n in range(count)]):
            check(n, future.result())
        self.report(count)

    async def tasks(self, count: int) -> None:
        """Each key has a task, which awaits each of its writes."""

        async def send(first: int) -> None:
            for n in range(first, count, KEYS):
                check(n, await self.client.awrite(*self.write(n)))

        await asyncio.gather(*map(send, range(KEYS)))
        self.report(count)

    def paced(self, count: int, rate: int) -> None:
        """A write's time counts from when it was due. The first second, which opens the connections, is left out."""
        ended, futures = {}, []
        for n in range(count):
            time.sleep(max(self.began + n / rate - time.monotonic(), 0))
            futures.append(self.client.write_async(*self.write(n)))
            futures[-1].add_done_callback(lambda future: ended.update({future: time.monotonic()}))
        for n, future in enumerate(futures):
            check(n, future.result())
        took = sorted(1000 * (ended.get(futures[n], time.monotonic()) - self.began - n / rate) for n in range(rate, count))
        self.report(count, f", p50 {took[len(took) // 2]:.0f} ms, p99 {took[len(took) * 99 // 100]:.0f} ms")

    def backlog(self, count: int) -> None:
        """It is timed from the opening of the file."""
        closed = Client("bench", [self.delay.url])
        with Outbox(self.path, closed) as outbox:
            closed.close()
            self.put(outbox, count, 64)
        self.start()
        self.live(count, 0)

    def live(self, count: int, threads: int) -> None:
        with Outbox(self.path, self.client) as outbox:
            if threads:
                self.put(outbox, count, threads)
            for number in range(1, count + 1):
                settled = outbox.wait(number)
                check(int(settled.note), settled.outcome)
            self.report(count)

    def put(self, outbox: Outbox, count: int, threads: int) -> None:
        """Each key has one thread, which keeps its order."""

        def work(thread: int) -> None:
            for n in range(count):
                if n % KEYS % threads == thread:
                    outbox.put(*self.write(n), note=str(n))

        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(work, range(threads)))

    def report(self, count: int, more: str = "") -> None:
        seconds, cpu = time.monotonic() - self.began, 1e6 * (time.process_time() - self.cpu) / count
        print(f"{self.name:32} {count:6} writes in {seconds:5.2f} s, {count / seconds:5.0f} a second,", end=" ")
        print(f"{cpu:4.0f} µs each, {self.delay.requests.value} requests{more}", flush=True)
        assert sum(record.counters["scans"] for record in self.client.get_all(self.write(n)[0] for n in range(KEYS)) if record) == count


if __name__ == "__main__":
    Trial("warm-up", 0.03).flood(5000)
    Trial("futures, 30 ms", 0.03).flood(50_000)
    asyncio.run(Trial("asyncio, 1,000 tasks, 30 ms", 0.03).tasks(30_000))
    Trial("futures at 250/s, 30 ms", 0.03).paced(2500, 250)
    Trial("outbox, 2,000 queued, 150 ms", 0.15).backlog(2000)
    Trial("outbox, 20,000 queued, 30 ms", 0.03).backlog(20_000)
    Trial("outbox, 64 threads put, 30 ms", 0.03).live(10_000, 64)
    Trial("outbox, 1 thread puts, 30 ms", 0.03).live(1000, 1)
