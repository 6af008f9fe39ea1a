"""Which address to use: the nearest that serves. clients/conformance/rules/nearest-node.md has the rules. Times are in seconds."""

import math
import random
from typing import Callable

from .clock import uptime

# A round trip within a region. Nothing could be enough nearer to be worth a handshake.
_NEAR = 0.003
# Surveys are so far apart at first, and ever further up to the last. All are spread by half either way.
_FIRST_WAIT, _LAST_WAIT = 1.0, 20.0
_DISTANCES_LAST = 3600.0
# Trouble counts for its own address for long, and for a little while for all that are as far away.
_TROUBLE_LASTS, _SHARED_TROUBLE_LASTS = 600.0, 30.0
_MAX_SURVEYED = 12
# A busy moment at either end makes a node seem far. So a distance is in doubt until so many surveys have measured it.
_MEASUREMENTS = 3


def _nearer(one: float, other: float) -> bool:
    return one * 9 / 8 + _NEAR < other


class Compass:
    """Threads share it without a lock, as the worst that a race can cost is a poor choice."""

    def __init__(self, addresses: int) -> None:
        self._distances = [math.inf] * addresses
        self._measured = [0] * addresses
        self._troubled_at = [-math.inf] * addresses
        self._survey_at, self._forget_at, self._wait = math.inf, 0.0, _FIRST_WAIT
        # The address that a survey last chose, and when. If it fails soon after, it is avoided for ever longer.
        self._chosen, self._chosen_at = -1, 0.0
        self._avoided_for = [0.0] * addresses

    def after(self, failed: int) -> int:
        """Returns the address to go on to."""
        now = self._troubled_at[failed] = uptime()
        relapsed = failed == self._chosen and now - self._chosen_at < _SHARED_TROUBLE_LASTS
        self._avoided_for[failed] = min(max(2 * self._avoided_for[failed], _LAST_WAIT), _TROUBLE_LASTS) if relapsed else 0
        self._wait, self._survey_at = _FIRST_WAIT, math.inf
        lately = [self._distances[i] for i, at in enumerate(self._troubled_at) if now - at < _SHARED_TROUBLE_LASTS]

        def rank(i: int) -> tuple[float, bool, float]:
            its = self._distances[i]
            alike = sum(its < math.inf and not _nearer(its, other) and not _nearer(other, its) for other in lately)
            further = any(_nearer(other, its) for j, other in enumerate(self._distances) if j != failed)
            return max(self._troubled_at[i], now - _TROUBLE_LASTS), alike > 1, its if further else 0

        return min(range(len(self._distances)), key=rank)

    def scout(self, here: int, measure: Callable[[int], float]) -> int:
        """Returns the next address that is ready, which may be this one. A gateway may pass on no probe, and then any must do."""
        first = there = self.after(here)
        for _ in range(min(len(self._distances), _MAX_SURVEYED)):
            if measure(there) < math.inf:
                return there
            there = self.after(there)
        return first

    def is_due(self) -> bool:
        """Follows a node's answer, and says whether to begin a survey."""
        if self._survey_at == math.inf:
            self._put_off()
        return len(self._distances) > 1 and uptime() >= self._survey_at

    def survey(self, here: int, measure: Callable[[int], float]) -> int:
        """Returns the address to use. measure gives a round trip, or infinity for a node that is not ready."""
        distances, measured, best, again = self._distances, self._measured, here, False
        if uptime() >= self._forget_at:
            distances[:], self._forget_at = [math.inf] * len(distances), uptime() + _DISTANCES_LAST * random.uniform(0.5, 1.5)
            measured[:] = [0] * len(measured)
        self._survey_at = self._forget_at
        if distances[here] == math.inf or distances[here] >= _NEAR and measured[here] < _MEASUREMENTS:
            distances[here] = min(distances[here], measure(here))
            measured[here] += 1
            again = measured[here] < _MEASUREMENTS
        for i in sorted(range(len(distances)), key=distances.__getitem__)[:_MAX_SURVEYED]:
            if distances[best] < _NEAR or i == here or measured[i] >= _MEASUREMENTS and distances[i] < math.inf and not _nearer(distances[i], distances[best]):
                continue
            took = measure(i) if uptime() >= self._troubled_at[i] + self._avoided_for[i] else math.inf
            distances[i] = min(distances[i], took)
            measured[i] += took < math.inf
            again |= took == math.inf or measured[i] < _MEASUREMENTS
            if took < math.inf and _nearer(distances[i], distances[best]):
                best = i
        if best != here:
            self._chosen, self._chosen_at, self._troubled_at[best] = best, uptime(), -math.inf
        if distances[best] == math.inf and measured[here] >= _MEASUREMENTS:  # A gateway may pass on no probe.
            self._survey_at = uptime() + _TROUBLE_LASTS
        elif again and distances[best] >= _NEAR:
            self._put_off()
        return best

    def look_again(self) -> None:
        """Follows a survey whose choice came too late to be used."""
        self._survey_at = math.inf

    def _put_off(self) -> None:
        self._survey_at, self._wait = uptime() + self._wait * random.uniform(0.5, 1.5), min(2 * self._wait, _LAST_WAIT)
