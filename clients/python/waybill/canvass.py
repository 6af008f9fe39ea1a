"""How a new client without TLS learns which cluster is its own. Any of its addresses may have been given to another.

It takes a cluster that lists all the addresses as its nodes', or else one that no other address contradicts.
"""

import math
import threading
from dataclasses import dataclass
from typing import Callable, Optional

from .clock import uptime
from .monitor import Monitor

# So many addresses are compared at a time. The others may answer so many seconds later than the first.
_CANVASSED, _PATIENCE = 5, 1.0
# It stands for the hidden name of a node that has refused the one that was meant.
ANOTHER = "another cluster"


@dataclass(frozen=True)
class Answer:
    """That of a node. Anything else, such as a network's login page, is silence."""

    address: int
    # It is empty if a gateway hides the name.
    cluster: str = ""
    listed: bool = False


@dataclass
class _Round:
    began: float
    answers: list[Answer]
    ended: int = 0
    ends: float = math.inf


class Canvass:
    def __init__(self, count: int, ask: Callable[[int, str, str], Optional[Answer]]):
        self._total, self._count, self._ask = count, min(count, _CANVASSED), ask
        # The addresses of the latest round. Each round begins where the last ended, since all of those may be down.
        self.addresses: list[int] = []
        self.monitor = Monitor()
        self._round: Optional[_Round] = None
        self._disputed = False
        # The cluster that the next round names to the same addresses, since some of them have hidden their own.
        self._meant = ""
        # The addresses whose gateways hide the name. Any other must be compared before it is used.
        self._nameless: set[int] = set()

    def cluster(self, address: int, token: str, deadline: float) -> str:
        """Returns "" if a gateway at the address hides the name. A round outlives its caller's deadline, and all callers share it."""
        with self.monitor:
            if address in self._nameless:
                return ""
            current = self._round = self._round or self._begin(token)
            answers = current.answers

            def complete() -> bool:
                return current.ended == self._count or any(a.listed for a in answers)

            self.monitor.wait_until(lambda: complete() or current.ends < math.inf, deadline)
            if not self.monitor.wait_until(complete, min(deadline, current.ends)) and uptime() < current.ends:
                raise TimeoutError("the addresses have yet to say which cluster they lead to")
            if self._round is current:
                self._round = None
            return self._judge(address, answers)

    def _begin(self, token: str) -> _Round:
        begun, meant, self._meant = _Round(uptime(), []), self._meant, ""

        def ask(address: int) -> None:
            answer = self._ask(address, token, meant)
            with self.monitor:
                begun.ended += 1
                if answer:
                    begun.answers.append(answer)
                    begun.ends = min(begun.ends, 2 * uptime() - begun.began + _PATIENCE)
                self.monitor.notify_all()

        if not meant:
            first = self.addresses[-1] + 1 if self.addresses else 0
            self.addresses = [(first + i) % self._total for i in range(self._count)]
        for address in self.addresses:
            try:
                threading.Thread(target=ask, args=(address,), name="waybill canvass", daemon=True).start()
            except RuntimeError as error:  # Python is ending, or the system has no thread to spare.
                raise ConnectionError(str(error)) from error
        return begun

    def _judge(self, address: int, answers: list[Answer]) -> str:
        for answer in answers:
            if answer.listed:
                return answer.cluster
        names = [a.cluster for a in answers if a.cluster]
        opposed = len(set(names)) > 1 or ANOTHER in names
        self._disputed |= opposed
        if not opposed and 0 < len(names) < len(answers):
            self._meant = names[0]
            raise ConnectionError("some addresses hide their cluster's name, and must be asked again")
        # Once two clusters have answered, the silence of one of them is not enough.
        if opposed or self._disputed and 2 * len(answers) <= self._count:
            raise ConnectionError("the addresses lead to more than one cluster")
        if names:
            return names[0]
        self._nameless.update(a.address for a in answers)
        if address not in self._nameless:
            raise ConnectionError("the address does not lead to a node that serves")
        return ""
