"""Cluster time. The device's wall clock is never read, as it may be wrong by days."""

import time

# A sample of cluster time is used for this many seconds.
FRESH = 1.0
# Linux has a clock that counts through sleep. On macOS the monotonic one does.
_STEADY = getattr(time, "CLOCK_BOOTTIME", getattr(time, "CLOCK_MONOTONIC", None))


def uptime() -> float:
    """Seconds on a clock that is never set."""
    return time.monotonic() if _STEADY is None else time.clock_gettime(_STEADY)


def deadline_in(timeout: float | None) -> float:
    if timeout != timeout:
        raise ValueError("the timeout is not a number")
    return float("inf") if timeout is None else uptime() + timeout


class ClusterClock:
    def __init__(self) -> None:
        self._sample = (0, float("-inf"), 0.0)
        # The highest time that was told, unless the time has since stepped back by more than clocks can leap.
        self._highest = 0
        # The default stands until a node has told it, as a gateway may drop that header.
        self._window = 900
        self.lineage = ""

    def hear(self, now: int, asked: float, window: int, lineage: str) -> None:
        """Takes the time from the answer to a request that was sent at the given uptime."""
        self._window = window or self._window
        told, told_after, _ = self._sample
        if now > told or now and asked >= told_after:
            self.stay_above(now)
            self._sample, self.lineage = (now, asked, uptime()), lineage or self.lineage

    def stay_above(self, now: int) -> None:
        """Takes a time that any call was told, so that no later id is earlier."""
        max_leap = 1e6 * (5 + self._window / 30)
        if now and not 0 < self._highest - now < max_leap:
            self._highest = now

    def highest(self) -> int:
        return self._highest

    def age(self) -> float:
        # Counted from the request, as its answer may have lain in the socket while the device slept.
        return uptime() - self._sample[1]

    def now(self) -> int:
        """Microseconds since 1970. It runs a little slow, so that it is never ahead of the cluster."""
        now, _, heard = self._sample
        return now + int(0.98e6 * (uptime() - heard))

    def seq(self) -> int:
        """The time for a new id. A backup keeps the order only if none is earlier than a time that was told."""
        return max(self._highest, self.now())

    def far_ahead(self, seq: int) -> bool:
        """Whether seq is surely over 5 s ahead of the time for a new id. That takes a step back."""
        return seq > self._highest + 1e6 * (self.age() + 5)
