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


@dataclass(frozen=True)
class Answer:
    # The status is 0 if the address gave no answer, and the cluster is empty if it named none.
    status: int = 0
    cluster: str = ""
    listed: bool = False


@dataclass
class _Round:
    began: float
    answers: list[Answer]
    ends: float = math.inf


class Canvass:
    def __init__(self, count: int, ask: Callable[[int, str], Answer]):
        self._total, self._count, self._ask = count, min(count, _CANVASSED), ask
        # The addresses of the latest round. Each round begins where the last ended, since all of those may be down.
        self.addresses: list[int] = []
        self.monitor = Monitor()
        self._round: Optional[_Round] = None
        self._disputed = False

    def cluster(self, token: str, deadline: float) -> str:
        """Returns "" if a gateway hides the name. A round outlives its caller's deadline, and all callers share it."""
        with self.monitor:
            current = self._round = self._round or self._begin(token)
            answers = current.answers

            def complete() -> bool:
                return len(answers) == self._count or any(a.listed for a in answers)

            self.monitor.wait_until(lambda: complete() or current.ends < math.inf, deadline)
            if not self.monitor.wait_until(complete, min(deadline, current.ends)) and uptime() < current.ends:
                raise TimeoutError("the addresses have yet to say which cluster they lead to")
            if self._round is current:
                self._round = None
            return self._judge(answers)

    def _begin(self, token: str) -> _Round:
        begun = _Round(uptime(), [])

        def ask(address: int) -> None:
            answer = self._ask(address, token)
            with self.monitor:
                begun.answers.append(answer)
                if answer.status and begun.ends == math.inf:
                    begun.ends = 2 * uptime() - begun.began + _PATIENCE
                self.monitor.notify_all()

        first = self.addresses[-1] + 1 if self.addresses else 0
        self.addresses = [(first + i) % self._total for i in range(self._count)]
        for address in self.addresses:
            try:
                threading.Thread(target=ask, args=(address,), name="waybill canvass", daemon=True).start()
            except RuntimeError as error:  # Python is ending, or the system has no thread to spare.
                raise ConnectionError(str(error)) from error
        return begun

    def _judge(self, answers: list[Answer]) -> str:
        for answer in answers:
            if answer.listed:
                return answer.cluster
        names = [a.cluster for a in answers if a.cluster]
        opposed = len(set(names)) > 1
        self._disputed |= opposed
        # Once two clusters have answered, the silence of one of them is not enough.
        if opposed or self._disputed and 2 * len(names) <= self._count:
            raise ConnectionError("the addresses lead to more than one cluster")
        if not names and not any(0 < a.status < 500 for a in answers):
            raise ConnectionError("no address leads to a node that serves")
        return names[0] if names else ""
