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

    def hear(self, now: int, asked: float) -> None:
        """Takes the time from the answer to a request that was sent at the given uptime."""
        told, told_after, _ = self._sample
        if now > told or now and asked >= told_after:
            # Nodes differ, by seconds if a clock has leapt, and a backup keeps the order only if no seq is earlier than a time that was told.
            self._sample = (told if 0 < told - now < 5e6 else now, asked, uptime())

    def age(self) -> float:
        # Counted from the request, as its answer may have lain in the socket while the device slept.
        return uptime() - self._sample[1]

    def now(self) -> int:
        """Microseconds since 1970. It runs a little slow, so that it is never ahead of the cluster."""
        now, _, heard = self._sample
        return now + int(0.98e6 * (uptime() - heard))

    def far_ahead(self, seq: int) -> bool:
        """Whether a write would surely wait over 5 s for cluster time to reach seq. That takes a step back."""
        return seq > self._sample[0] + 1e6 * (self.age() + 5)
